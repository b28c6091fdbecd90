package stream

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Leaves returns the leaves of the tree under a prefix, in order and the empty
// ones included, unless they are more than limit or one is crowded.
func (l *Ledger) Leaves(p address.Prefix, limit int) (leaves []Subtree, ok bool) {
	for todo := []address.Prefix{p}; len(todo) > 0; {
		s := l.subtree(todo[len(todo)-1], true)
		todo = todo[:len(todo)-1]
		if len(leaves) == limit || s.Prefix.Len() == address.MaxLen {
			return nil, false
		}
		if s.leaf {
			leaves = append(leaves, s)
		} else {
			todo = append(todo, s.Prefix.Child(1), s.Prefix.Child(0))
		}
	}
	return leaves, true
}

// Tiles reports whether some subtrees, in order, cover a prefix exactly.
func Tiles(p address.Prefix, subtrees []Subtree) bool {
	todo := []address.Prefix{p}
	for _, s := range subtrees {
		if len(todo) == 0 {
			return false
		}
		next := todo[len(todo)-1]
		for todo = todo[:len(todo)-1]; next.Len() < s.Prefix.Len(); next = next.Child(0) {
			todo = append(todo, next.Child(1))
		}
		if next != s.Prefix {
			return false
		}
	}
	return len(todo) == 0
}

// Boxes returns the summaries under a prefix, in order, unless they are more than limit.
func (l *Ledger) Boxes(p address.Prefix, limit int) (boxes []Summary, ok bool) {
	l.summaries(p, func(data []byte) bool {
		boxes = append(boxes, Summary{})
		decode(data, &boxes[len(boxes)-1])
		return len(boxes) <= limit
	})
	return boxes, len(boxes) <= limit
}

// Leaf is the summaries of a leaf.
type Leaf []Summary

// Code implements the canonical encoding.
func (l *Leaf) Code(c *wire.Coder) { wire.List(c, (*[]Summary)(l), leafBoxes) }

// Is reports whether these are the boxes of a subtree, each once.
func (l Leaf) Is(s Subtree) bool {
	hash := sha256.New()
	hash.Write([]byte{0})
	var last Slot
	for i := range l {
		slot := l[i].Slot()
		if !s.Prefix.Contains(slot) || (i > 0 && bytes.Compare(last[:], slot[:]) >= 0) {
			return false
		}
		last = slot
		hash.Write(wire.Encode(&l[i]))
	}
	return quorum.Hash(hash.Sum(nil)) == s.Hash
}

// Undo holds what some boxes were before they changed.
type Undo map[Slot]Summary

// LeafBefore returns a leaf as it was before those changes, if it still can.
func (l *Ledger) LeafBefore(s Subtree, undo Undo) (leaf Leaf, ok bool) {
	boxes, _ := l.Boxes(s.Prefix, leafBoxes+len(undo))
	was := Undo{}
	for _, box := range boxes {
		slot := box.Slot()
		if old, changed := undo[slot]; changed {
			box = old
		}
		if box.Head.Number > 0 {
			was[slot] = box
		}
	}
	for _, slot := range slices.SortedFunc(maps.Keys(was), func(a, b Slot) int { return bytes.Compare(a[:], b[:]) }) {
		leaf = append(leaf, was[slot])
	}
	return leaf, len(leaf) <= leafBoxes && leaf.Is(s)
}
