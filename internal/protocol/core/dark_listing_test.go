package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// The section 11 is cut off. Its neighbours know its members, so those of 00 need not search for them at any width.
func TestANeighbourNamesTheMembersOfASectionThatIsCutOff(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	source, dark := w.nodes[:seats], w.nodes[3*seats:]
	offered := map[*node]bool{}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if among(source, from.Key) && among(dark, to) && is[*peer.Packet](m) {
			offered[from] = true
		}
		return among(dark, from.Key) == among(dark, to)
	}
	s := w.between(identityUnder(source[0].Address.Prefix(2)), identityUnder(dark[0].Address.Prefix(2)), 0)
	id := w.call(source[0], call.Send{Messages: s.write(1, 1)})
	w.run(15 * time.Second)
	if len(offered) != seats {
		t.Errorf("%d of %d members have offered the mail straight to the destination", len(offered), seats)
	}
	w.pass = nil
	if w.run(3 * time.Second); w.outcome(id) != nil {
		t.Errorf("after the healing the call has: %v", w.outcome(id))
	}
}
