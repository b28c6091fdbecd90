package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// wipe restarts a node with an empty store.
func (w *network) wipe(n *node) {
	n.store = kv.NewMemory()
	w.startWith(n, core.Config{Place: &n.Address})
}

// A hostile coordinator may have kept the member's vote, and may collect the rest of a quorum until the last of the others has sealed.
func TestAMemberThatHasForgottenReportsOnlyOnceAllTheOthersHaveSealed(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 25)
	wiped, last := w.nodes[1:10], w.nodes[24]
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Report](m) && slices.Contains(wiped, from) {
			t.Fatal("a member has reported while another may still be signing")
		}
		return to != last.Key || !is[*peer.Close](m) && !is[*peer.Ballot](m)
	}
	for _, n := range wiped {
		w.wipe(n)
	}
	if w.run(time.Minute); w.status(w.nodes[0]).Stage != call.Sealed {
		t.Fatal("the handover has not begun")
	}
	w.mustWaitFor(wiped, []*node{last})
	w.pass = nil
	if w.run(time.Minute); w.sendOnce(0) != nil || w.status(wiped[0]).Stage != call.Member {
		t.Errorf("the section does not go on, and the member is %s", w.status(wiped[0]).Stage)
	}
}

// A polka needs no judging, so it would draw a vote even from a member that has not sealed.
func TestAMemberThatHasForgottenCastsNoBallotInRoundsThatItMayHaveBeenIn(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 25)
	wiped, key := w.nodes[1:10], w.status(w.nodes[0]).Ref
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if b, ok := m.(*peer.Ballot); ok && b.Key == key && slices.Contains(wiped, from) && b.Message.Round < 2 && b.Message.Prevote != nil {
			t.Fatalf("a member has voted in round %d", b.Message.Round)
		}
		return true
	}
	for _, n := range wiped {
		w.wipe(n)
	}
	if w.run(time.Minute); w.status(wiped[0]).Stage != call.Member || w.status(wiped[0]).Ref.Generation != key.Generation+1 {
		t.Errorf("the member is %s under %v", w.status(wiped[0]).Stage, w.status(wiped[0]).Ref)
	}
}

func TestAMemberCannotHaveTheKeyRenewedWithoutEnd(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	first := w.status(w.nodes[0]).Ref
	for range 100 {
		for _, n := range w.nodes[:seats-1] {
			w.send(w.nodes[seats-1].Key, n.Key, w.plea(w.nodes[seats-1]))
		}
		w.run(5 * time.Second)
	}
	if renewals := w.status(w.nodes[0]).Ref.Generation - first.Generation; renewals < 1 || renewals > 5 {
		t.Errorf("there were %d renewals", renewals)
	}
}

// Two fellows and the member itself are enough to start a handover in a section of seven, so it asks another two each time.
func TestAMemberCannotHaveTheKeyRenewedMoreOftenByAskingFew(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 7)
	hostile, first := w.nodes[6], w.status(w.nodes[0]).Ref
	for i := range 60 {
		for _, n := range w.nodes[i%3*2:][:2] {
			w.send(hostile.Key, n.Key, w.plea(hostile))
		}
		w.send(w.nodes[i%6].Key, hostile.Key, w.plea(w.nodes[i%6])) // which only has the ordinary code go along
		w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
			return from != hostile || !is[*peer.Renew](m)
		}
		w.run(5 * time.Second)
	}
	if renewals := w.status(w.nodes[0]).Ref.Generation - first.Generation; renewals < 1 || renewals > 5 {
		t.Errorf("there were %d renewals", renewals)
	}
}

// Each request reaches its few from an accomplice, as if that had granted it and told everybody.
func TestAMemberCannotHaveTheKeyRenewedMoreOftenThroughAnAccomplice(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 7)
	hostile, accomplice, first := w.nodes[6], w.nodes[5], w.status(w.nodes[0]).Ref
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from != hostile && from != accomplice || !is[*peer.Renew](m)
	}
	for i := range 60 {
		for _, n := range []*node{w.nodes[i%5], w.nodes[(i+1)%5]} {
			w.send(accomplice.Key, n.Key, w.plea(hostile))
		}
		w.send(w.nodes[i%5].Key, hostile.Key, w.plea(w.nodes[i%5])) // which only has the ordinary code go along
		w.run(5 * time.Second)
	}
	if renewals := w.status(w.nodes[0]).Ref.Generation - first.Generation; renewals < 1 || renewals > 5 {
		t.Errorf("there were %d renewals", renewals)
	}
}

func TestAMemberServesSoonAfterItsFifthEmptyDisk(t *testing.T) {
	t.Parallel()
	params := chain.DefaultParams()
	params.MinSeats = 4 // so that the member cannot be evicted, and join again
	w := restoringNetworkWith(t, 0, 4, params)
	n := w.nodes[3]
	for i := range 5 {
		if stage := w.status(n).Stage; stage != call.Member {
			t.Fatalf("after %d empty disks it is %s", i, stage)
		}
		w.wipe(n)
		w.run(time.Minute)
	}
	stage := w.status(n).Stage
	knownbug.Expect(t, "HG115", "after a minute it is", knownbug.If(stage != call.Member, "after a minute it is %s", stage))
	w.run(w.Network.Params.Renewal / 4)
	w.nodes[2].machine = nil
	w.must("a letter that needs its vote", w.sendOnce(0))
}

// plea is a member's request for a new key.
func (w *network) plea(n *node) *peer.Renew {
	m := &peer.Renew{Key: w.status(n).Ref, Node: n.Key}
	m.Signature = w.Sign(n.secret, m.Digest(w.Network))
	return m
}
