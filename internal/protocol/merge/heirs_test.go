package merge

import (
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// newSibling returns a section of four that has asked to merge.
func newSibling() (*chaintest.Builder, *atlas.Section) {
	b := chaintest.New(chaintest.Config{Params: chain.DefaultParams()})
	prefix, census := chaintest.Prefix("0"), new(chain.Census)
	for range 4 {
		census.Members = append(census.Members, b.NewNode(prefix))
	}
	key := &chain.Key{Prefix: prefix, Roster: census.Roster(), Pledge: quorum.Hash{1}}
	return b, &atlas.Section{Trusted: chain.Trusted{Key: key}, Census: census, Members: census.Members}
}

// All of these are truly signed by the node, so the leader forges nothing.
func TestALeaderCannotReplayAnOldRequestAsAnHeirs(t *testing.T) {
	b, sibling := newSibling()
	node := sibling.Members[0]
	earlier := node
	earlier.Endpoint, earlier.API = "given-up:1", "http://given-up"
	for name, join := range map[string]peer.Join{
		"this merge's request":       {Contact: node.Contact, Address: node.Address, Pledge: sibling.Pledge},
		"an earlier merge's request": {Contact: earlier.Contact, Address: node.Address, Pledge: quorum.Hash{2}},
		"the ticket that it came by": {Contact: earlier.Contact, Address: node.Address},
	} {
		join.Signature = b.Network.Sign(b.Secret(node.Key), join.Digest(b.Network))
		if taken := join.Signed(b.Network) && brings(sibling, &join); taken != (join.Contact == node.Contact) {
			t.Errorf("%s: taken is %v", name, taken)
		}
	}
}

func TestALeaderCannotChooseTheHeirsOrTheirOrder(t *testing.T) {
	_, sibling := newSibling()
	requests := func(seats ...int) (joins []peer.Join) {
		for _, seat := range seats {
			joins = append(joins, peer.Join{Contact: sibling.Members[seat].Contact})
		}
		return joins
	}
	for name, c := range map[string]struct {
		heirs []peer.Join
		fair  bool
	}{
		"those demanded": {requests(1, 3), true},
		"more":           {requests(0, 1, 2, 3), true},
		"one left out":   {requests(0, 1, 2), false},
		"out of order":   {requests(3, 1), false},
		"one twice":      {requests(1, 3, 3), false},
	} {
		if fairTo(sibling, requests(1, 3), c.heirs) != c.fair {
			t.Errorf("%s: fair is %v", name, !c.fair)
		}
	}
}
