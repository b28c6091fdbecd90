package genesis

import (
	"slices"
	"sync"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/quorum"
)

// A root cannot name keys that name it. So the table in each section's newest key has every
// section's last key but one, as a section's would that had certified them all a link ago.
// It is the same tree for all but the stale sections, whose distant entries are from before the history.

// conclude gives each section its newest key, once the ones before are known.
func (g *Genesis) conclude(last []draft) {
	for i, s := range g.Sections {
		s.previous = chain.Trusted{Key: last[i].parent, Ref: last[i].parent.Ref(g.Network)}
		s.former = chain.Trusted{Key: s.branch.key, Ref: s.branch.key.Ref(g.Network)}
		s.stale = g.staleAsAWhole(s)
	}
	fresh := g.tableRoot(g.Sections[0], false)
	Each(len(g.Sections), func(i int) {
		s := g.Sections[i]
		if s.root = fresh; s.stale {
			s.root = g.tableRoot(s, true)
		}
		last[i].statement.Roots[0] = s.root
		keys, _ := last[i].statement.Apply(g.Network, last[i].parent) // only the root has changed
		s.Key, s.lastLink = keys[0], sync.OnceValue(func() chain.Link { return g.sign(last[i : i+1])[0].Link })
	})
}

// staleAsAWhole reports whether a section is marked so, or has no member from which the others could catch up.
func (g *Genesis) staleAsAWhole(s *Section) bool {
	members := s.Nodes[:len(s.Census.Members)]
	fresh := func(i int) bool { return !g.config.Nodes[i].Stale }
	return g.config.Links > 0 && (g.config.Nodes[members[0]].StaleSection || !slices.ContainsFunc(members, fresh))
}

// table returns the keys in the table of a section, or in that which it had before the history.
func (g *Genesis) table(own *Section, stale bool) []chain.Trusted {
	keys := make([]chain.Trusted, len(g.Sections))
	for i, s := range g.Sections {
		if keys[i] = s.previous; stale && !follows(own, s) {
			keys[i] = s.former
		}
	}
	return keys
}

func (g *Genesis) tableRoot(own *Section, stale bool) quorum.Hash {
	tree, _ := table.Build(merkle.Open(kv.NewMemory()), g.table(own, stale)) // nothing is missing from a new tree
	return tree.Root
}
