// Package merkle keeps sets of records as Merkle trees whose nodes are stored by their hashes.
//
// A tree is named by its root hash and never changes, so a node can keep many
// versions of its state at the price of their differences, and can fetch a
// version from peers that it does not trust. Each set has exactly one tree: a
// set of up to leafRecords is a leaf, and a larger one is a branch that divides
// it by the first hexadecimal digit in which its keys differ. The zero hash
// names the empty set.
//
// A tree from a peer may be incomplete or malformed. Every operation checks the
// nodes that it reads, and fails with ErrMissing or ErrMalformed.
package merkle

import (
	"bytes"
	"errors"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// The ways in which a tree can be unusable.
var (
	ErrMissing   = errors.New("a node of the tree is not in the store")
	ErrMalformed = errors.New("the tree is malformed")
)

// Key places a record. Its first byte says what kind of record it is.
type Key [33]byte

// Compare orders keys.
func (k Key) Compare(other Key) int { return bytes.Compare(k[:], other[:]) }

// Range is the keys from First to Last, both included.
type Range struct{ First, Last Key }

// Everything is the range of all keys.
var Everything = position{}.span()

func (r Range) contains(k Key) bool { return r.First.Compare(k) <= 0 && k.Compare(r.Last) <= 0 }

func (r Range) overlaps(other Range) bool {
	return r.First.Compare(other.Last) <= 0 && other.First.Compare(r.Last) <= 0
}

// MaxValue bounds the value of a record. It must cover the largest that can be encoded, which package wiretest checks.
const MaxValue = 4608

// Record is a key and its value. In a list of changes, an empty value deletes the key.
type Record struct {
	Key   Key
	Value []byte
}

// Code implements the canonical encoding.
func (r *Record) Code(c *wire.Coder) {
	c.Fixed(r.Key[:])
	c.Bytes(&r.Value, MaxValue)
}

func ascending(records []Record) bool {
	for i := 1; i < len(records); i++ {
		if records[i-1].Key.Compare(records[i].Key) >= 0 {
			return false
		}
	}
	return true
}

func find(records []Record, key Key) (int, bool) {
	return slices.BinarySearchFunc(records, key, func(r Record, key Key) int { return r.Key.Compare(key) })
}

// Store holds the nodes of any number of trees.
type Store struct{ disk kv.Store }

// Open returns the trees on a disk.
func Open(disk kv.Store) Store { return Store{disk} }

func nodeKey(hash quorum.Hash) []byte { return kv.Key(kv.Nodes, hash[:]) }

// Node returns an encoded node, for a peer that is fetching a tree.
func (s Store) Node(hash quorum.Hash) (Node, bool) { return s.disk.Get(nodeKey(hash)) }

// Add stores a node from a peer.
func (s Store) Add(encoded Node) { s.disk.Put(nodeKey(encoded.Hash()), encoded) }

// Count returns the number of records in a tree, or zero if its root is unusable.
func (s Store) Count(root quorum.Hash) int {
	n, err := s.load(root)
	if err != nil {
		return 0
	}
	return n.count()
}

// Get returns the value of a key in a tree, which is empty if the tree lacks the key.
func (s Store) Get(root quorum.Hash, key Key) ([]byte, error) {
	for hash := root; hash != (quorum.Hash{}); {
		n, err := s.load(hash)
		if err != nil {
			return nil, err
		}
		if i, ok := find(n.records, key); ok {
			return n.records[i].Value, nil
		}
		hash = n.toward(key)
	}
	return nil, nil
}

// Find returns the records that a tree has for some keys, which must be in order. It reads each node once.
func (s Store) Find(root quorum.Hash, keys []Key) (found []Record, err error) {
	if root == (quorum.Hash{}) {
		return nil, nil
	}
	n, err := s.load(root)
	for start, end := 0, 0; start < len(keys) && err == nil; start = end {
		child := n.toward(keys[start])
		for ; end < len(keys) && n.toward(keys[end]) == child; end++ {
			if i, ok := find(n.records, keys[end]); ok {
				found = append(found, n.records[i])
			}
		}
		var below []Record
		below, err = s.Find(child, keys[start:end])
		found = append(found, below...)
	}
	return found, err
}

// Update returns the tree that results from some changes, which must be in order.
func (s Store) Update(root quorum.Hash, changes []Record) (quorum.Hash, error) {
	if !ascending(changes) {
		return quorum.Hash{}, ErrMalformed
	}
	if slices.ContainsFunc(changes, func(r Record) bool { return len(r.Value) > MaxValue }) {
		panic("merkle: a value is too large to be read back")
	}
	tree, err := s.update(rooted(root), changes, position{})
	return s.save(tree).hash, err
}

func (s Store) update(tree subtree, changes []Record, at position) (subtree, error) {
	if len(changes) == 0 {
		return tree, nil
	}
	if tree.count+len(changes) <= leafRecords {
		records, err := s.records(tree, at)
		return listed(apply(records, changes)), err
	}
	parts, err := s.split(tree, at)
	if err != nil {
		return subtree{}, err
	}
	for digit, some := range at.divide(changes) {
		if parts[digit], err = s.update(parts[digit], some, at.child(digit)); err != nil {
			return subtree{}, err
		}
	}
	return s.join(&parts, at)
}

func apply(records, changes []Record) []Record {
	records = slices.Clone(records)
	for _, change := range changes {
		i, present := find(records, change.Key)
		if present {
			records = slices.Delete(records, i, i+1)
		}
		if len(change.Value) > 0 {
			records = slices.Insert(records, i, change)
		}
	}
	return records
}

// Graft returns the tree that has the records of donor within a range, and those of root outside it.
func (s Store) Graft(root, donor quorum.Hash, within Range) (quorum.Hash, error) {
	tree, err := s.graft(rooted(root), rooted(donor), within, position{})
	return s.save(tree).hash, err
}

func (s Store) graft(tree, donor subtree, within Range, at position) (subtree, error) {
	span := at.span()
	switch {
	case !within.overlaps(span), tree.count+donor.count == 0:
		return tree, nil
	case within.contains(span.First) && within.contains(span.Last):
		return donor, nil
	}
	parts, err := s.split(tree, at)
	if err != nil {
		return subtree{}, err
	}
	gifts, err := s.split(donor, at)
	for digit := 0; digit < radix && err == nil; digit++ {
		parts[digit], err = s.graft(parts[digit], gifts[digit], within, at.child(digit))
	}
	if err != nil {
		return subtree{}, err
	}
	return s.join(&parts, at)
}

// Sweep deletes the nodes that belong to none of some trees. It looks at a
// limited number, from a cursor on, and returns the next cursor or nil at the end.
func (s Store) Sweep(keep []quorum.Hash, cursor []byte, limit int) (next []byte) {
	var hashes []quorum.Hash
	var keys []Key
	s.disk.Scan(kv.Key(kv.Nodes, cursor), kv.Beyond(kv.Key(kv.Nodes)), func(name, value []byte) bool {
		if len(hashes) == limit {
			next = bytes.Clone(name[1:])
			return false
		}
		var n node
		_ = wire.Decode(value, &n) // a malformed one is in no usable tree, and any key will do to find that out
		hashes, keys = append(hashes, quorum.Hash(name[1:])), append(keys, n.first())
		return true
	})
	loaded := map[quorum.Hash]*node{}
	for i, hash := range hashes {
		if !slices.ContainsFunc(keep, func(root quorum.Hash) bool { return s.passes(root, keys[i], hash, loaded) }) {
			s.disk.Delete(nodeKey(hash))
		}
	}
	return next
}

// passes reports whether a node lies on the way from a root to a key. Ways have their upper nodes in common, so it reads each once.
func (s Store) passes(root quorum.Hash, key Key, wanted quorum.Hash, loaded map[quorum.Hash]*node) bool {
	for hash := root; hash != wanted; {
		n, known := loaded[hash]
		if !known {
			n, _ = s.load(hash)
			loaded[hash] = n
		}
		if n == nil {
			return false
		}
		hash = n.toward(key)
		if n.children[key.digit(n.at.depth)].count <= leafRecords {
			return hash == wanted // a leaf ends the way, and need not be read
		}
	}
	return true
}
