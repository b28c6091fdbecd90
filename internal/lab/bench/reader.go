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
	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/quorum"
)

// reader is a recipient.
type reader struct {
	application
	*trial.Reader
	unsubscribe func()
}

// subscribe reads and acknowledges mail as it comes.
func (r *reader) subscribe(ctx context.Context, l *load) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	r.unsubscribe = func() { cancel(); <-done }
	go func() {
		defer close(done)
		if err := r.take(l, r.client.Receive(ctx), r.client.Ack); err != nil && ctx.Err() == nil {
			r.Mailbox.Problem = err.Error()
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
		r.Mailbox.Read = append(r.Mailbox.Read, read)
		l.read.Add(1)
		if err := then(letter); err != nil {
			return err
		}
	}
	return nil
}

// awaitReaders gives those that read during the run a moment for the last messages.
func (l *load) awaitReaders(ctx context.Context) {
	due := l.Due()
	for deadline := time.Now().Add(trial.Margin); l.read.Load() < int64(due) && time.Now().Before(deadline); {
		sleepUntil(ctx, time.Now().Add(10*time.Millisecond))
	}
}

// drain has some recipients read whatever is left, in one attempt, and returns
// those that have read less than they should. The fullest mailboxes go first.
func (l *load) drain(ctx context.Context, readers []*reader) []*reader {
	l.draining.Store(true)
	slices.SortFunc(readers, func(a, b *reader) int { return len(b.Expected) - len(a.Expected) })
	var group errgroup.Group
	group.SetLimit(atOnce)
	// A section that cannot be read would otherwise cost a deadline for each of its mailboxes.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(2*check.Deadline, cancel)
	for _, r := range readers {
		group.Go(func() error {
			if err := r.drain(ctx, l); err != nil {
				r.Mailbox.Problem = err.Error()
			} else {
				stalled.Reset(2 * check.Deadline)
			}
			return nil
		})
	}
	_ = group.Wait() // each problem is in its mailbox
	return slices.DeleteFunc(readers, func(r *reader) bool { return len(r.Mailbox.Read) >= len(r.Expected) })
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
