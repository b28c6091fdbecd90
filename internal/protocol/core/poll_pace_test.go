package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Each member is asked something twice a second, as impatient clients do.
func TestTheMembersOfAFullSectionShareOnePaceOfPolls(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	s, polls := w.writer(0), 0
	w.runStrained(2*load.Busy, 2*time.Second, w.nodes...)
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
		w.runStrained(2*load.Busy, 500*time.Millisecond, w.nodes...)
	}
	if polls /= seats - 1; polls > 40+seats {
		t.Errorf("there were %d polls in 20 s", polls)
	}
}
