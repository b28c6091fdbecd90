package survey

import (
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/quorum"
)

// All the members of an expired key have old disks, so none of them knows of its link. Two of three anchors make a
// checkpoint.
func TestFormerMembersCastNoDoubtOnALinkThatEnoughAnchorsHaveTaken(t *testing.T) {
	b := chaintest.New(chaintest.Config{Seats: 7})
	parent := b.Genesis()
	child := &key{Trusted: b.Renew(parent)}
	child.steps = []chain.Step{{Parent: *parent.Key, Link: b.Last()}}
	b.Advance(2 * b.Network.Params.Lifetime)
	s := &Survey{net: b.Network, keys: newKeys(b.Network, []chain.Ref{parent.Ref})}
	s.keys.byRef[child.Ref], s.reports = child, map[quorum.PublicKey]*order.Report{}
	for _, member := range parent.Roster {
		s.reports[member] = &order.Report{Node: member, Key: parent.Ref}
	}
	for anchors := range 3 {
		if disputed := s.disputed(b.Now, child, nil); disputed != (anchors < 2) {
			t.Errorf("with %d anchors behind it, the link is disputed: %v", anchors, disputed)
		}
		s.anchors = append(s.anchors, &anchorView{heads: []chain.Ref{child.Ref}})
	}
}
