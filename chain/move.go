package chain

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Move is a node's signed word that it no longer listens where a census lists it.
// It counts only against that very listing, so it lapses once a handover has listed the node anew.
type Move struct {
	Listed        Node
	Endpoint, API string
	Number        uint64 // higher in each later move
	Signature     quorum.Signature
}

func (m *Move) codeSigned(c *wire.Coder) {
	m.Listed.Code(c)
	c.String(&m.Endpoint, MaxEndpoint)
	c.String(&m.API, MaxEndpoint)
	c.Uint(&m.Number)
}

// Code implements the canonical encoding.
func (m *Move) Code(c *wire.Coder) {
	m.codeSigned(c)
	m.Signature.Code(c)
}

// Digest returns what the node signs.
func (m *Move) Digest(n *Network) quorum.Hash { return n.Digest("move", wire.Func(m.codeSigned)) }

// Signed reports whether the listed node has signed m.
func (m *Move) Signed(n *Network) bool { return n.Signed(m.Listed.Key, m.Digest(n), m.Signature) }

// Contact returns where the node has moved to.
func (m *Move) Contact() Contact { return Contact{m.Listed.Key, m.Endpoint, m.API} }

// Replaces reports whether m wins over another move of its node's. A node that has
// lost its disk may use a number twice, and then the signatures decide, so that all choose alike.
func (m *Move) Replaces(other *Move) bool {
	return cmp.Or(cmp.Compare(m.Number, other.Number), bytes.Compare(m.Signature[:], other.Signature[:])) > 0
}

// Moves holds at most one move for each listing.
type Moves []Move

// MaxMoves bounds those that come with a census, which are the members' only.
const MaxMoves = quorum.MaxSeats

// Code implements the canonical encoding.
func (s *Moves) Code(c *wire.Coder) { wire.List(c, (*[]Move)(s), MaxMoves) }

// Of returns the move from a listing, or nil.
func (s Moves) Of(listed Node) *Move {
	for i := range s {
		if s[i].Listed.Is(listed) {
			return &s[i]
		}
	}
	return nil
}

// Merge returns the winning move of each of some nodes, among s and some unchecked ones.
func (s Moves) Merge(n *Network, nodes []Node, unchecked Moves) (merged Moves) {
	for _, node := range nodes {
		best := s.Of(node)
		for i := range unchecked {
			if m := &unchecked[i]; m.Listed.Is(node) && (best == nil || m.Replaces(best)) && m.Signed(n) {
				best = m
			}
		}
		if best != nil {
			merged = append(merged, *best)
		}
	}
	return merged
}

// Apply returns some nodes, each where it has moved to.
func (s Moves) Apply(nodes []Node) []Node {
	if len(s) == 0 {
		return nodes
	}
	nodes = slices.Clone(nodes)
	for i := range nodes {
		if m := s.Of(nodes[i]); m != nil {
			nodes[i].Contact = m.Contact()
		}
	}
	return nodes
}
