package chain

import (
	"math/bits"
	"slices"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// A key's Origins fix its ancestry as a hash chain, which takes as long to follow as the links do. Its Past fixes
// the same ancestry as Merkle trees. The leaf at generation g is the digest of the link from the ancestor of
// generation g. A tree of height h starts at a multiple of 2^h, so all who have seen the same links make the same
// trees, wherever they began. A Past is derived and never stated, so no key or link carries one.

const (
	// maxLine is the most trees that a line of 2^64 generations can take.
	maxLine = 128
	// maxJoined bounds the trees that are kept of the sections that have merged in, to those of the last few merges.
	maxJoined = 48
)

// Past is what one party has seen of a key's ancestry. The zero value is that of a key that came without its links.
// A Past is immutable.
type Past struct {
	line   []linkTree // over consecutive generations, up to the key's own
	joined []linkTree // over the other sides of merges, in the order of the merges
}

// linkTree is the root of a Merkle tree over 2^height consecutive links.
type linkTree struct {
	start  uint64 // the generation of the first link's parent
	height int
	hash   quorum.Hash
	last   quorum.Hash // the ID of the last link's parent
}

// Code implements the canonical encoding.
func (p *Past) Code(c *wire.Coder) {
	wire.List(c, &p.line, maxLine)
	wire.List(c, &p.joined, maxJoined)
}

// Code implements the canonical encoding.
func (t *linkTree) Code(c *wire.Coder) {
	c.Uint(&t.start)
	wire.Small(c, &t.height, 63)
	t.hash.Code(c)
	t.last.Code(c)
}

func (t *linkTree) holds(generation uint64) bool { return generation>>t.height == t.start>>t.height }

// After returns the Past of the key that a link makes, given the link's digest and its parent, whose Past p is.
func (p *Past) After(n *Network, parent Ref, link quorum.Hash) *Past {
	line, top := p.line, linkTree{start: parent.Generation, hash: link, last: parent.ID}
	for len(line) > 0 && top.height < bits.TrailingZeros64(^parent.Generation) {
		left := line[len(line)-1]
		if left.height != top.height {
			break // The party began within the tree that would be made.
		}
		top.start, top.height, top.hash = left.start, top.height+1, joinHashes(n, left.hash, top.hash)
		line = line[:len(line)-1]
	}
	return &Past{line: append(slices.Clip(line), top), joined: p.joined}
}

func (p *Past) trees() []linkTree { return slices.Concat(p.joined, p.line) }

// Roots returns the roots of p's trees.
func (p *Past) Roots() (roots []quorum.Hash) {
	for _, tree := range p.trees() {
		roots = append(roots, tree.hash)
	}
	return roots
}

// ancestor is a key's parent with its Past.
type ancestor struct {
	Ref
	past *Past
}

// pastOf returns a key's Past, given those of all its parents in any order. After a merge the line goes on from
// the parent of the higher generation, or else from the side that ends in 0.
func (n *Network) pastOf(key *Key, parents []ancestor) *Past {
	if len(parents) == 1 {
		return parents[0].past.After(n, parents[0].Ref, key.Origins[0])
	}
	after := func(a ancestor) *Past { return a.past.After(n, a.Ref, key.Origins[Side(a.Prefix)]) }
	main, other := parents[0], parents[1]
	if other.Generation > main.Generation || other.Generation == main.Generation && Side(other.Prefix) == 0 {
		main, other = other, main
	}
	past := after(main)
	held := past.trees()
	news := slices.DeleteFunc(after(other).trees(), func(tree linkTree) bool { return slices.Contains(held, tree) })
	joined := slices.Concat(past.joined, news)
	return &Past{line: past.line, joined: joined[max(0, len(joined)-maxJoined):]}
}

// reaches reports whether a path leads from a link's digest through one of some roots.
func (p Path) reaches(n *Network, link quorum.Hash, roots []quorum.Hash) bool {
	for _, other := range p {
		if slices.Contains(roots, link) {
			return true
		}
		link = joinHashes(n, link, other)
	}
	return slices.Contains(roots, link)
}
