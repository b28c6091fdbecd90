package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// The stale section's second way to the first leads through the third, which is down.
func TestAStaleSectionWithOneWayBlockedNeedsTheAnchorsAndNoMore(t *testing.T) {
	t.Parallel()
	w, stale, far := staleNetwork(t, 12)
	stop(w.nodes[2*seats : 3*seats])
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		return !is[*peer.AnchorVote](m) && !is[*peer.Included](m)
	}
	s := w.writer(0)
	id := w.call(w.nodes[1], call.Send{Messages: s.write(1, 1)})
	w.run(time.Minute)
	for _, n := range stale {
		if w.reopen(n).Counts(far.Ref) {
			t.Fatalf("%s has taken the key on one section's word", n.Endpoint)
		}
	}
	knownbug.Expect(t, "HG57", "no answer", w.outcome(id))
	w.pass = nil
	if w.run(30 * time.Second); w.outcome(id) != nil {
		t.Errorf("with the anchor back: %v", w.outcome(id))
	}
}

// The client's key of the first section has expired, and so may its own section's have, a moment ago or long since.
func TestAClientGetsAKeyThatFollowsAnExpiredOneFromItsSectionWithNoAnchor(t *testing.T) {
	t.Parallel()
	for links := 4; links <= 9; links++ {
		w, stale, far := staleNetwork(t, links)
		w.nodes[0].machine = nil
		v := w.clientAt(stale[0].Address, true)
		for range 2 {
			lapsed := !v.Head(far.Prefix.First()).Live(w.Network, w.now)
			id := w.call(stale[0], call.Prove{Address: far.Prefix.First(), Known: v.Known(far.Prefix), Table: true, Start: lapsed})
			w.run(7 * time.Second)
			if proved, ok := w.events[id][0].(call.Proved); ok {
				v.Add(w.now, &proved.Proof)
			}
		}
		if _, err := v.Key(w.now, far.Ref); err != nil {
			t.Errorf("after %d links: %v", links, err)
		}
	}
}
