package core_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/agreement"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The allowances, in whole windows of messages.
const (
	sectionWindows = 20
	accountWindows = 30
)

// window proposes a full window of a new stream.
func (w *network) window(to *node, nonce byte, secondHand bool) *peer.Propose {
	s := w.writer(nonce)
	item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(mail.Window, 0)}, Position: s.at, SecondHand: secondHand}
	return &peer.Propose{Key: w.status(to).Ref, Items: []peer.Item{item}}
}

func TestAMemberCanSpendOnlyItsOwnAllowance(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, stuffer, other := w.nodes[0], w.nodes[1], w.nodes[2]
	takes := func(from *node, m *peer.Propose) bool {
		before := w.status(victim).Held
		w.tell(victim, from.Key, m)
		return w.status(victim).Held > before
	}
	for nonce := range byte(accountWindows + 1) {
		if took := takes(stuffer, w.window(victim, nonce, true)); took != (nonce < accountWindows) {
			t.Fatalf("window %d was taken: %v", nonce, took)
		}
	}
	if !takes(stuffer, w.window(victim, 100, false)) {
		t.Error("what a member passed on used up its clients' room")
	}
	if !takes(other, w.window(victim, 101, true)) {
		t.Error("one member used up another's room")
	}
	honest := w.writer(200)
	id := w.call(victim, call.Send{Messages: honest.write(1, 10)})
	if w.run(time.Second); w.outcome(id) != nil {
		t.Error(w.outcome(id))
	}
}

func TestALeadersInventoryIsNoWayRoundTheAllowance(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	status := w.status(w.nodes[0])
	config := agreement.Config{Generation: status.Key.Generation, Roster: status.Key.Roster}
	leader := status.Key.Roster[config.Leader(0)]
	victim := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.Key != leader })]
	stuffed, pieces := stream.Open(w.Network, kv.NewMemory()), map[stream.Slot]*peer.Piece{}
	for nonce := range byte(accountWindows + 3) {
		update := w.window(victim, nonce, false).Items[0].Update
		if _, err := stuffed.Apply(&update, mail.Position{}); err != nil {
			t.Fatal(err)
		}
		pieces[update.Slot()] = &peer.Piece{Update: update}
	}
	leaves, _ := stuffed.Leaves(status.Key.Prefix, peer.MaxInventory)
	answer := new(peer.Leaves)
	for _, i := range only[*peer.AskLeaves](w.tell(victim, leader, &peer.Inventory{Key: status.Ref, Leaves: leaves}))[0].Leaves {
		leaf, _ := stuffed.LeafBefore(leaves[i], nil)
		answer.Leaves = append(answer.Leaves, leaf)
	}
	for _, fetch := range only[*peer.Fetch](w.tell(victim, leader, answer)) {
		w.tell(victim, leader, pieces[fetch.Slot])
	}
	if held := w.status(victim).Held; held != accountWindows*mail.Window {
		t.Errorf("the member holds %d messages", held)
	}
}

// Or a stuffer could have honest members spend their clients' room at each other.
func TestATakeoverIsProposedAsSecondHand(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, stuffed, own := w.nodes[0], w.window(w.nodes[0], 0, false), w.writer(1)
	secondHand := map[mail.Stream]bool{}
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if proposal, ok := m.(*peer.Propose); ok && from == victim {
			for _, item := range proposal.Items {
				secondHand[item.Stream] = item.SecondHand
			}
		}
		return true
	}
	w.tell(victim, w.nodes[1].Key, stuffed)
	w.call(victim, call.Send{Messages: own.write(1, 10)})
	w.run(15 * time.Second)
	if len(secondHand) != 2 || !secondHand[stuffed.Items[0].Stream] || secondHand[own.stream] {
		t.Errorf("got %v", secondHand)
	}
}

// Nothing is delivered here, so the clients of one member take all the section's room.
func TestOneCoordinatorMayUseTheWholeAllowanceAndAnotherItsShare(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Packet](m) }
	nonce := byte(0)
	fill := func(n *node) (windows int) {
		for ; windows <= sectionWindows; windows++ {
			s := w.writer(nonce)
			nonce++
			id := w.call(n, call.Send{Messages: s.write(mail.Window, 0)})
			if w.run(10 * time.Millisecond); errors.Is(w.outcome(id), mail.ErrOverloaded) {
				break
			} else if len(w.events[id]) != 1 {
				t.Fatalf("window %d got %v", windows, w.events[id])
			}
		}
		return windows
	}
	if first, second := fill(w.nodes[0]), fill(w.nodes[1]); first != sectionWindows || second != sectionWindows/seats {
		t.Errorf("the members accepted %d and %d windows", first, second)
	}
}
