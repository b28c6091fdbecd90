package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// searchIn returns the packet of a question that its author has just routed, or nil.
func searchIn(m peer.Message) *peer.Packet {
	packet, ok := m.(*peer.Packet)
	if !ok || packet.Hops != 1 {
		return nil
	}
	if _, asks := peer.DecodeAs[*peer.Ask](packet.Body); !asks {
		return nil
	}
	return packet
}

func (w *network) leaderAmong(members []*node) *node {
	leader := w.status(members[0]).Leader
	return members[slices.IndexFunc(members, func(n *node) bool { return n.Key == leader })]
}

// sendFar sends a message from the second section of four to the third, which is not its neighbour.
func (w *network) sendFar(member *node) call.ID {
	s := w.between(application("sender", 1), application("recipient", 2), 0)
	return w.call(member, call.Send{Messages: s.write(1, 1)})
}

func TestASearchEndsOnceItsMailHasArrived(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	source, questions := w.nodes[seats:2*seats], 0
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		packet, ok := m.(*peer.Packet)
		if !ok || len(packet.Body) == 0 || !slices.Contains(source, from) {
			return true
		}
		if searchIn(m) != nil {
			questions++
			return false
		}
		return questions > 0
	}
	id := w.sendFar(w.leaderAmong(source))
	w.run(6 * time.Second)
	w.must("the message", w.outcome(id))
	asked := questions
	if w.run(time.Minute); asked == 0 || questions > asked {
		t.Errorf("%d questions went before the receipt, and %d after it", asked, questions-asked)
	}
}

func TestALeaderCannotKeepItsMembersOnAnOldCensus(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	source, gone := w.nodes[seats:2*seats], slices.Clone(w.nodes[2*seats:3*seats])
	old := w.status(gone[0])
	for _, n := range gone {
		w.replace(n)
	}
	liar := w.leaderAmong(source)
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		packet, ok := m.(*peer.Packet)
		if !ok || len(packet.Body) == 0 || !slices.Contains(source, from) {
			return true
		}
		relayed := among(w.nodes[:seats], to) || among(w.nodes[3*seats:4*seats], to)
		return from != liar && (searchIn(m) != nil || !relayed)
	}
	id := w.sendFar(source[(slices.Index(source, liar)+1)%seats])
	for range 30 {
		for _, n := range source {
			w.tell(n, liar.Key, &peer.Tell{Key: old.Ref, Census: &old.Census})
		}
		w.run(time.Second)
	}
	w.must("the message", w.outcome(id))
}
