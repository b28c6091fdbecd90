package client

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// burier copies a work queue's dying jobs to its dead list.
type burier struct {
	c      *Client
	poster func() (*Client, error) // may be nil
	waking singleflight.Group      // by mailbox
}

// bury returns once the list has a whole copy of a job.
func (b *burier) bury(ctx context.Context, job *Letter, attempts int, reason string) (err error) {
	poster := b.c
	if b.poster != nil {
		if poster, err = b.poster(); err != nil {
			return err
		}
	}
	which, err := b.boxFor(ctx, job)
	if err != nil {
		return err
	}
	box, e := DeadListOf(poster).boxes()[which], job.Envelope
	e.Origin = mail.Origin{
		From: quorum.PublicKey(job.From), ID: job.ID(), Deaths: min(job.Origin.Deaths, mail.MaxAttempts-1) + 1,
		Died: chain.Millis(time.Now()), Attempts: attempts, Reason: reason,
		Bare: job.Origin.Bare || job.Envelope == mail.Envelope{}, Clear: !job.Encrypted,
	}
	for {
		sending, err := poster.Post(ctx, IdentityOf(box.secret), e, job.Content())
		if err != nil {
			return err
		}
		if _, err := sending.Accepted(ctx); errors.Is(err, mail.ErrMailboxFull) {
			// An idle mailbox needs only a reading. That follows any refusal, since the reason is one member's word.
			_, unread, _ := b.waking.Do(strconv.Itoa(which), func() (any, error) { return nil, box.wake(ctx) })
			if unread != nil || !errors.Is(err, mail.ErrNotRead) {
				b.c.config.Log.Warn("the dead list is full, and a job's group waits until it is emptied or retried", "id", job.ID())
			}
		}
		delivery, err := sending.Delivered(ctx)
		if err != nil {
			return err
		}
		if cut, err := box.dropIfCut(ctx, &delivery); err != nil || !cut {
			return err
		}
	}
}

func (b *burier) boxFor(ctx context.Context, job *Letter) (int, error) {
	if !job.Lapsed(time.Now()) {
		return failedBox, nil
	}
	if allowed, err := b.c.Allows(ctx, *job); err != nil || allowed {
		return failedBox, err
	}
	return lapsedBox, nil
}

// wake reads the mailbox as far as its first message.
func (b deadBox) wake(ctx context.Context) error {
	return b.with(func(reader *Client) error {
		return reader.incoming.eachArrival(ctx, true, func(*clientcore.Arrived) (bool, error) { return false, nil })
	})
}

// dropIfCut frees the room of a delivered file whose first part has left the mailbox, and reports whether it has. An
// emptying drops the parts of a file that is still on its way, and the rest gets its receipt all the same.
func (b deadBox) dropIfCut(ctx context.Context, d *Delivery) (cut bool, err error) {
	if d.Opening.Envelope.Parts() == 1 {
		return false, nil
	}
	err = b.with(func(reader *Client) error {
		gone, err := reader.Acknowledged(ctx, []mail.Stream{d.Message.Stream})
		if cut = gone[d.Message.Stream] > d.Opening.After.Number; err != nil || !cut {
			return err
		}
		rest := Letter{Proof: BySection, Message: d.Message, Position: d.Receipt.Message}
		return cmp.Or(reader.AckInStream(rest), reader.Flush(ctx))
	})
	return cut, err
}
