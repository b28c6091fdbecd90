package chain_test

import (
	"slices"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
)

func TestMergeOfMovesKeepsTheHighestThatIsGenuine(t *testing.T) {
	b := chaintest.New(chaintest.Config{Name: "moves"})
	nodes := b.Network.Founders
	move := func(from chain.Node, number uint64, to string) chain.Move {
		m := chain.Move{Listed: from, Endpoint: to, Number: number}
		m.Signature = b.Network.Sign(b.Secret(from.Key), m.Digest(b.Network))
		return m
	}
	low, high, twin := move(nodes[1], 1, "low:1"), move(nodes[1], 2, "high:1"), move(nodes[1], 2, "twin:1")
	forged, elsewhere := high, nodes[1]
	forged.Number, forged.Endpoint, elsewhere.Endpoint = 3, "trap:1", "before:1"
	for name, c := range map[string]struct{ held, offered chain.Moves }{
		"a later one":         {chain.Moves{low}, chain.Moves{high}},
		"an earlier one":      {chain.Moves{high}, chain.Moves{low}},
		"none":                {chain.Moves{high}, nil},
		"a forged one":        {nil, chain.Moves{forged, high}},
		"of another listing":  {nil, chain.Moves{high, move(elsewhere, 3, "old:1")}},
		"after a new listing": {chain.Moves{move(elsewhere, 3, "old:1")}, chain.Moves{high}},
	} {
		merged := c.held.Merge(b.Network, nodes, c.offered)
		if moved := merged.Apply(nodes); len(merged) != 1 || moved[1].Contact != high.Contact() || moved[0] != nodes[0] {
			t.Errorf("%s: got %v", name, merged)
		}
	}
	if !slices.Equal(chain.Moves{high}.Merge(b.Network, nodes, chain.Moves{twin}), chain.Moves{twin}.Merge(b.Network, nodes, chain.Moves{high})) {
		t.Error("the order of two moves with one number matters")
	}
}
