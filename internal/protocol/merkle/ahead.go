package merkle

import (
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Largest returns up to limit nodes of a tree, those with the most records below them first. So each follows its
// parent. A walk that is given these at its start saves a round trip for each level of the tree's largest part.
func (s Store) Largest(root quorum.Hash, limit int) (nodes []Node) {
	byCount := func(a, b ref) int { return cmp.Compare(a.count, b.count) }
	for todo := []ref{{hash: root}}; len(todo) > 0 && len(nodes) < limit; {
		encoded, ok := s.Node(todo[len(todo)-1].hash)
		if todo = todo[:len(todo)-1]; !ok {
			continue
		}
		nodes = append(nodes, encoded)
		for _, child := range encoded.children() {
			i, _ := slices.BinarySearchFunc(todo, child, byCount)
			todo = slices.Insert(todo, i, child)
		}
	}
	return nodes
}

// AddBelow stores those of some nodes from a peer that belong to a tree, as their parents before them show.
func (s Store) AddBelow(root quorum.Hash, nodes []Node) {
	named := map[quorum.Hash]bool{root: true}
	for _, encoded := range nodes {
		if !named[encoded.Hash()] {
			continue
		}
		s.Add(encoded)
		for _, child := range encoded.children() {
			named[child.hash] = true
		}
	}
}

// children returns a branch's, and none for a leaf or for a node that is malformed.
func (n Node) children() []ref {
	var branch node
	if wire.Decode(n, &branch) != nil {
		return nil
	}
	return slices.DeleteFunc(branch.children[:], func(child ref) bool { return child.count == 0 })
}
