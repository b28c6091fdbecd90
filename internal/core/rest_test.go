package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/lag"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestAMemberAsksForRestOnlyWhileItsMachineIsFull(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member, idle := w.nodes[2], w.nodes[3]
	rest := func(n *node) time.Duration { return w.turn(n).Rest }
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.Vote](m) }
	w.burst(member, 100, 3)
	if w.run(10 * time.Second); rest(member) != 0 {
		t.Errorf("in an outage, with time to spare, it asks for %v", rest(member))
	}
	w.runStrained(2*lag.Busy, 20*time.Second, member, idle)
	first := rest(member)
	if w.runStrained(2*lag.Busy, 20*time.Second, member, idle); first < 10*time.Second || rest(member) < first*3/2 || rest(idle) != 0 {
		t.Errorf("it asks for %v and then %v, and one without calls for %v", first, rest(member), rest(idle))
	}
	if w.runRelieved(25*time.Second, member); rest(member) != 0 {
		t.Errorf("after the load it still asks for %v", rest(member))
	}
}

// Each member is asked something twice a second, as impatient clients do.
func TestTheMembersOfAFullSectionShareOnePaceOfPolls(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	s, polls := w.writer(0), 0
	w.runStrained(2*lag.Busy, 2*time.Second, w.nodes...)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if is[*peer.AskMarks](m) {
			polls++
		}
		return true
	}
	for range 40 {
		for _, n := range w.nodes {
			w.call(n, w.marks(n, s.secret, call.Question{Streams: []mail.Stream{s.stream}}))
		}
		w.runStrained(2*lag.Busy, 500*time.Millisecond, w.nodes...)
	}
	if polls /= seats - 1; polls > 40+seats {
		t.Errorf("there were %d polls in 20 s", polls)
	}
}
