package trust

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
)

// sources chooses whom a fetch asks.
type sources struct {
	view
	seeds []chain.Contact
}

// pick returns the node to ask in a fetch's next attempt, or nil if the question is to be routed.
func (s *sources) pick(f *fetch) *chain.Contact {
	// Hints are tried again now and then, since all the nodes that are known here may have gone.
	if f.attempt%3 == 0 && f.asking.hint != Nobody && f.asking.hint != s.env.Self.Key {
		return &chain.Contact{Key: f.asking.hint}
	}
	own, target := s.atlas.Own(), s.atlas.Head(f.asking.place)
	var nodes []chain.Node
	switch choice := s.env.Rand.IntN(3); {
	case f.attempt%2 == 0 && s.atlas.CensusOf(target.Key) == nil && len(s.makers(target)) > 0:
		nodes = s.makers(target)
	case !s.atlas.Settled() || target.Ref == own.Ref:
		// Adrift, a neighbour's vouch may be the only help, since this node may itself be the anchor.
		if f.attempt == 0 || (choice > 0 && (f.attempt%2 == 0 || !s.adrift(f, target))) {
			nodes = own.Members
		}
	case f.attempt%2 == 1 && s.follows(target.Prefix) && len(s.vouchers(f.asking.place)) > 0:
		nodes = s.vouchers(f.asking.place)
	case !s.follows(target.Prefix) || (f.attempt > 0 && choice == 0):
		return nil
	case choice == 1 && s.atlas.Live(target.Key):
		nodes = s.atlas.Section(target).Members
	}
	if len(nodes) == 0 && s.atlas.Settled() && target.Ref != own.Ref {
		nodes = own.Members
	}
	if !s.atlas.Settled() {
		nodes = dialable(nodes)
	}
	seeds := slices.DeleteFunc(slices.Concat(s.seeds, s.env.Net.Latest().Contacts()), func(c chain.Contact) bool { return c.Key == s.env.Self.Key })
	if !s.atlas.Settled() && f.attempt%pollAttempts == pollAttempts-1 && len(seeds) > 0 {
		nodes = nil // all that a newcomer has heard of since may have gone
	} else if len(nodes) == 0 && f.attempt%2 == 1 {
		for _, neighbour := range s.atlas.Neighbours() {
			nodes = append(nodes, dialable(neighbour.Members)...) // the seeds may all have gone
		}
	}
	if contact, ok := s.env.Pick(nodes); ok {
		return &contact
	}
	if len(seeds) == 0 {
		return nil
	}
	return &seeds[s.env.Rand.IntN(len(seeds))]
}

// vouchers returns the neighbours who could vouch for a key that a place's links lead to, but do not prove.
// A neighbour that merged while this node was away has such a key, and no relay on the way to add a vouch.
func (s *sources) vouchers(place address.Address) (nodes []chain.Node) {
	key, unproved := s.atlas.Pending(place)
	for _, neighbour := range s.atlas.Neighbours() {
		if unproved && neighbour.Prefix.Neighbours(key.Prefix) && s.atlas.Live(neighbour.Key) {
			nodes = append(nodes, neighbour.Members...)
		}
	}
	return nodes
}

// dialable leaves out the members that are known only from a roster, which has no addresses.
func dialable(nodes []chain.Node) []chain.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node chain.Node) bool { return node.Endpoint == "" })
}

// adrift reports whether only the anchors can help: trust has lapsed on both sides
// of a border, or in the node's own section, or in a sibling that it has merged with.
func (s *sources) adrift(f *fetch, target chain.Trusted) bool {
	if target.Ref != s.atlas.Own().Ref {
		return !s.atlas.Live(target.Key) && f.attempt > 2
	}
	_, unproved := s.atlas.Pending(f.asking.place)
	return !s.atlas.Live(target.Key) || (unproved && f.attempt > 0)
}
