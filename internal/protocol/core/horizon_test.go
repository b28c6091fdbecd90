package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// One member of four tries to have an old stream closed, in a section that has room. Then a second agrees.
func TestAThirdClosesNoStream(t *testing.T) {
	t.Parallel()
	const hour = 20 * time.Second
	w := newAlteredNetwork(t, 0, func(config *genesis.Config) {
		p := &config.Params
		p.Renewal, p.Lifetime, p.Grace, p.Skew = hour, 6*hour, hour/2, hour/10
	})
	s := w.writer(0)
	s.stream.Nonce = mail.Dated(s.stream.Nonce, mail.EpochAt(w.Network, w.now))
	messages := s.write(1, 1)
	resend := func() error {
		id := w.call(w.nodes[0], call.Send{Messages: messages})
		w.run(hour / 2)
		return w.outcome(id)
	}
	claimShortage := func(claimants []*node, span time.Duration) {
		for range span / (hour / 4) {
			short := &peer.Short{Before: [2]mail.Epoch{mail.MaxEpoch, mail.MaxEpoch}}
			for _, n := range w.nodes {
				for _, from := range claimants {
					w.tell(n, from.Key, short)
				}
			}
			w.run(hour / 4)
		}
	}
	// votes counts those that the key's closer gets for a claim.
	votes := func(box mail.Box) (count int) {
		status := w.status(w.nodes[0])
		item := peer.Item{Update: stream.Update{Box: box, Stream: s.stream}, Position: mail.ClosedPosition}
		proposal, _ := w.attempt(status.Ref, seats, item)
		closer := space.Closer(chain.Trusted{Key: &status.Key, Ref: status.Ref})
		for _, n := range w.nodes {
			count += len(only[*peer.Vote](w.tell(n, closer, proposal)))
		}
		return count
	}
	if err := resend(); err != nil {
		t.Fatal(err)
	}
	w.run(62 * hour)
	liar := w.nodes[seats-1]
	stop([]*node{liar})
	if !stream.Open(w.Network, liar.store).End(mail.Outbox, s.stream, stream.Due) {
		t.Fatal("the outbox is not finished")
	}
	w.start(liar)
	claimShortage([]*node{liar}, 12*hour)
	if count := votes(mail.Outbox) + votes(mail.Inbox); count > 0 {
		t.Errorf("false claims got %d votes", count)
	}
	if err := resend(); err != nil {
		t.Fatalf("one member has had the stream closed: %v", err)
	}
	claimShortage(w.nodes[2:], 4*hour)
	if err := resend(); !errors.Is(err, mail.ErrClosed) || votes(mail.Outbox) < seats-1 {
		t.Errorf("two members have not had it closed: %v", err)
	}
}
