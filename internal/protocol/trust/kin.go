package trust

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/quorum"
)

// Kin reports whether a node may see what this one holds under a prefix: it belongs
// to this section, to the other side of its parent, or to a section that has taken that part over.
func (t *Trust) Kin(node quorum.PublicKey, scope address.Prefix) bool {
	own := t.atlas.Own()
	if _, ok := own.Find(node); ok || own.Roster.Has(node) {
		return true
	}
	return slices.ContainsFunc(t.atlas.Neighbours(), func(s atlas.Section) bool {
		_, ok := s.Find(node)
		return (own.Prefix.Sibling().Covers(s.Prefix) || s.Prefix.Covers(scope)) && (ok || s.Roster.Has(node))
	})
}

// Related reports whether a node is listed by this node's section or by a neighbour.
func (t *Trust) Related(node quorum.PublicKey) bool {
	lists := func(s atlas.Section) bool {
		_, listed := s.Find(node)
		return listed || s.Roster.Has(node)
	}
	return lists(*t.atlas.Own()) || slices.ContainsFunc(t.atlas.Neighbours(), lists)
}
