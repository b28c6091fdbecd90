package bench

import (
	"context"
	"crypto/sha256"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/quorum"
)

// reader is a recipient. What it expects follows from the plan, wherever its senders are.
type reader struct {
	application
	expected    []expected
	mailbox     check.Mailbox
	unsubscribe func()
}

type expected struct {
	workload.Message
	from quorum.PublicKey
}

// subscribe reads and acknowledges mail as it comes.
func (r *reader) subscribe(ctx context.Context, l *load) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	r.unsubscribe = func() { cancel(); <-done }
	go func() {
		defer close(done)
		if err := r.take(l, r.client.Receive(ctx), r.client.Ack); err != nil && ctx.Err() == nil {
			r.mailbox.Problem = err.Error()
		}
	}()
}

func (r *reader) take(l *load, letters iter.Seq2[client.Letter, error], then func(...client.Letter) error) error {
	for letter, err := range letters {
		if err != nil {
			return err
		}
		read := check.Letter{Sender: quorum.PublicKey(letter.From), Payload: sha256.Sum256(letter.Payload), At: time.Now()}
		if l.Record != nil {
			signed := letter.Message
			signed.Payload, read.Signed = nil, &signed
		}
		r.mailbox.Read = append(r.mailbox.Read, read)
		l.read.Add(1)
		if err := then(letter); err != nil {
			return err
		}
	}
	return nil
}

// awaitReaders gives those that read during the run a moment for the last messages.
func (l *load) awaitReaders(ctx context.Context) {
	due := 0
	for _, r := range l.readers {
		if r.Reads {
			due += len(r.expected)
		}
	}
	for deadline := time.Now().Add(margin); l.read.Load() < int64(due) && time.Now().Before(deadline); {
		sleepUntil(ctx, time.Now().Add(10*time.Millisecond))
	}
}

// drain has some recipients read whatever is left, in one attempt, and returns
// those that have read less than they should. The fullest mailboxes go first.
func (l *load) drain(ctx context.Context, readers []*reader) []*reader {
	l.draining.Store(true)
	slices.SortFunc(readers, func(a, b *reader) int { return len(b.expected) - len(a.expected) })
	var group errgroup.Group
	group.SetLimit(atOnce)
	// A section that cannot be read would otherwise cost a deadline for each of its mailboxes.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(2*check.Deadline, cancel)
	for _, r := range readers {
		group.Go(func() error {
			if err := r.drain(ctx, l); err != nil {
				r.mailbox.Problem = err.Error()
			} else {
				stalled.Reset(2 * check.Deadline)
			}
			return nil
		})
	}
	_ = group.Wait() // each problem is in its mailbox
	return slices.DeleteFunc(readers, func(r *reader) bool { return len(r.mailbox.Read) >= len(r.expected) })
}

func (r *reader) drain(ctx context.Context, l *load) error {
	if r.unsubscribe != nil {
		r.unsubscribe()
	}
	if r.client == nil {
		if err := l.open(&r.application); err != nil {
			return err
		}
	}
	if r.guide == nil { // it has a table of keys to itself, and will not be asked twice
		defer func() { r.close(); r.client = nil }()
	}
	return r.take(l, r.client.Drain(ctx), func(...client.Letter) error { return nil })
}

func (r *reader) report(to *run) {
	r.mailbox.Recipient = r.Address
	times := map[quorum.PublicKey][]time.Time{}
	for _, letter := range r.mailbox.Read {
		times[letter.Sender] = append(times[letter.Sender], letter.At)
	}
	for _, m := range r.expected {
		letter := check.Letter{Sender: m.from, Payload: sha256.Sum256(to.plan.Bytes(m.Message)), At: to.zero.Add(m.At)}
		r.mailbox.Expected = append(r.mailbox.Expected, letter)
		var read time.Time
		if from := times[letter.Sender]; len(from) > 0 {
			read, times[letter.Sender] = from[0], from[1:]
		}
		if r.Reads {
			to.summary.Window(report.WindowAt(m.At)).Read.Add(wait(letter.At, read))
		}
	}
	to.record.Mailboxes = append(to.record.Mailboxes, r.mailbox)
}
