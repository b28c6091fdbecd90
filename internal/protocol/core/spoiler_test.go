package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// It sees which rounds are audited, and spoils its share only in the others.
func TestASpoilerThatBehavesInAuditsIsFound(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	spoiler, spoilt, votes, audited := w.nodes[1], 0, 0, 0
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		switch vote, ok := m.(*peer.Vote); {
		case !ok || vote.Share == nil:
		case from == spoiler && vote.Masks == nil:
			vote.Share = new(quorum.Share)
			spoilt++
		case from != spoiler:
			if votes++; vote.Masks != nil {
				audited++
			}
		}
		return true
	}
	s := w.writer(0)
	for range 120 {
		id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
		if w.run(5 * time.Second); w.outcome(id) != nil {
			t.Fatal(w.outcome(id))
		}
	}
	if spoilt == 0 || audited > votes/4 {
		t.Errorf("by spoiling %d shares it has had honest members show their masks in %d votes of %d", spoilt, audited, votes)
	}
}
