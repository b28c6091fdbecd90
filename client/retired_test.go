package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// tellRevisions has each proof come with a page of revisions, as a node's does.
func (w *world) tellRevisions(request call.Request, event call.Event) call.Event {
	proved, ok := event.(call.Proved)
	if !ok {
		return event
	}
	w.do(func() { proved.Revisions = w.chain.Network.RevisionsAfter(request.(call.Prove).Revision) })
	return proved
}

func (w *world) wantStamped(d *client.Dossier, network *chain.Network) {
	w.Helper()
	if got := w.finding(d, network); got.Recorded.IsZero() || !got.Expiry.Equal(w.chain.Network.Latest().Expires) {
		w.Errorf("it is dated %v, and is proof until %v", got.Recorded, got.Expiry)
	}
}

func TestAReceiptFileKeepsAllItsRevisions(t *testing.T) {
	inWorld(t, func(w *world) {
		c, founding := w.open(client.Config{Secret: alice()}), w.chain.Network
		d := w.receipt(c, "hello")
		w.grow(func(b *chaintest.Builder) {
			for range 4 * chain.PageRevisions {
				b.Revise(b.NewAnchors)
			}
		})
		w.editAnswers(w.tellRevisions)
		w.check(c.Complete(w.within(time.Minute), d))
		w.wantStamped(d, founding)
	})
}

// The revision is published only after the file was made. It has retired the anchors before the checkpoint or the stamp.
func TestAReceiptOfRetiredAnchorsIsStampedAgain(t *testing.T) {
	for _, after := range []time.Duration{-time.Millisecond, time.Millisecond} {
		test := func(w *world) {
			c := w.open(client.Config{Secret: alice()})
			d := w.receipt(c, "hello")
			w.check(c.Complete(w.within(time.Minute), d))
			w.grow(func(b *chaintest.Builder) {
				b.Revise(b.NewAnchors, func(t *chain.Terms) { t.Retires = d.Made.Add(after) })
			})
			w.editAnswers(w.tellRevisions)
			w.check(c.Stamp(w.within(time.Minute), d))
			w.wantStamped(d, w.chain.Network)
		}
		t.Run(after.String(), func(t *testing.T) { inWorld(t, test) })
	}
}

// The stamp is older than its anchors' retirement, but the revision was drafted from heads that lack it.
func TestAStampThatHasEndedWithoutASealIsMadeAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.open(client.Config{Secret: alice()})
		d := w.receipt(c, "hello")
		w.check(c.Complete(w.within(time.Minute), d))
		had := d.Stamp
		time.Sleep(time.Second)
		w.grow(func(b *chaintest.Builder) { b.Revise(b.NewAnchors) })
		w.editAnswers(func(request call.Request, event call.Event) call.Event {
			if _, stamped := event.(call.Stamped); stamped {
				return call.Refused{Reason: mail.ErrUnavailable}
			}
			return w.tellRevisions(request, event)
		})
		if err := c.Stamp(w.within(time.Minute), d); err == nil || d.Stamp != had {
			w.Errorf("with the anchors down it must keep the stamp, whose seal may yet come: %v", err)
		}
		w.finding(d, w.chain.Network)
		w.editAnswers(w.tellRevisions)
		w.check(c.Stamp(w.within(time.Minute), d))
		if got := w.finding(d, w.chain.Network); !got.Expiry.Equal(w.chain.Network.Latest().Expires) {
			w.Errorf("it is proof until %v", got.Expiry)
		}
	})
}

func TestReceiptsOfTwoKeysThatShareAVoidStampAreBothMended(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.open(client.Config{Secret: alice()})
		first := w.receipt(c, "first")
		w.grow(func(b *chaintest.Builder) {
			b.Renew(chain.Trusted{Key: first.Key, Ref: first.Receipt.Attestation.Key})
		})
		second := w.receipt(c, "second")
		if first.Receipt.Attestation.Key == second.Receipt.Attestation.Key {
			w.Fatal("the receipts have one key, so the test shows nothing")
		}
		drafted := chain.Millis(time.Now())
		w.check(c.Stamp(w.within(time.Minute), first, second))
		w.grow(func(b *chaintest.Builder) { b.Revise(b.NewAnchors, func(t *chain.Terms) { t.Retires = drafted }) })
		w.editAnswers(w.tellRevisions)
		w.check(c.Stamp(w.within(time.Minute), first, second))
		w.wantStamped(first, w.chain.Network)
		w.wantStamped(second, w.chain.Network)
	})
}

func TestAnOverlapEndsBetweenACheckpointAndItsStamp(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.open(client.Config{Secret: alice()})
		d, end := w.receipt(c, "hello"), chain.Millis(time.Now().Add(2*time.Second))
		old := w.chain.Checkpoint(d.Receipt.Attestation.Key)
		w.grow(func(b *chaintest.Builder) { b.Revise(b.NewAnchors, func(t *chain.Terms) { t.Retires = end }) })
		w.editAnswers(func(request call.Request, event call.Event) call.Event {
			switch e := event.(type) {
			case call.Proved:
				if e.Proof.Checkpoint != nil && time.Now().Before(end) {
					e.Proof.Checkpoint = old
				}
				return w.tellRevisions(request, e)
			case call.Stamped:
				time.Sleep(time.Until(end))
				w.do(func() { event = (&node{world: w}).stamp(request.(call.Stamp)) })
			}
			return event
		})
		w.check(c.Complete(w.within(time.Minute), d))
		w.wantStamped(d, w.chain.Network)
	})
}
