package spec

// This file follows section 5 of docs/protocol.md.

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
)

// Ref names a key.
type Ref struct {
	Prefix     Prefix
	Generation uint64
	ID         Hash
}

// Ref reads the name of a key.
func (d *Decoder) Ref() Ref { return Ref{d.Prefix(), d.uint(Unlimited), d.Hash()} }

// Encode is the inverse of Decoder.Ref.
func (r Ref) Encode() []byte { return cat(r.Prefix.Encode(), Uint(r.Generation), r.ID[:]) }

func (r Ref) String() string { return fmt.Sprintf("%v/%d/%x", r.Prefix, r.Generation, r.ID[:4]) }

// Key is a section's key.
type Key struct {
	Ref
	Birth, Refounded     uint64
	Register             uint64
	Roster, Origins      []Hash
	Census, Root, Pledge Hash
	Absorbs              bool

	network *Network
}

// Key reads a key.
func (d *Decoder) Key() *Key {
	ref := Ref{Prefix: d.Prefix(), Generation: d.uint(Unlimited)}
	return d.restOfKey(Key{Ref: ref, Birth: d.Time(), Roster: Many(d, 32, (*Decoder).Hash)})
}

func (d *Decoder) restOfKey(k Key) *Key {
	k.Census, k.Root, k.Origins = d.Hash(), d.Hash(), Many(d, 2, (*Decoder).Hash)
	has := d.uint(7)
	if has&1 != 0 {
		k.Pledge, k.Absorbs = d.Hash(), d.bool()
	}
	if has&2 != 0 {
		k.Refounded = d.Time()
	}
	if has&4 != 0 {
		k.Register = d.uint(Unlimited)
	}
	return d.network.Named(k)
}

// EncodeKey is the inverse of Decoder.Key.
func EncodeKey(k *Key) []byte {
	rare := []byte{0}
	if k.pledged() {
		rare = cat([]byte{1}, k.Pledge[:], []byte{0})
		if k.Absorbs {
			rare[len(rare)-1] = 1
		}
	}
	if k.Refounded != 0 {
		rare = cat([]byte{rare[0] | 2}, rare[1:], Uint(k.Refounded))
	}
	if k.Register != 0 {
		rare = cat([]byte{rare[0] | 4}, rare[1:], Uint(k.Register))
	}
	return cat(k.Prefix.Encode(), Uint(k.Generation), Uint(k.Birth), hashes(k.Roster),
		k.Census[:], k.Root[:], hashes(k.Origins), rare)
}

// Named returns a key with its ID filled in.
func (n *Network) Named(k Key) *Key {
	k.network, k.ID = n, n.Digest("key", EncodeKey(&k))
	return &k
}

// Later reports whether k was born after o, or with it and in a higher generation.
func (k *Key) Later(o *Key) bool {
	return k.Birth > o.Birth || k.Birth == o.Birth && k.Generation > o.Generation
}

// Succeeds reports whether k has taken some of o's addresses over.
func (k *Key) Succeeds(o *Key) bool {
	return k.Generation > o.Generation && k.Later(o) && k.Prefix.Overlaps(o.Prefix)
}

// Live reports whether a key has been born, and has not expired.
func (k *Key) Live(now uint64) bool {
	return now < k.Birth+k.network.Lifetime && k.Birth <= now+k.network.Skew
}

func (k *Key) pledged() bool { return k.Pledge != Hash{} }

func (k *Key) certifies(c Certificate, digest Hash, sum keySum) bool {
	return c.good(k.Roster, Quorum(len(k.Roster)), digest, sum)
}

// signed reports whether a link has its key's certificate, or the register's entry.
func (k *Key) signed(l Link, statement Hash) bool {
	n := k.network
	if !l.Entered {
		return k.certifies(l.Cert, statement, weighted)
	}
	return k.Register == 1 && n.Register && l.Cert.good(n.Anchors, n.Threshold, n.Digest("register-entry", statement[:]), weighted)
}

// rebound returns k with the register that a link gives its children.
func (k *Key) rebound(l Link) Key {
	child := *k
	if l.rebind != nil {
		child.Register = *l.rebind
	}
	return child
}

// Kind says what a link does.
type Kind uint64

// The kinds of link.
const (
	Renew Kind = iota
	Change
	Split
	Ask
	Accept
	Yield
	Absorb
	Refound
)

func (k Kind) String() string {
	return [...]string{"renew", "change", "split", "ask", "accept", "yield", "absorb", "refound"}[k]
}

// Link is a key's certified statement of its successor.
type Link struct {
	Parent  Hash
	Kind    Kind
	Birth   uint64
	Pledges [2]Hash
	Yielded Hash
	Cert    Certificate
	Entered bool

	rebind *uint64
	roots  [2]Hash
	diffs  []diff
	under  Hash
}

type diff struct {
	kept   uint64
	added  []Hash
	census Hash
}

func (d *Decoder) link() Link {
	l := Link{Parent: d.Hash()}
	kind := d.uint(55)
	if l.Kind, l.Entered = Kind(kind&7), kind&32 != 0; kind&16 != 0 {
		l.rebind = new(d.uint(Unlimited))
	}
	d.need(kind&8 == 0 && (l.Kind != Refound || kind == 7) && (l.Kind != Yield || l.rebind == nil), "kind")
	l.Birth, l.roots[0] = d.Time(), d.Hash()
	if l.Kind == Split {
		l.roots[1] = d.Hash()
	}
	for range [...]int{Change: 1, Split: 2, Ask: 1, Accept: 1, Absorb: 1, Refound: 1}[l.Kind] {
		l.diffs = append(l.diffs, diff{d.uint(1<<32 - 1), Many(d, 32, (*Decoder).Hash), d.Hash()})
	}
	if l.Half() {
		l.Pledges, l.Yielded = [2]Hash{d.Hash(), d.Hash()}, d.Hash()
	}
	if l.Kind == Refound {
		l.under = d.Hash()
	}
	l.Cert = d.certificate()
	return l
}

// Step reads a step, and returns its link, which names the parent.
func (d *Decoder) Step() Link {
	d.Key()
	return d.link()
}

// Half reports whether a link is half of a merge.
func (l Link) Half() bool { return l.Kind == Yield || l.Kind == Absorb }

// Statement returns the digest that a link's certificate signs.
func (n *Network) Statement(l Link) Hash {
	kind := Uint(uint64(l.Kind))
	if l.rebind != nil {
		kind = cat(Uint(uint64(l.Kind)+16), Uint(*l.rebind))
	}
	b := cat(l.Parent[:], kind, Uint(l.Birth), l.roots[0][:])
	if l.Kind == Split {
		b = cat(b, l.roots[1][:])
	}
	for _, f := range l.diffs {
		b = cat(b, Uint(f.kept), hashes(f.added), f.census[:])
	}
	if l.Half() {
		b = cat(b, l.Pledges[0][:], l.Pledges[1][:], l.Yielded[:])
	}
	if l.Kind == Refound {
		b = cat(b, l.under[:])
	}
	return n.Digest("link", b)
}

// Fork is offered as evidence that a key has certified two successors.
type Fork struct {
	Key   *Key
	Links [2]Link
}

// Fork reads the evidence of a fork.
func (d *Decoder) Fork() Fork { return Fork{d.Key(), [2]Link{d.link(), d.link()}} }

// Sound reports whether the evidence holds.
func (f Fork) Sound() bool {
	statement := f.Key.network.Statement
	for _, l := range f.Links {
		if l.Parent != f.Key.ID || !f.Key.signed(l, statement(l)) {
			return false
		}
	}
	return ValidRoster(f.Key.Roster) && statement(f.Links[0]) != statement(f.Links[1])
}

// apply returns the key that a diff makes of k, or nil if the diff is invalid.
func (f diff) apply(k Key) *Key {
	if bits.Len64(f.kept) > len(k.Roster) {
		return nil
	}
	k.Census, k.Roster = f.census, append(seated(k.Roster, f.kept), f.added...)
	if !ValidRoster(k.Roster) || len(k.Roster) > k.network.MaxSeats {
		return nil
	}
	return &k
}

// allows reports whether a key's prefix and pledge let it make a link.
func (k *Key) allows(l Link) bool {
	asking := k.pledged() && !k.Absorbs
	switch l.Kind {
	case Split:
		return !k.pledged() && k.Prefix.Len < 32
	case Ask:
		return !k.pledged() && k.Prefix.Len > 0
	case Accept:
		return k.Prefix.Len > 0 && (!k.pledged() || asking && k.Prefix.Side() == 0)
	case Yield:
		return asking && l.Pledges[k.Prefix.Side()] == k.Pledge && l.Yielded == Hash{}
	case Absorb:
		return k.Absorbs && l.Pledges[k.Prefix.Side()] == k.Pledge && l.Yielded != Hash{}
	}
	return true
}

// children checks a link from k, and returns the keys that the link makes alone.
func (k *Key) children(l Link) (made []*Key, valid bool) {
	digest := k.network.Statement(l)
	if l.Kind == Refound {
		return k.refounded(l, digest)
	}
	if l.Birth < k.Birth || !k.allows(l) || !k.signed(l, digest) {
		return nil, false
	}
	base := k.rebound(l)
	base.Generation, base.Birth, base.Root, base.Origins = k.Generation+1, l.Birth, l.roots[0], []Hash{digest}
	if l.Kind == Renew {
		return []*Key{k.network.Named(base)}, true
	}
	for side, f := range l.diffs {
		child := f.apply(base)
		if child == nil {
			return nil, false
		}
		switch l.Kind {
		case Ask, Accept:
			child.Pledge, child.Absorbs = digest, l.Kind == Accept
		case Split:
			child.Prefix, child.Root = k.Prefix.Child(side), l.roots[side]
		case Absorb:
			continue
		}
		made = append(made, k.network.Named(*child))
	}
	return made, true
}

func (k *Key) refounded(l Link, digest Hash) (made []*Key, valid bool) {
	n, child := k.network, l.diffs[0].apply(*k)
	timely := l.Birth >= k.Birth+n.Lifetime && l.under == n.Revision
	if child == nil || len(l.diffs[0].added) > 0 || !timely {
		return nil, false
	}
	child.Generation, child.Refounded, child.Root, child.Origins = k.Generation+1, l.Birth, l.roots[0], []Hash{digest}
	child = n.Named(*child)
	return []*Key{child}, n.Confirms(Checkpoint{For: child.Ref, cert: l.Cert})
}

// Step is a valid link, with its digest, its parent, and the keys that it makes alone.
type Step struct {
	Link
	ID       Hash
	From     *Key
	Children []*Key
}

// Merged returns the key that two steps make together, or nil.
func Merged(a, b *Step) *Key {
	if a.Kind == Yield {
		a, b = b, a
	}
	halves := a.Kind == Absorb && b.Kind == Yield && a.Yielded == b.ID
	if !halves || a.From.Prefix.Sibling() != b.From.Prefix || a.Pledges != b.Pledges {
		return nil
	}
	k := a.diffs[0].apply(a.From.rebound(a.Link))
	k.Prefix, k.Generation = a.From.Prefix.Cut(1), max(a.From.Generation, b.From.Generation)+1
	k.Birth, k.Root, k.Refounded = max(a.Birth, b.Birth), a.roots[0], max(k.Refounded, b.From.Refounded)
	k.Origins, k.Pledge, k.Absorbs = []Hash{a.ID, b.ID}, Hash{}, false
	if a.From.Prefix.Side() == 1 {
		slices.Reverse(k.Origins)
	}
	return k.network.Named(*k)
}

// Graph holds some keys, and the valid links that descend from them, rivals included. It has no notion of trust.
type Graph struct {
	Keys  map[Hash]*Key
	Steps map[Hash]*Step
	Out   map[Hash][]*Step // by the ID of the parent
}

// NewGraph returns a graph with no links.
func NewGraph(roots ...*Key) Graph {
	return Graph{map[Hash]*Key{}, map[Hash]*Step{}, map[Hash][]*Step{}}.With(roots...)
}

// With returns a copy of a graph, with more keys.
func (g Graph) With(keys ...*Key) Graph {
	g = Graph{maps.Clone(g.Keys), maps.Clone(g.Steps), maps.Clone(g.Out)}
	for _, k := range keys {
		g.Keys[k.ID] = k
	}
	return g
}

// Add takes a proof's links up to the first that is invalid. It skips those that cannot be checked yet.
func (g Graph) Add(now uint64, links ...Link) (taken []*Step, valid bool) {
	var last Hash
	for _, l := range links {
		if l.Parent == (Hash{}) {
			l.Parent = last
		}
		last = Hash{}
		from := g.Keys[l.Parent]
		if from == nil {
			continue
		}
		n := from.network
		unknown := l.Kind == Refound && l.under != n.Revision || l.Entered && from.Register > 1
		if (l.Kind == Refound || l.Entered) && (unknown || now < from.Birth+n.Lifetime) {
			continue
		}
		children, valid := from.children(l)
		if !valid {
			return taken, false
		}
		taken = append(taken, g.enter(&Step{l, n.Statement(l), from, children}))
		if len(children) > 0 {
			last = children[len(children)-1].ID
		}
	}
	return taken, true
}

// enter returns the graph's one copy of a step.
func (g Graph) enter(s *Step) *Step {
	if known := g.Steps[s.ID]; known != nil {
		return known
	}
	for _, k := range s.Children {
		g.Keys[k.ID] = k
	}
	if s.Half() {
		for _, other := range g.Steps {
			if k := Merged(s, other); k != nil {
				g.Keys[k.ID] = k
			}
		}
	}
	g.Steps[s.ID], g.Out[s.From.ID] = s, append(slices.Clone(g.Out[s.From.ID]), s)
	return s
}
