package chain

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
)

// head is an entry of the table.
type head struct {
	Trusted
	superseded time.Time // zero unless a newer key has taken part of its prefix
	shared     bool      // as in table
}

// table is a binary trie of heads that covers the address space. An address
// belongs to the deepest head above it.
//
// Heads nest when a key is trusted without its chain, and the rest of an old
// key's prefix has no newer holder yet. The deeper head is then the newer one.
// Every head holds at least one address.
type table struct {
	head  *head
	below [2]*table
	split bool // the heads below leave no address to this node or those above
	// shared marks a node that other verifiers have too, so that it must be copied to be changed.
	shared bool
}

func (t *table) covered() bool { return t != nil && (t.head != nil || t.split) }

// set puts h at a prefix, or clears the prefix if h is nil. It returns the
// trie, which is nil if nothing is left in it.
func (t *table) set(p address.Prefix, depth int, h *head) *table {
	if t == nil {
		t = new(table)
	} else if t.shared {
		t = &table{head: t.head, below: t.below, split: t.split}
	}
	if depth == p.Len() {
		t.head = h
	} else {
		bit := p.Bit(depth)
		t.below[bit] = t.below[bit].set(p, depth+1, h)
		t.split = t.below[0].covered() && t.below[1].covered()
	}
	if *t == (table{}) {
		return nil
	}
	return t
}

// share marks a whole trie as shared, with its heads.
func (t *table) share() {
	if t == nil {
		return
	}
	if t.shared = true; t.head != nil {
		t.head.shared = true
	}
	t.below[0].share()
	t.below[1].share()
}

// node returns the trie under a prefix, or nil.
func (t *table) node(p address.Prefix) *table {
	for depth := 0; t != nil && depth < p.Len(); depth++ {
		t = t.below[p.Bit(depth)]
	}
	return t
}

// find returns the head with exactly this reference, or nil.
func (t *table) find(ref Ref) *head {
	if at := t.node(ref.Prefix); at != nil && at.head != nil && at.head.Ref == ref {
		return at.head
	}
	return nil
}

// first returns the first head, in tree order, that overlaps a prefix and passes a test, or nil.
func (t *table) first(p address.Prefix, depth int, test func(*head) bool) *head {
	switch {
	case t == nil:
		return nil
	case t.head != nil && test(t.head):
		return t.head
	case depth < p.Len():
		return t.below[p.Bit(depth)].first(p, depth+1, test)
	}
	return cmp.Or(t.below[0].first(p, depth+1, test), t.below[1].first(p, depth+1, test))
}

// holder returns the head that holds a, and the widest prefix around a of which it holds all.
func (t *table) holder(a address.Address) (h *head, region address.Prefix) {
	path, depth := a.Prefix(address.MaxLen), 0
	for ; t != nil; t, depth = t.below[path.Bit(depth)], depth+1 {
		if t.head != nil {
			h = t.head
		}
		if t.below == [2]*table{} {
			break
		}
	}
	return h, path.Shorten(depth)
}

// holders returns, in tree order, the heads that hold a region that matches.
// If a prefix matches, its parent must match too.
func (t *table) holders(match func(address.Prefix) bool) []*head {
	var heads []*head
	var walk func(t *table, at address.Prefix, above *head)
	walk = func(t *table, at address.Prefix, above *head) {
		if !match(at) {
			return
		}
		if t != nil && t.head != nil {
			above = t.head
		}
		if t == nil || t.below == [2]*table{} {
			heads = append(heads, above)
			return
		}
		walk(t.below[0], at.Child(0), above)
		walk(t.below[1], at.Child(1), above)
	}
	walk(t, address.Prefix{}, nil)
	return inTreeOrder(heads)
}

func inTreeOrder(heads []*head) []*head {
	slices.SortFunc(heads, func(a, b *head) int { return a.Prefix.Compare(b.Prefix) })
	return slices.Compact(heads)
}

func keysOf(heads []*head) []Trusted {
	keys := make([]Trusted, len(heads))
	for i, h := range heads {
		keys[i] = h.Trusted
	}
	return keys
}
