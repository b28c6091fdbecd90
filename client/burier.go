package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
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

	mu   sync.Mutex
	left map[death]*Sending // the copies that an earlier queue has left pending; nil until the first burial
}

// death names the copies of a job that died once.
type death struct {
	job   quorum.Hash
	count int
}

// adopt returns, once, the copy that an earlier queue has sent for a death, or nil. A second copy could reach the list
// after the first has been retried or removed.
func (b *burier) adopt(poster *Client, d death) *Sending {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.left == nil {
		b.left = map[death]*Sending{}
		var lists []Identity
		for _, box := range DeadListOf(poster).boxes() {
			lists = append(lists, IdentityOf(box.secret))
		}
		for _, s := range poster.Pending() {
			if !s.hasRecord() && slices.Contains(lists, s.to) {
				origin := &s.post.opening.Envelope.Origin
				b.left[death{origin.ID, origin.Deaths}] = s
			}
		}
	}
	defer delete(b.left, d)
	return b.left[d]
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
	boxes, e := DeadListOf(poster).boxes(), job.Envelope
	e.Origin = mail.Origin{
		From: quorum.PublicKey(job.From), ID: job.ID(), Deaths: min(job.Origin.Deaths, mail.MaxAttempts-1) + 1,
		Died: chain.Millis(time.Now()), Attempts: attempts, Reason: reason,
		Bare: job.Origin.Bare || job.Envelope == mail.Envelope{}, Clear: !job.Encrypted,
	}
	for {
		sending := b.adopt(poster, death{e.Origin.ID, e.Origin.Deaths})
		if sending != nil { // the job may have lapsed since
			which = slices.IndexFunc(boxes[:], func(box deadBox) bool { return IdentityOf(box.secret) == sending.to })
		} else if sending, err = poster.Post(ctx, IdentityOf(boxes[which].secret), e, job.Content()); err != nil {
			return err
		}
		box := boxes[which]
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
