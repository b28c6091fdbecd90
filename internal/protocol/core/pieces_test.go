package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// standIn gives a long run to a member whose leader will not hear of it. The member's proposals of that run go to a function, which says whether they pass.
func (w *network) standIn(pass func(f frame, bodies []mail.Message) bool) call.ID {
	leader, s := w.status(w.nodes[0]).Leader, w.writer(0)
	member := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.Key != leader })]
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if p, ok := m.(*peer.Propose); ok && from == member && p.Items[0].Stream == s.stream {
			return pass(frame{from.Key, to, peer.Encode(m)}, p.Items[0].Messages)
		}
		return !is[*peer.Forward](m) && !is[*peer.Fetch](m)
	}
	return w.call(member, call.Send{Messages: s.write(4, mail.MaxPayload)})
}

// Its proposals take three seconds, so each member says several times that it is behind.
func TestAStandInSendsOnePieceAtATimeAndNoneTwice(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	var line []frame
	sent := map[quorum.PublicKey]int{}
	id := w.standIn(func(f frame, bodies []mail.Message) bool {
		if len(bodies) > 1 {
			t.Errorf("%d messages went at once", len(bodies))
		}
		line, sent[f.to] = append(line, f), sent[f.to]+len(bodies)
		return false
	})
	for range 6 {
		w.run(3 * time.Second)
		w.flying, line = append(w.flying, line...), nil
	}
	if !has[call.Delivered](w, id) {
		t.Errorf("the sender was told %v", w.events[id])
	}
	for _, count := range sent {
		if count > 4 {
			t.Errorf("a member was sent %d messages, of 4", count)
		}
	}
}

func TestAPieceThatIsLostIsSentAgain(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	lost := map[quorum.PublicKey]bool{}
	id := w.standIn(func(f frame, bodies []mail.Message) bool {
		first := len(bodies) > 0 && !lost[f.to]
		lost[f.to] = lost[f.to] || first
		return !first
	})
	if w.run(4 * time.Second); !has[call.Delivered](w, id) {
		t.Errorf("the sender was told %v", w.events[id])
	}
}
