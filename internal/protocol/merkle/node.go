package merkle

import (
	"math"
	"slices"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	radix = 16
	// leafRecords is small, because a change to one record writes its whole leaf again.
	leafRecords = 8
	// maxCount keeps sums of counts from overflowing.
	maxCount = min(1<<40, math.MaxInt/32)
	// uncounted stands for the size of a tree of which only the root hash is known.
	uncounted = maxCount + 1
	digits    = 2 * len(Key{})
)

// Node is the encoding of a leaf or a branch.
type Node []byte

// Code implements the canonical encoding.
func (n *Node) Code(c *wire.Coder) {
	const recordOverhead = 64
	c.Bytes((*[]byte)(n), leafRecords*(MaxValue+recordOverhead))
}

// Hash returns the name of the tree that has this node at its top.
func (n Node) Hash() quorum.Hash {
	return wire.Sum([]byte("lanternet/1/tree"), wire.Func(func(c *wire.Coder) { c.Fixed(n) }))
}

// position is the keys that start with the first depth digits of path. Its other digits are zero.
type position struct {
	path  Key
	depth int
}

func (k Key) digit(i int) int { return int(k[i/2]>>(4*(1-i%2))) & 0xf }

func (p position) child(digit int) position {
	p.path[p.depth/2] |= byte(digit) << (4 * (1 - p.depth%2))
	p.depth++
	return p
}

func (p position) span() Range {
	last := p.path
	for i := (p.depth + 1) / 2; i < len(last); i++ {
		last[i] = 0xff
	}
	if p.depth%2 == 1 {
		last[p.depth/2] |= 0xf
	}
	return Range{p.path, last}
}

// divide parts records, which are in order and lie at p, by their next digit.
func (p position) divide(records []Record) (parts [radix][]Record) {
	for start, end := 0, 0; start < len(records); start = end {
		digit := records[start].Key.digit(p.depth)
		for end < len(records) && records[end].Key.digit(p.depth) == digit {
			end++
		}
		parts[digit] = records[start:end:end]
	}
	return parts
}

// ref names a stored subtree, and says how many records it has.
type ref struct {
	hash  quorum.Hash
	count int
}

// node is a leaf if it has records, and otherwise a branch.
type node struct {
	records  []Record
	at       position
	children [radix]ref
}

// Code implements the canonical encoding. It refuses a node that the one tree of a set could not have.
func (n *node) Code(c *wire.Coder) {
	wire.List(c, &n.records, leafRecords)
	if len(n.records) > 0 {
		blank := slices.ContainsFunc(n.records, func(r Record) bool { return len(r.Value) == 0 })
		c.Require(ascending(n.records) && !blank, "a leaf's records are out of order or empty")
		return
	}
	wire.Small(c, &n.at.depth, digits-1)
	c.Fixed(n.at.path[:(n.at.depth+1)/2])
	c.Require(n.at.depth%2 == 0 || n.at.path.digit(n.at.depth) == 0, "a branch's path is longer than its depth")
	occupied := 0
	for i := range n.children {
		child := &n.children[i]
		wire.Small(c, &child.count, maxCount)
		if child.count > 0 {
			child.hash.Code(c)
			c.Require(child.hash != quorum.Hash{}, "a child has records and no hash")
			c.Require(n.at.depth < digits-1 || child.count == 1, "one key has several records")
			occupied++
		}
	}
	c.Require(occupied > 1 && n.count() > leafRecords, "a branch is not needed")
}

func (n *node) count() int {
	count := len(n.records)
	for _, child := range n.children {
		count += child.count
	}
	return count
}

// first returns a key that leads to n.
func (n *node) first() Key {
	if len(n.records) > 0 {
		return n.records[0].Key
	}
	return n.at.path
}

// toward returns the child that would hold a key, or zero. A branch skips the digits that all its keys share.
// A key that differs in those leads to no child, so a lookup reads only nodes that a Walk for the key has fetched.
func (n *node) toward(key Key) quorum.Hash {
	if !n.at.span().contains(key) {
		return quorum.Hash{}
	}
	return n.children[key.digit(n.at.depth)].hash
}

// lies reports whether all of n is at a position.
func (n *node) lies(at position) bool {
	span := at.span()
	if len(n.records) > 0 {
		return span.contains(n.records[0].Key) && span.contains(n.records[len(n.records)-1].Key)
	}
	return n.at.depth >= at.depth && span.contains(n.at.path)
}

// subtree is a set of records: a stored tree or, if it has no hash, a leaf that has not been stored.
type subtree struct {
	ref
	unsaved []Record
}

func rooted(hash quorum.Hash) subtree {
	if hash == (quorum.Hash{}) {
		return subtree{}
	}
	return subtree{ref: ref{hash, uncounted}}
}

func listed(records []Record) subtree { return subtree{ref{count: len(records)}, records} }

func (t subtree) stored() bool { return t.hash != quorum.Hash{} }

func (s Store) load(hash quorum.Hash) (*node, error) {
	encoded, ok := s.Node(hash)
	if !ok {
		return nil, ErrMissing
	}
	n := new(node)
	if wire.Decode(encoded, n) != nil {
		return nil, ErrMalformed
	}
	return n, nil
}

// open returns the top node of a subtree, if it is what its parent says.
func (s Store) open(tree subtree, at position) (*node, error) {
	if !tree.stored() {
		return &node{records: tree.unsaved}, nil
	}
	n, err := s.load(tree.hash)
	if err != nil {
		return nil, err
	}
	if !n.lies(at) || (tree.count != uncounted && tree.count != n.count()) {
		return nil, ErrMalformed
	}
	return n, nil
}

// records returns all of a subtree that is small enough to be a leaf.
func (s Store) records(tree subtree, at position) ([]Record, error) {
	n, err := s.open(tree, at)
	if err != nil {
		return nil, err
	}
	return n.records, nil
}

// split divides the subtree at a position by the next digit, whatever its shape.
func (s Store) split(tree subtree, at position) (parts [radix]subtree, err error) {
	if tree.count == 0 {
		return parts, nil
	}
	n, err := s.open(tree, at)
	if err != nil {
		return parts, err
	}
	tree.count = n.count()
	switch {
	case n.lies(at.child(n.first().digit(at.depth))):
		parts[n.first().digit(at.depth)] = tree
	case len(n.records) > 0:
		for digit, some := range at.divide(n.records) {
			parts[digit] = listed(some)
		}
	default:
		for digit, child := range n.children {
			parts[digit].ref = child
		}
	}
	return parts, nil
}

// join undoes split.
func (s Store) join(parts *[radix]subtree, at position) (subtree, error) {
	total := 0
	for _, part := range parts {
		total += part.count
	}
	if only := slices.IndexFunc(parts[:], func(part subtree) bool { return part.count == total }); only >= 0 {
		return parts[only], nil
	}
	n := &node{at: at}
	for digit, part := range parts {
		if total > leafRecords {
			n.children[digit] = s.save(part)
			continue
		}
		records, err := s.records(part, at.child(digit))
		if err != nil {
			return subtree{}, err
		}
		n.records = append(n.records, records...)
	}
	if total <= leafRecords {
		return listed(n.records), nil
	}
	return subtree{ref: s.put(n)}, nil
}

func (s Store) save(tree subtree) ref {
	if tree.stored() || tree.count == 0 {
		return tree.ref
	}
	return s.put(&node{records: tree.unsaved})
}

func (s Store) put(n *node) ref {
	encoded := Node(wire.Encode(n))
	hash := encoded.Hash()
	s.disk.Put(nodeKey(hash), encoded) // to look whether the disk has it would cost more than the write
	return ref{hash, n.count()}
}
