package trust

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/timer"
)

// maxListings bounds the distant censuses that are kept, to about 3 MB.
const maxListings = 512

// censusCache holds the last known members of distant sections.
type censusCache struct {
	view
	listings map[address.Prefix]listing
}

// listing is the members of a distant section, and when they were.
type listing struct {
	census *chain.Census
	moves  chain.Moves
	at     time.Time
}

// members returns the nodes that were last known to be members at an address, if any, and when that was.
func (c *censusCache) members(place address.Address) ([]chain.Node, time.Time) {
	head := c.atlas.Head(place)
	if c.follows(head.Prefix) {
		return c.atlas.Section(head).Members, c.env.Now
	}
	for p := head.Prefix; ; p = p.Parent() {
		if l, ok := c.listings[p]; ok {
			return l.moves.Apply(l.census.Members), l.at
		} else if p.Len() == 0 {
			return nil, time.Time{}
		}
	}
}

// listed returns the listing of a distant head, which is empty unless its census is that very key's.
func (c *censusCache) listed(head chain.Trusted) listing {
	if l, ok := c.listings[head.Prefix]; ok && l.census.Hash(c.env.Net) == head.Census {
		return l
	}
	return listing{}
}

// list keeps the census in an answer if it is that of a distant head, and reports whether that was news.
func (c *censusCache) list(m *peer.Tell) bool {
	head := c.atlas.Head(m.Key.Prefix.First())
	if head.Ref != m.Key || c.follows(head.Prefix) || m.Census.Hash(c.env.Net) != head.Census {
		return false
	}
	// Any relay can repeat an old census, and any node in that can sign new moves. The search must go on until it is
	// wide enough to hear the section itself.
	last := c.listings[head.Prefix]
	members := m.Census.Members
	moves := last.moves.Merge(c.env.Net, members, c.vetMoves(m))
	if last.census != nil && slices.EqualFunc(last.census.Members, members, func(a, b chain.Node) bool { return a.Is(b) }) {
		c.listings[head.Prefix] = listing{m.Census, moves, last.at}
		return false
	}
	maps.DeleteFunc(c.listings, func(p address.Prefix, _ listing) bool { return head.Prefix.Covers(p) })
	if len(c.listings) >= maxListings {
		oldest := c.env.Now
		for _, l := range c.listings {
			oldest = timer.Earlier(oldest, l.at)
		}
		maps.DeleteFunc(c.listings, func(_ address.Prefix, l listing) bool { return l.at.Equal(oldest) })
	}
	c.listings[head.Prefix] = listing{m.Census, moves, c.env.Now}
	return true
}
