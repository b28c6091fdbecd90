package repair

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A copy takes a round trip for each level of the tree, so a near source makes it many times shorter. A copy that has
// a choice asks several sources for the tree's top node, and goes on with the first that delivers.

// racers is how many sources are asked. Half of a Mirror's sources may lack the tree.
const racers = 8

// recipients returns the sources to which a copy's next Fetch goes.
func (c *Copy) recipients(fetch *peer.Fetch) []chain.Contact {
	onlyTop := c.asked == 1 && slices.Equal(fetch.Nodes, []quorum.Hash{c.Root})
	if c.fetches == 0 && onlyTop && c.Purpose != AdoptTable {
		return c.Sources[:min(racers, len(c.Sources))]
	}
	return []chain.Contact{c.source()}
}

// turnToWinner gives the turn to a source that has answered, if the copy still lacks the top node and that has come.
func (c *Copy) turnToWinner(from quorum.PublicKey, m *peer.Fetched) {
	if len(m.Nodes) == 1 && m.Nodes[0].Hash() == c.Root && slices.Contains(c.walk.Missing(), c.Root) {
		c.turn = slices.IndexFunc(c.Sources, func(source chain.Contact) bool { return source.Key == from })
	}
}
