package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/quorum"
)

// The member is resumed from a snapshot of its memory, and the proposal is the first thing that it meets.
func TestAnOldNonceGivesNoShare(t *testing.T) {
	t.Parallel()
	for age, shares := range map[time.Duration]bool{5 * time.Minute: true, 11 * time.Minute: false} {
		w := newNetwork(t, 0)
		victim, hostile, s := w.nodes[0], w.nodes[1], w.writer(0)
		item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
		m := &peer.Propose{Key: w.status(victim).Ref, Items: []peer.Item{item}, Voters: 1<<seats - 1, Short: 1<<seats - 1}
		offer := only[*peer.Vote](w.tell(victim, hostile.Key, m))[0].Offers[0]
		plan, _ := w.NewPlan(m.Voters, []quorum.Commitment{offer.Commitment})
		m.Cosign = &peer.Cosign{Plan: plan, Nonces: slices.Repeat([]byte{offer.Nonce}, seats)}
		m.Round, w.now = 1, w.now.Add(age)
		if vote := only[*peer.Vote](w.tell(victim, hostile.Key, m))[0]; (vote.Share != nil) != shares {
			t.Errorf("after %v, the share is %v", age, vote.Share)
		}
	}
}

// The member's own time is ahead when its memory is copied, so it does not move when the right time comes.
func TestAnOldNonceGivesNoShareThoughTheClockHadJumped(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ jump, undone, age time.Duration }{
		"and had been put right": {4 * time.Minute, 4 * time.Minute, 11 * time.Minute},
		"and was still fast":     {time.Hour, 0, 20 * time.Minute},
	} {
		w := newNetwork(t, 0)
		victim, hostile, s, resumed := w.nodes[0], w.nodes[1], w.writer(0), w.now.Add(c.age)
		item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
		m := &peer.Propose{Key: w.status(victim).Ref, Items: []peer.Item{item}, Voters: 1<<seats - 1, Short: 1<<seats - 1}
		set := func(by time.Duration) core.Input {
			w.now = w.now.Add(by)
			return core.ClockSet{By: by}
		}
		w.turn(victim, set(c.jump))
		w.turn(victim, set(-c.undone))
		offer := only[*peer.Vote](w.tell(victim, hostile.Key, m))[0].Offers[0]
		plan, _ := w.NewPlan(m.Voters, []quorum.Commitment{offer.Commitment})
		m.Round, m.Cosign = 1, &peer.Cosign{Plan: plan, Nonces: slices.Repeat([]byte{offer.Nonce}, seats)}
		victim.machine.Step(resumed, set(resumed.Sub(w.now)))
		if vote := only[*peer.Vote](w.tell(victim, hostile.Key, m))[0]; vote.Share != nil {
			t.Errorf("the clock had jumped %s, and a nonce of %v gave a share", name, c.age)
		}
	}
}

// If it did, it would lose the round's joint signature, and blame the members.
func TestACoordinatorAsksForNoExpiredNonce(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	coordinator, s := w.nodes[0], w.writer(0)
	asked, refused := 0, 0
	planned := map[quorum.PublicKey]bool{}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		switch m := m.(type) {
		case *peer.Propose:
			seat := slices.IndexFunc(w.nodes, func(n *node) bool { return n.Key == to })
			planned[to] = m.Cosign != nil && m.Cosign.Signers.Has(seat)
		case *peer.Vote:
			if planned[from.Key] {
				asked++
			}
			if planned[from.Key] && m.Share == nil {
				refused++
			}
		}
		return true
	}
	for _, pause := range []time.Duration{time.Second, 11 * time.Minute, time.Second, time.Second} {
		w.call(coordinator, call.Send{Messages: s.write(1, 1)})
		w.run(pause)
	}
	if asked == 0 || refused > 0 {
		t.Errorf("%d of %d shares were refused", refused, asked)
	}
}
