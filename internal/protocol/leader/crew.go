package leader

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A leader with more incoming mail than one member can carry names a crew in its confirmations. The last relay gives
// each parcel to the crew's member for the parcel's lane. So the leader sees only its own share, and a source needs one
// connection. A crew is trusted with nothing: a source whose parcels are lost changes its lane.

// An overloaded crew is slow to confirm, and so is its leader. If the mail then went back to the leader, that would need
// a handshake with every source just when it has least time. So both waits are long.
const (
	// A crew is used for crewFor after it was last named, unless its leader ends it.
	crewFor = upkeepEvery
	// A helper keeps its lanes until it has owed a confirmation for helperTimeouts.
	helperTimeouts = 4
)

// crew is the members among which a section's incoming parcels are shared.
type crew struct {
	members []quorum.PublicKey // in the order of their seats
	named   time.Time
}

// Enlist makes a crew of so many members, the leader included, or ends it.
func (l *Leaders) Enlist(count int) {
	own := l.atlas.Own()
	if count <= 1 || !l.Leads() {
		delete(l.crews, own.Prefix)
		return
	}
	others := slices.DeleteFunc(l.candidates(), func(node chain.Node) bool {
		unfit := l.gone(node.Key) || l.record(node.Key).fullness != peer.TakesParcels
		return node.Key == l.env.Self.Key || unfit || l.Trip(node.Key) == 0
	})
	// The nearest are as central as the leader, and cost a parcel the least time.
	slices.SortStableFunc(others, func(a, b chain.Node) int {
		return cmp.Compare(l.Trip(a.Key)/near, l.Trip(b.Key)/near)
	})
	members := []quorum.PublicKey{l.env.Self.Key}
	for _, node := range others[:min(count-1, len(others))] {
		members = append(members, node.Key)
	}
	slices.SortFunc(members, func(a, b quorum.PublicKey) int { return own.Roster.Seat(a) - own.Roster.Seat(b) })
	l.crews[own.Prefix] = crew{members, l.env.Now}
}

// crewOf returns the crew of the node's own section or of a neighbour, or nil.
func (l *Leaders) crewOf(s *atlas.Section) []quorum.PublicKey {
	if c, ok := l.crews[s.Prefix]; ok && l.env.Now.Sub(c.named) < crewFor {
		return c.members
	}
	return nil
}

// Helper returns the member of a section's crew that takes a lane, unless there is none or that one has gone.
// A lane belongs to a seat if that is in the crew, so a large crew that loses a member moves few lanes.
func (l *Leaders) Helper(s *atlas.Section, lane int) (chain.Node, bool) {
	crew := l.crewOf(s)
	if len(crew) == 0 {
		return chain.Node{}, false
	}
	key := s.Roster[lane%len(s.Roster)]
	if !slices.Contains(crew, key) {
		key = crew[lane%len(crew)]
	}
	node, ok := s.Find(key)
	return node, ok && !l.gone(key)
}

// gone reports whether a helper is suspected, and not just late.
func (l *Leaders) gone(node quorum.PublicKey) bool {
	if !l.Suspected(node) {
		return false
	}
	h := l.record(node)
	return h.lost || h.forges(l.env.Now) || l.env.Now.Sub(h.asked) >= helperTimeouts*l.env.Timeout()
}

// NeighboursHelper is Helper for the last relay, which keeps asking the neighbour's leader for its crew. A helper is
// given parcels only once it has confirmed, and until then its leader passes them on.
func (l *Leaders) NeighboursHelper(s *atlas.Section, lane int) (chain.Node, bool) {
	helper, there := l.Helper(s, lane)
	if helper.Key == (quorum.PublicKey{}) {
		return helper, false
	}
	for _, hop := range l.Hops(s) {
		l.probe(s, hop)
	}
	if !l.works(helper.Key) {
		l.probe(s, helper)
	}
	return helper, there && !l.record(helper.Key).confirmed.IsZero()
}

// RecordedSince reports whether the leader has proposed another section's mail since some time.
func (l *Leaders) RecordedSince(since time.Time) bool {
	return l.record(l.Leader().Key).recorded.After(since)
}
