package trust

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/directory"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/quorum"
)

// view is the node's surroundings, and what several parts work out from them alike. It has no state of its own.
type view struct {
	env   *env.Env
	atlas *atlas.Atlas
	relay *relay.Relay
	moves *directory.Directory
}

func (v *view) inRoster(node quorum.PublicKey) bool { return v.atlas.Own().Roster.Has(node) }

// Kin reports whether a node may see what this one holds under a prefix: it belongs
// to this section, to the other side of its parent, or to a section that has taken that part over.
func (v *view) Kin(node quorum.PublicKey, scope address.Prefix) bool {
	own := v.atlas.Own()
	if _, ok := own.Find(node); ok || own.Roster.Has(node) {
		return true
	}
	return slices.ContainsFunc(v.atlas.Neighbours(), func(s atlas.Section) bool {
		_, ok := s.Find(node)
		return (own.Prefix.Sibling().Covers(s.Prefix) || s.Prefix.Covers(scope)) && (ok || s.Roster.Has(node))
	})
}

// Related reports whether a node is listed by this node's section or by a neighbour.
func (v *view) Related(node quorum.PublicKey) bool {
	lists := func(s atlas.Section) bool {
		_, listed := s.Find(node)
		return listed || s.Roster.Has(node)
	}
	return lists(*v.atlas.Own()) || slices.ContainsFunc(v.atlas.Neighbours(), lists)
}

func (v *view) follows(p address.Prefix) bool { return v.atlas.InReach(p) }

// lapsed reports whether a head is a distant section's and has expired, so that its chain may have any length.
func (v *view) lapsed(head chain.Trusted) bool {
	return !v.atlas.Live(head.Key) && !v.follows(head.Prefix)
}

// takesWord reports whether the node would take the anchors' word in place of a trail to a key under a prefix. It has
// a way of its own to each section that it follows, and an anchor's word should rest on a trail.
func (v *view) takesWord(p address.Prefix) bool { return !v.atlas.Anchor() && !v.follows(p) }

// Rooted reports whether the archive holds a key's whole ancestry.
func (v *view) Rooted(key chain.Ref) bool {
	_, found := v.atlas.Gap(key)
	return !found
}

// place returns an address that a head holds. An old head may have lost some to newer ones.
func (v *view) place(key chain.Trusted) (address.Address, bool) {
	if v.atlas.Own().Ref == key.Ref {
		return v.atlas.Home(), true
	}
	places := []address.Address{key.Prefix.First()}
	for _, other := range v.atlas.Heads(key.Prefix) {
		for p := other.Prefix; p.Len() > key.Prefix.Len(); p = p.Parent() {
			places = append(places, p.Sibling().First())
		}
	}
	i := slices.IndexFunc(places, func(a address.Address) bool { return v.atlas.Head(a).Ref == key.Ref })
	return places[max(i, 0)], i >= 0
}

// makers returns the members of a key's parents. After a split they may be
// the only ones with its census, if the half is made up of former reserves.
func (v *view) makers(key chain.Trusted) (nodes []chain.Node) {
	parents, _ := v.atlas.Parents(key.Key)
	for _, parent := range parents {
		if census := v.atlas.CensusOf(parent.Key); census != nil {
			nodes = append(nodes, census.Members...)
		}
	}
	return nodes
}

// Moves returns those of some nodes of the followed sections.
func (v *view) Moves(nodes []chain.Node) chain.Moves { return v.moves.Of(nodes) }

// census returns a key's census, if the node has it, with the moves of its members.
func (v *view) census(key *chain.Key) (*chain.Census, chain.Moves) {
	census := v.atlas.CensusOf(key)
	if census == nil {
		return nil, nil
	}
	return census, v.moves.Of(census.Members)
}

// vetMoves returns the genuine moves that have come with a census.
func (v *view) vetMoves(m *peer.Tell) chain.Moves {
	if m.Census == nil {
		return nil
	}
	return v.moves.Of(m.Census.Members).Merge(v.env.Net, m.Census.Members, m.Moves)
}

func (v *view) searcher() searcher {
	if cause := v.env.Cause; cause.Host.Local() {
		return searcher{node: cause.Peer}
	}
	return searcher{host: v.env.Cause.Host}
}

// answerTimeout is how long an answer may take. It has further to go than a receipt.
func (v *view) answerTimeout() time.Duration {
	return load.Timeout(v.env.SteadyLag()) * 3 / 2
}

// answerTimeoutAt is that for a question about some address. On full machines one about a distant section
// waits at nodes that are busier than this one, and if it is repeated it is answered twice.
func (v *view) answerTimeoutAt(place address.Address) time.Duration {
	if v.env.Lagging() && !v.follows(v.atlas.Head(place).Prefix) {
		return v.env.Timeout() * 3 / 2
	}
	return v.answerTimeout()
}

// turnOf is how long a member waits for those before it. On busy machines they take longer.
func (v *view) turnOf(rank int) time.Duration {
	if rank == 0 {
		return 0
	}
	return firstTurn + (v.env.Timeout()-load.Timeout(0))/4 + time.Duration(rank-1)*vouchTurn
}

// widening returns the attempt as which a question goes. Every node has credit for one wide packet when
// the machines fill, and would spend it on an answer that is only late. So there the first few go narrow.
func (v *view) widening(attempt int) int {
	if v.env.Lagging() && attempt < firstLaggingWide {
		return 0
	}
	return attempt
}

func (v *view) route(ask *peer.Ask, attempt int, told func(*peer.Tell)) {
	v.relay.Send(ask.Address, ask, v.widening(attempt), func(answer *peer.Answer) {
		if tell, ok := peer.DecodeAs[*peer.Tell](answer.Body); ok {
			tell.Proof.Trail = answer.Trail
			told(tell)
		}
	})
}

// toNeighbours sends a message to a few members of each neighbour, such that
// when every member of this section does so, all of theirs get it.
func (v *view) toNeighbours(m peer.Message) {
	own := v.atlas.Own()
	for _, section := range v.atlas.Neighbours() {
		for _, member := range section.Members {
			if Rank(own.Roster, v.env.Self.Key, member.Key) == 0 {
				v.env.Send(member.Contact, m)
			}
		}
	}
}

// Rank says how many of a roster come before one member, in being the one to tell some node things.
// It does not go by seats, which shift with every departure, since each new pair costs a handshake.
func Rank(roster quorum.Roster, member, node quorum.PublicKey) (before int) {
	if !roster.Has(member) {
		return len(roster)
	}
	affinity := func(key quorum.PublicKey) uint64 {
		return (binary.BigEndian.Uint64(key[:]) | 1) * (binary.BigEndian.Uint64(node[:]) | 1)
	}
	for _, other := range roster {
		if affinity(other) > affinity(member) {
			before++
		}
	}
	return before
}
