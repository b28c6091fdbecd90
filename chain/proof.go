package chain

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// PageLinks bounds the links in one proof, to about 150 KB.
	PageLinks = 128
	// MaxMarks bounds each list in a Known.
	MaxMarks = 1024
)

// Proof is what a verifier needs to come to trust a key, or a page of it.
type Proof struct {
	// Links has parents before children. One whose Parent is zero follows
	// from the last key that the link before it makes.
	Links []Link
	// Trail starts with the vouch for the key in question. Each further vouch
	// is for the signer of the one before, in the order that relays add them.
	Trail      []Vouch
	Checkpoint *Checkpoint
	// Widen is set when the chain runs through a merge with sections about
	// which the receiver said nothing. It should ask again with this scope.
	Widen *address.Prefix
	// Bases are keys from which the links start, for a receiver that would otherwise have far to walk.
	Bases []Base
}

// Code implements the canonical encoding.
func (p *Proof) Code(c *wire.Coder) {
	codeLinks(c, &p.Links)
	wire.List(c, &p.Trail, MaxDepth)
	wire.Optional(c, &p.Checkpoint)
	wire.Optional(c, &p.Widen)
	wire.List(c, &p.Bases, MaxBases)
}

// Empty reports whether p says nothing.
func (p *Proof) Empty() bool {
	return len(p.Links)+len(p.Trail)+len(p.Bases) == 0 && p.Checkpoint == nil && p.Widen == nil
}

// Vouch is a section's certificate that a neighbour's key is genuine. It
// carries the signing key whole, so that a trail needs no chains of its own.
type Vouch struct {
	By          Key
	For         Ref
	Certificate quorum.Certificate
}

// Code implements the canonical encoding. It leaves out what a key does not have.
func (v *Vouch) Code(c *wire.Coder) {
	by := &v.By
	by.Prefix.Code(c)
	c.Uint(&by.Generation)
	if by.Roster.Code(c); len(by.Roster) > 0 {
		c.Time(&by.Birth)
		by.codeRest(c)
	}
	v.For.Code(c)
	v.Certificate.Code(c)
}

// VouchDigest returns what the members of key by sign to vouch for a neighbour.
func VouchDigest(n *Network, by quorum.Hash, neighbour Ref) quorum.Hash {
	return n.Digest("vouch", &by, &neighbour)
}

// Checkpoint is the anchors' certificate that a key is genuine. It counts as
// a whole trail.
type Checkpoint struct {
	For Ref
	// Under is the ID of the revision whose anchors the seats stand for. It is not
	// signed, so an anchor need not have heard of the revision that names it.
	Under       quorum.Hash
	Certificate quorum.Certificate
}

// Code implements the canonical encoding.
func (p *Checkpoint) Code(c *wire.Coder) {
	p.For.Code(c)
	p.Under.Code(c)
	p.Certificate.Code(c)
}

// CheckpointDigest returns what anchors sign.
func CheckpointDigest(n *Network, key Ref) quorum.Hash { return n.Digest("checkpoint", &key) }

// Known is what a verifier tells a prover, so as to be sent only what it lacks.
type Known struct {
	Scope address.Prefix
	Heads []Ref // its newest trusted keys that overlap Scope
	// Tips are the ends of the branches that it holds unproved. A prover
	// ignores those that are not on its own branch, so a fake cannot hide the real one.
	Tips []Ref
}

// Code implements the canonical encoding.
func (k *Known) Code(c *wire.Coder) {
	k.Scope.Code(c)
	wire.List(c, &k.Heads, MaxMarks)
	wire.List(c, &k.Tips, MaxMarks)
}

// Fork is evidence that a key certified two successors.
type Fork struct {
	Key   Key
	Links [2]Link
}

// Code implements the canonical encoding.
func (f *Fork) Code(c *wire.Coder) {
	f.Key.Code(c)
	f.Links[0].Code(c)
	f.Links[1].Code(c)
}

// Step is a link with the key that signed it, for reading a chain backwards.
type Step struct {
	Parent Key
	Link   Link
}

// Code implements the canonical encoding.
func (s *Step) Code(c *wire.Coder) {
	s.Parent.Code(c)
	s.Link.Code(c)
}

// Make reports whether some steps make a key. Anyone can make up a key that names real links as its origins.
func Make(n *Network, steps []Step, key Ref) bool {
	switch len(steps) {
	case 1:
		children, _ := steps[0].Link.Apply(n, &steps[0].Parent)
		return slices.ContainsFunc(children, func(child *Key) bool { return child.Ref(n) == key })
	case 2:
		a, b := &steps[0], &steps[1]
		merged, err := Merged(n, [2]*Key{&a.Parent, &b.Parent}, [2]*Statement{&a.Link.Statement, &b.Link.Statement})
		return err == nil && merged.Ref(n) == key
	}
	return false
}
