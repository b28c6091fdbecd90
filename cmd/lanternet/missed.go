package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
	"github.com/lanternet/lanternet/internal/patience"
	"github.com/lanternet/lanternet/mail"
)

// missedEvery is how often a reader that waits for mail asks whether another has taken some.
const missedEvery = time.Minute

// missedFile, in a reader's state, has two totals of missed mail: missedMail's warned and settled.
const missedFile = "missed"

// missedMail tells of mail that has left the mailbox without coming here. Any run warns of it once, and one drain fails.
type missedMail struct {
	client *client.Client
	path   string
	out    io.Writer
	// discarded returns what has been discarded on this machine.
	discarded func(context.Context) []client.Span

	mu      sync.Mutex
	warned  uint64
	settled uint64 // of the unexpected mail: a drain has failed for it, or it went before the reader was listed
	noted   uint64 // by this run's letters
}

func (h *home) newMissedMail(c *client.Client, name, dir string) *missedMail {
	m := &missedMail{client: c, path: filepath.Join(dir, missedFile), out: h.stderr}
	m.discarded = func(ctx context.Context) []client.Span { return h.discardedHere(ctx, name) }
	text, _ := os.ReadFile(m.path) // without it the user is told again
	if n, _ := fmt.Sscan(string(text), &m.warned, &m.settled); n == 1 {
		m.settled = m.warned
	}
	return m
}

func (m *missedMail) save() {
	_ = node.ReplaceFile(m.path, fmt.Append(nil, m.warned, m.settled)) // or the user is told again
}

// startAnew is for a reader that is not listed. What has gone so far went before its time.
func (m *missedMail) startAnew(ctx context.Context) {
	if total, err := m.client.Missed(ctx); err == nil && total > m.settled {
		m.settled = max(m.settled, m.unexpected(ctx, total))
		m.save()
	}
}

// unexpected takes what was discarded on this machine off a total.
func (m *missedMail) unexpected(ctx context.Context, total uint64) uint64 {
	return total - min(total, m.client.MissedOf(m.discarded(ctx)))
}

// note counts what a letter has told of. If that is all that was ever missed, no more need be said.
func (m *missedMail) note(missed uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.noted += missed
}

// check warns of mail that has newly been missed, and returns the total.
func (m *missedMail) check(ctx context.Context) (uint64, error) {
	total, err := m.client.Missed(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	if err != nil || total <= m.warned {
		return total, err
	}
	if total > m.noted {
		fmt.Fprintf(m.out, "warning: another reader has taken or discarded mail that never came here, %s in all%s\n",
			count(int(total), "message"), partsCount(total))
	}
	m.warned = total
	m.save()
	return total, nil
}

// partsCount gives the unit of a count. Members cannot see which messages are the parts of one file.
func partsCount(messages uint64) string {
	if messages == 1 {
		return ""
	}
	return fmt.Sprintf(", counting each %d kB of a file as one", mail.PartSize/1000)
}

// finish checks once more. After a drain that is worth a wait, since a quorum has just answered.
// A run that is strict fails unless it knows that no mail has newly been missed, which a script would not notice.
func (m *missedMail) finish(ctx context.Context, drained, strict bool) error {
	limit := flushTime
	if drained {
		limit = missedEvery
	}
	ctx, cancel := patience.WithTimeout(ctx, limit)
	defer cancel()
	total, err := m.check(ctx)
	if err != nil {
		err = fmt.Errorf("it is not known whether another reader has taken mail: %w", err)
		if strict {
			return fail(exitUnreachable, err, "run it again once more than two thirds of the section are up")
		}
		fmt.Fprintf(m.out, "warning: %v\n", err)
	}
	if total <= m.settled || !strict {
		return nil
	}
	total = m.unexpected(ctx, total)
	if total <= m.settled {
		return nil
	}
	more := total - m.settled
	m.settled = total
	m.save()
	err = fmt.Errorf("the mailbox is empty, but %s went without coming here%s",
		count(int(more), "message"), partsCount(more))
	return fail(exitFailure, err, "that is expected after a discard or a restored backup, or while this device waited "+
		"to be added; but if %s is a copy that another machine also uses, remove it here, and this reader becomes a "+
		"device of its own", filepath.Dir(m.path))
}

// watch checks now and then, until stop.
func (m *missedMail) watch(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			turn, over := patience.WithTimeout(ctx, missedEvery)
			_, _ = m.check(turn) // the next turn tries again
			<-turn.Done()
			over()
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// warnOfRefounding tells a reader whose section was ever founded again that older mail may be missing.
func (a *app) warnOfRefounding(c *client.Client) {
	c.Verifier(func(v *chain.Verifier) {
		if at := v.Head(c.Identity().Address()).Refounded; !at.IsZero() {
			a.progress("warning: the section was founded again at %s, so mail from before then may be missing",
				at.Format(time.RFC3339))
		}
	})
}
