package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/core"
	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/internal/peer"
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
			w.send(w.nodes[seats-1].Key, n.Key, &peer.Renew{Key: w.status(n).Ref})
		}
		w.run(5 * time.Second)
	}
	if renewals := w.status(w.nodes[0]).Ref.Generation - first.Generation; renewals < 1 || renewals > 5 {
		t.Errorf("there were %d renewals", renewals)
	}
}
