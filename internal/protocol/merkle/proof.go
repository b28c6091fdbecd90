package merkle

import (
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Path is the nodes from a tree's root to the leaf that holds a key. It
// convinces anyone who knows the root's hash that the tree has that record.
type Path []Node

// Code implements the canonical encoding.
func (p *Path) Code(c *wire.Coder) { wire.List(c, (*[]Node)(p), digits+1) }

// Prove returns the path to a key. It fails with ErrMissing if the tree lacks the key, or the store lacks a node.
func (s Store) Prove(root quorum.Hash, key Key) (Path, error) {
	var path Path
	for hash := root; ; {
		n, err := s.load(hash)
		if err != nil {
			return nil, err
		}
		path = append(path, wire.Encode(n))
		if _, ok := find(n.records, key); ok {
			return path, nil
		}
		hash = n.toward(key)
	}
}

// Check returns the value that a path shows a key to have in a tree, and reports whether it shows one.
func Check(root quorum.Hash, key Key, path Path) ([]byte, bool) {
	hash := root
	for i, encoded := range path {
		var n node
		if encoded.Hash() != hash || wire.Decode(encoded, &n) != nil {
			return nil, false
		}
		if at, ok := find(n.records, key); ok && i == len(path)-1 {
			return n.records[at].Value, true
		}
		hash = n.toward(key)
	}
	return nil, false
}
