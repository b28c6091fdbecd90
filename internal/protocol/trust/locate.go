package trust

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/internal/protocol/timer"
)

// A parcel that has had no receipt is offered straight to a member of its destination, so its source needs their
// endpoints. It asks for the census as it would for links, checks it against the key, and keeps it for the next time.

const (
	// maxListings bounds the distant censuses that are kept, to about 3 MB.
	maxListings = 512
	// locateAttempts lets a question go at every width, and round a section that has stalled.
	locateAttempts = 8
)

// listing is the members of a distant section, and when they were.
type listing struct {
	census *chain.Census
	moves  chain.Moves
	at     time.Time
}

// Members returns the nodes that were last known to be members at an address, if any, and when that was.
func (t *Trust) Members(place address.Address) ([]chain.Node, time.Time) {
	head := t.atlas.Head(place)
	if t.follows(head.Prefix) {
		return t.atlas.Section(head).Members, t.env.Now
	}
	for p := head.Prefix; ; p = p.Parent() {
		if l, ok := t.listings[p]; ok {
			return l.moves.Apply(l.census.Members), l.at
		} else if p.Len() == 0 {
			return nil, time.Time{}
		}
	}
}

// listed returns the listing of a distant head, which is empty unless its census is that very key's.
func (t *Trust) listed(head chain.Trusted) listing {
	if l, ok := t.listings[head.Prefix]; ok && l.census.Hash(t.env.Net) == head.Census {
		return l
	}
	return listing{}
}

// Effort is what a search for members does when its question has brought none.
type Effort uint8

// The efforts, cheapest first. One that asks once more is the attempt as which that question is routed.
const (
	Narrow     Effort = 0                  // it ends
	Wide       Effort = relay.FirstWide    // it asks once more, round the leaders
	Guarded    Effort = relay.FirstGuarded // it asks once more, as narrowly as answers are signed
	Widest     Effort = relay.FirstWidest  // it asks once more, by over a third of each section
	Persistent Effort = Widest + 1         // it goes through all the widths twice
)

// location is one search for members.
type location struct {
	place    address.Address
	effort   Effort
	since    time.Time
	attempts int // its own, since anyone can keep the fetch that it joins going with a made-up key
	wide     int // the attempt as which its question is routed, if not zero
	then     func()
}

// Locate asks who the members at an address are, and runs then if it finds out.
func (t *Trust) Locate(place address.Address, then func()) { t.LocateWith(place, Persistent, then) }

// LocateWith does so with some effort.
func (t *Trust) LocateWith(place address.Address, effort Effort, then func()) {
	t.locate(&location{place: place, effort: effort, since: t.env.Now, then: then})
}

func (t *Trust) locate(l *location) {
	l.attempts++
	t.need(want{place: l.place, scope: t.atlas.Head(l.place).Prefix, census: true, wide: l.wide}, func(f *fetch) {
		switch {
		case t.located(l):
			l.then()
		case l.attempts == locateAttempts:
		case f.scouting || f.pages > 0 || l.effort == Persistent:
			t.locate(l)
		case l.effort != Narrow:
			l.effort, l.wide = Narrow, int(l.effort)
			t.locate(l)
		case len(f.ended) < maxWants:
			f.ended = append(f.ended, l)
		}
	})
}

func (t *Trust) located(l *location) bool {
	members, at := t.Members(l.place)
	return len(members) > 0 && !at.Before(l.since)
}

// toldLate takes a routed answer whose fetch has ended. A short search could otherwise never succeed on a slow path.
func (t *Trust) toldLate(f *fetch, m *peer.Tell) {
	if len(f.ended) == 0 || m.Census == nil {
		return
	}
	t.learn(m)
	if !t.list(m) {
		return
	}
	ended := f.ended
	f.ended = slices.DeleteFunc(slices.Clone(ended), t.located)
	for _, l := range ended {
		if t.located(l) {
			l.then()
		}
	}
}

// list keeps the census in an answer if it is that of a distant head, and reports whether that was news.
func (t *Trust) list(m *peer.Tell) bool {
	head := t.atlas.Head(m.Key.Prefix.First())
	if head.Ref != m.Key || t.follows(head.Prefix) || m.Census.Hash(t.env.Net) != head.Census {
		return false
	}
	// Any relay can repeat an old census, and any node in that can sign new moves. The search must go on until it is wide enough to hear the section itself.
	last := t.listings[head.Prefix]
	members := m.Census.Members
	moves := last.moves.Merge(t.env.Net, members, t.vetMoves(m))
	if last.census != nil && slices.EqualFunc(last.census.Members, members, func(a, b chain.Node) bool { return a.Is(b) }) {
		t.listings[head.Prefix] = listing{m.Census, moves, last.at}
		return false
	}
	maps.DeleteFunc(t.listings, func(p address.Prefix, _ listing) bool { return head.Prefix.Covers(p) })
	if len(t.listings) >= maxListings {
		oldest := t.env.Now
		for _, l := range t.listings {
			oldest = timer.Earlier(oldest, l.at)
		}
		maps.DeleteFunc(t.listings, func(_ address.Prefix, l listing) bool { return l.at.Equal(oldest) })
	}
	t.listings[head.Prefix] = listing{m.Census, moves, t.env.Now}
	return true
}

// Moves returns those of some nodes of the followed sections.
func (t *Trust) Moves(nodes []chain.Node) chain.Moves { return t.moves.Of(nodes) }

// vetMoves returns the genuine moves that have come with a census.
func (t *Trust) vetMoves(m *peer.Tell) chain.Moves {
	if m.Census == nil {
		return nil
	}
	return t.moves.Of(m.Census.Members).Merge(t.env.Net, m.Census.Members, m.Moves)
}

// census returns a key's census, if the node has it, with the moves of its members.
func (t *Trust) census(key *chain.Key) (*chain.Census, chain.Moves) {
	census := t.atlas.CensusOf(key)
	if census == nil {
		return nil, nil
	}
	return census, t.moves.Of(census.Members)
}
