package bench

import (
	"context"
	"crypto/sha256"
	"errors"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/quorum"
)

// subscribe reads and acknowledges mail as it comes.
func (l *load) subscribe(ctx context.Context, r *trial.Reader) {
	ctx, cancel := context.WithCancel(ctx)
	c, done := l.client(&r.Party), make(chan struct{})
	l.subscriptions = append(l.subscriptions, func() { cancel(); <-done })
	go func() {
		defer close(done)
		if err := l.take(r, c.Receive(ctx), c.Ack); err != nil && ctx.Err() == nil {
			r.Mailbox.Problem = err.Error()
		}
	}()
}

func (l *load) take(r *trial.Reader, letters iter.Seq2[client.Letter, error], then func(...client.Letter) error) error {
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

// drain has some recipients read whatever is left.
func (l *load) drain(ctx context.Context, readers []*trial.Reader) {
	l.draining.Store(true)
	var group errgroup.Group
	group.SetLimit(trial.Few) // with no delay to hide, more would only queue
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(trial.Stall, cancel)
	for _, r := range readers {
		group.Go(func() error {
			if err := l.drainOne(ctx, r); err != nil {
				r.Failed(err.Error())
			} else {
				stalled.Reset(trial.Stall)
			}
			return nil
		})
	}
	_ = group.Wait() // each problem is in its mailbox
}

func (l *load) drainOne(ctx context.Context, r *trial.Reader) error {
	if l.client(&r.Party) == nil {
		if err := l.open(&r.Party); err != nil {
			return err
		}
	}
	for {
		err := l.take(r, l.client(&r.Party).Drain(ctx), func(...client.Letter) error { return nil })
		if err != nil && !errors.Is(err, client.ErrIncomplete) {
			return err
		}
		if l.Drained(r, err == nil) {
			break
		}
	}
	r.Succeeded()
	if r.Guide == nil && r.Whole() { // it has a table of keys to itself, and will not be asked again
		l.forget(&r.Party)
	}
	return nil
}
