package handoff

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// Successors counts the members that have activated under the successors of the keys that this node holds.
// The node keeps a key's sealed state until a quorum of each successor has.
type Successors struct {
	env   *env.Env
	atlas *atlas.Atlas

	serving map[quorum.Hash]quorum.Seats // by the successor's ID
}

// NewSuccessors returns a count of nobody.
func NewSuccessors(p term.Parts) *Successors {
	return &Successors{env: p.Env, atlas: p.Atlas, serving: map[quorum.Hash]quorum.Seats{}}
}

// NoteServing takes a node's word that it has activated under a key. It reports whether the word counts:
// the key must be a section's latest, and the node its member.
func (s *Successors) NoteServing(from quorum.PublicKey, under chain.Ref) bool {
	key := s.atlas.Head(under.Prefix.First())
	seat := key.Roster.Seat(from)
	if seat < 0 || key.Ref != under {
		return false
	}
	s.serving[under.ID] = s.serving[under.ID].With(seat)
	return true
}

// TookOver reports whether a quorum of each successor of a key has activated.
// A successor that has a successor of its own has shown as much.
func (s *Successors) TookOver(key chain.Ref) bool {
	link, linked := s.atlas.Successor(key.ID)
	for _, head := range s.atlas.Heads(key.Prefix) {
		child := linked && slices.Contains(head.Origins, link.Digest(s.env.Net))
		if head.Ref == key || (child && s.serving[head.Ref.ID].Len() < head.Roster.Quorum()) {
			return false
		}
	}
	return true
}

// prune drops the counts for keys that are no longer their sections' latest.
func (s *Successors) prune() {
	for id := range s.serving {
		if key, ok := s.atlas.Lookup(id); !ok || s.atlas.Head(key.Prefix.First()).Ref != key.Ref {
			delete(s.serving, id)
		}
	}
}
