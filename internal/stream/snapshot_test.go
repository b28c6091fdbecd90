package stream

import (
	"slices"
	"testing"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

func TestOnlyAnExactCoverTiles(t *testing.T) {
	var root address.Prefix
	left, right := root.Child(0), root.Child(1)
	tiles := func(p address.Prefix, prefixes ...address.Prefix) bool {
		var subtrees []Subtree
		for _, prefix := range prefixes {
			subtrees = append(subtrees, Subtree{Prefix: prefix})
		}
		return Tiles(p, subtrees)
	}
	if !tiles(root, root) || !tiles(root, left.Child(0), left.Child(1), right) {
		t.Error("a cover is refused")
	}
	for _, bad := range [][]address.Prefix{nil, {left}, {right}, {right, left}, {left, left}, {left.Child(0), right}, {left, right, right}, {root, left}} {
		if tiles(root, bad...) {
			t.Errorf("%v tile the root", bad)
		}
	}
	if tiles(left, root) || tiles(left, right) {
		t.Error("what lies outside tiles a prefix")
	}
}

// Only the first claim for a box is pursued, so a second could hide behind it.
func TestALeafListsEachBoxOnce(t *testing.T) {
	var box Summary
	once := Leaf{box}
	twice := slices.Repeat(once, 2)
	twice[1].Head.Number++
	named := func(leaf Leaf) Subtree {
		return Subtree{Hash: quorum.Hash(wire.Sum([]byte{0}, wire.Func(func(c *wire.Coder) {
			for i := range leaf {
				leaf[i].Code(c)
			}
		})))}
	}
	if !once.Is(named(once)) || once.Is(named(twice)) || twice.Is(named(twice)) {
		t.Errorf("once %v, twice %v", once.Is(named(once)), twice.Is(named(twice)))
	}
}
