package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/agreement"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/core"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/quorum"
)

// missedMail sets up a handover for a victim that lacks a message which two others hold, and
// the leader too if told so. The victim can compare with nobody, and spoil sees all else that it is sent.
func missedMail(t *testing.T, leaderHolds bool, spoil func(peer.Message) bool) (w *network, victim *node) {
	w = newNetwork(t, 0)
	return w, w.missNext(w.writer(0), leaderHolds, spoil)
}

// missNext does that with the next message of a stream.
func (w *network) missNext(s writer, leaderHolds bool, spoil func(peer.Message) bool) (victim *node) {
	key := w.status(w.nodes[0]).Key
	config := agreement.Config{Generation: key.Generation, Roster: key.Roster}
	first := slices.IndexFunc(w.nodes, func(n *node) bool { return n.Key == key.Roster[config.Leader(0)] })
	leader, victim, holders := w.nodes[first], w.nodes[(first+1)%seats], []*node{w.nodes[(first+2)%seats], w.nodes[(first+3)%seats]}
	if leaderHolds {
		holders = append(holders, leader)
	}
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		return !is[*peer.Propose](m) && (to != victim.Key || (!is[*peer.Contents](m) && spoil(m)))
	}
	item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1000)}, Position: s.at}
	for _, n := range holders {
		w.tell(n, victim.Key, &peer.Propose{Key: key.Ref(w.Network), Items: []peer.Item{item}})
	}
	w.turn(holders[0], core.Leave{})
	return victim
}

func TestAHandoverNeedsNoComparingInPairs(t *testing.T) {
	t.Parallel()
	for _, leaderHolds := range []bool{true, false} {
		w, victim := missedMail(t, leaderHolds, func(peer.Message) bool { return true })
		w.run(500 * time.Millisecond)
		if status := w.status(victim); status.Stage != call.Member || len(status.Key.Roster) == seats || status.Bytes < 1000 {
			t.Errorf("with the leader holding it %v, the member is %s of %v with %d bytes", leaderHolds, status.Stage, status.Ref, status.Bytes)
		}
	}
}

func TestALeaderCannotHideMailFromAMember(t *testing.T) {
	t.Parallel()
	noPieces := func(m peer.Message) bool { return !is[*peer.Piece](m) }
	for name, c := range map[string]struct {
		leaderHolds bool
		spoil       func(peer.Message) bool
	}{
		"it withholds the mail":       {true, noPieces},
		"the holders' mail is lost":   {false, noPieces},
		"it does not list its leaves": {true, func(m peer.Message) bool { return !is[*peer.Leaves](m) }},
		"it lists them as empty": {true, func(m peer.Message) bool {
			if leaves, ok := m.(*peer.Leaves); ok {
				clear(leaves.Leaves)
			}
			return true
		}},
		"it shows the member another inventory": {true, func(m peer.Message) bool {
			if inventory, ok := m.(*peer.Inventory); ok {
				inventory.Leaves[0].Hash = quorum.Hash{}
			}
			return true
		}},
		"it empties the others' excesses": {false, func(m peer.Message) bool {
			if excesses, ok := m.(*peer.Excesses); ok {
				for i := range excesses.Members {
					excesses.Members[i].Boxes = nil
				}
			}
			return true
		}},
		"it repeats an excess that is empty": {false, func(m peer.Message) bool {
			if excesses, ok := m.(*peer.Excesses); ok {
				empty := slices.DeleteFunc(excesses.Members, func(member peer.MemberExcess) bool { return len(member.Boxes) > 0 })
				excesses.Members = slices.Repeat(empty, 3)
			}
			return true
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, victim := missedMail(t, c.leaderHolds, c.spoil)
			w.run(15 * time.Second)
			if status := w.status(victim); status.Stage != call.CatchingUp {
				t.Fatalf("the member is %s of %v, with %d bytes", status.Stage, status.Ref, status.Bytes)
			}
			w.pass = nil
			w.run(10 * time.Second)
			if status := w.status(victim); status.Stage != call.Member {
				t.Errorf("free to compare, the member is %s", status.Stage)
			}
		})
	}
}

// A peer that shows a dead branch is excused from its own claim. But the holders' excesses leave out
// what the inventory lists, so a leader that was excused would take their word away with its own.
func TestALeaderCannotCancelItsInventoryWithADeadBranch(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	s := w.writer(0)
	cheat := s
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	if w.run(5 * time.Second); w.outcome(id) != nil { // and it is released, so that a rival marks no fork
		t.Fatal(w.outcome(id))
	}
	dead, shown := cheat.write(1, 2), false
	victim := w.missNext(s, true, func(m peer.Message) bool {
		if piece, ok := m.(*peer.Piece); ok {
			piece.Messages, shown = dead, true
		}
		return true
	})
	w.run(15 * time.Second)
	if status := w.status(victim); !shown || status.Stage != call.CatchingUp {
		t.Fatalf("the member is %s of %v, with %d bytes (shown the branch: %v)", status.Stage, status.Ref, status.Bytes, shown)
	}
	w.pass = nil
	w.run(10 * time.Second)
	if status := w.status(victim); status.Stage != call.Member || status.Bytes < 1000 {
		t.Errorf("free to compare, the member is %s with %d bytes", status.Stage, status.Bytes)
	}
}
