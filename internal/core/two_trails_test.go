package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/quorum"
)

// The stale section's second way to the first leads through the third, which is down.
func TestAStaleSectionWithOneWayBlockedNeedsTheAnchorsAndNoMore(t *testing.T) {
	t.Parallel()
	w, stale, far := staleNetwork(t, 12)
	stop(w.nodes[2*seats : 3*seats])
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.AnchorVote](m) }
	s := w.writer(0)
	id := w.call(w.nodes[1], call.Send{Messages: s.write(1, 1)})
	w.run(time.Minute)
	for _, n := range stale {
		if w.reopen(n).Counts(far.Ref) {
			t.Fatalf("%s has taken the key on one section's word", n.Endpoint)
		}
	}
	w.pass = nil
	if w.run(30 * time.Second); w.outcome(id) != nil {
		t.Errorf("with the anchor back: %v", w.outcome(id))
	}
}
