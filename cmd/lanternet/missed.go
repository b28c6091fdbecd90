package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/node"
)

// missedEvery is how often a reader that waits for mail asks whether another has taken some.
const missedEvery = time.Minute

// missedFile, in a reader's state, has the total of missed mail at the last check.
const missedFile = "missed"

// missedMail warns of mail that has left the mailbox without coming here, whenever there is more of that than the user has been told.
type missedMail struct {
	client *client.Client
	path   string
	out    io.Writer

	mu    sync.Mutex
	told  uint64
	noted uint64 // by this run's letters
	// watched says that there was a last check. What a reader finds at its first went before its time.
	watched bool
}

func newMissedMail(c *client.Client, dir string, out io.Writer) *missedMail {
	m := &missedMail{client: c, path: filepath.Join(dir, missedFile), out: out}
	text, err := os.ReadFile(m.path) // without it the user is told again
	m.told, _ = strconv.ParseUint(string(text), 10, 64)
	m.watched = err == nil
	return m
}

// excuse makes the next check a first one.
func (m *missedMail) excuse() { _ = os.Remove(m.path) }

// excuseMissed does that for the readers in an identity's directory, whose user is discarding mail.
func excuseMissed(dir string) {
	states, _ := os.ReadDir(dir)
	for _, state := range states {
		_ = os.Remove(filepath.Join(dir, state.Name(), missedFile))
	}
}

// note counts what a letter has told of. If that is all that was ever missed, no more need be said.
func (m *missedMail) note(missed uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.noted += missed
}

// check returns how much mail has been missed since the last check, if there was one.
func (m *missedMail) check(ctx context.Context) (more uint64, err error) {
	total, err := m.client.Missed(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	if err != nil || m.watched && total <= m.told {
		return 0, err
	}
	if total > m.noted {
		fmt.Fprintf(m.out, "warning: another reader has taken or discarded mail that never came here, %s in all\n",
			count(int(total), "message"))
	}
	if m.watched {
		more = total - m.told
	}
	m.told, m.watched = total, true
	_ = node.ReplaceFile(m.path, strconv.AppendUint(nil, total, 10))
	return more, nil
}

// finish checks once more. After a drain that is worth a wait, since a quorum has just answered.
// A run that is strict fails if mail has newly been missed, which a script would not otherwise notice.
func (m *missedMail) finish(ctx context.Context, drained, strict bool) error {
	limit := flushTime
	if drained {
		limit = missedEvery
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	more, err := m.check(ctx)
	if err != nil {
		fmt.Fprintf(m.out, "warning: it is not known whether another reader has taken mail: %v\n", err)
	}
	if more == 0 || !strict {
		return nil
	}
	return fail(exitFailure, fmt.Errorf("the mailbox is empty, but %s went without coming here", count(int(more), "message")),
		"that is expected after a discard or a restored backup; but if %s is a copy that another machine also uses, "+
			"remove it here, and this reader becomes a device of its own", filepath.Dir(m.path))
}

// watch checks now and then, until stop.
func (m *missedMail) watch(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			turn, over := context.WithTimeout(ctx, missedEvery)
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
