package spec

// This file follows section 6 of docs/protocol.md.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Proof is what a node gives a client to make it trust a key.
type Proof struct {
	Links      []Link
	Trail      []Vouch
	Checkpoint *Checkpoint
	Widen      *Prefix
	Bases      []Base
}

// Proof reads a proof.
func (d *Decoder) Proof() (p Proof) {
	var kept uint64
	for i := range d.uint(128) {
		var l Link
		if form := d.uint(34); form == 0 {
			l = d.link()
		} else {
			d.need(i > 0, "first entry is short")
			l = d.shortLink(form, p.Links[i-1], kept)
		}
		if len(l.diffs) > 0 {
			kept = l.diffs[0].kept
		}
		p.Links = append(p.Links, l)
	}
	p.Trail = Many(d, 32, (*Decoder).vouch)
	if d.bool() {
		p.Checkpoint = &Checkpoint{d.Ref(), d.Hash(), d.certificate()}
	}
	if d.bool() {
		p.Widen = new(d.Prefix())
	}
	p.Bases = Many(d, 16, (*Decoder).base)
	return p
}

func (d *Decoder) shortLink(form uint64, before Link, kept uint64) Link {
	l := Link{Birth: before.Birth + d.Time(), roots: [2]Hash{d.Hash()}}
	if form >= 2 {
		f := diff{kept: d.uint(1<<32-1) ^ kept}
		for range form - 2 {
			f.added = append(f.added, d.Hash())
		}
		f.census = d.Hash()
		l.Kind, l.diffs = Change, []diff{f}
	}
	l.Cert = Certificate{uint32(d.uint(1<<32-1)) ^ before.Cert.Seats, true, d.take(32), d.take(64)}
	return l
}

// Vouch is one key's word for another.
type Vouch struct {
	By   *Key
	For  Ref
	cert Certificate
}

func (d *Decoder) vouch() Vouch {
	k := Key{Ref: Ref{Prefix: d.Prefix(), Generation: d.uint(Unlimited)}, Roster: Many(d, 32, (*Decoder).Hash)}
	if len(k.Roster) == 0 {
		return Vouch{d.network.Named(k), d.Ref(), d.certificate()}
	}
	k.Birth = d.Time()
	return Vouch{d.restOfKey(k), d.Ref(), d.certificate()}
}

// Good reports whether a quorum has signed a vouch.
func (v Vouch) Good() bool {
	return v.By.certifies(v.cert, v.By.network.Digest("vouch", v.By.ID[:], v.For.Encode()), v.By.attesting(v.cert))
}

// Checkpoint is the word of the anchors of the revision Under for a key.
type Checkpoint struct {
	For   Ref
	Under Hash
	cert  Certificate
}

// Confirms reports whether enough anchors have signed a checkpoint.
func (n *Network) Confirms(c Checkpoint) bool {
	return n.Threshold > 0 && c.cert.good(n.Anchors, n.Threshold, n.Digest("checkpoint", c.For.Encode()), weighted)
}

// The warrants of a base.
const (
	ByAnchors = iota
	ByPledge
	ByRoot
	ByCertificate
)

// Base is a key that comes without its chain. Under is the key whose table lists it, if that is its warrant.
type Base struct {
	*Key
	Warrant uint64
	Under   Hash

	path, entries [][]byte
	cert          Certificate
}

func (d *Decoder) base() Base {
	b := Base{Key: d.Key(), Warrant: d.uint(ByCertificate)}
	switch b.Warrant {
	case ByRoot:
		b.Under, b.path = d.Hash(), Many(d, 67, func(d *Decoder) []byte { return d.Bytes(37376) })
	case ByCertificate:
		entry := func(d *Decoder) []byte { return cat(d.Ref().Encode(), Uint(d.Time())) }
		b.Under, b.entries, b.cert = d.Hash(), Many(d, 128, entry), d.certificate()
	}
	return b
}

// ListedBy reports whether a base is in the table of k, by its path or by its certificate.
func (b Base) ListedBy(k *Key) bool {
	entry := cat(b.Ref.Encode(), Uint(b.Birth))
	if b.Warrant == ByCertificate {
		digest := k.network.Digest("table", k.ID[:], Uint(uint64(len(b.entries))), cat(b.entries...))
		listed := slices.ContainsFunc(b.entries, func(e []byte) bool { return bytes.Equal(e, entry) })
		return listed && k.certifies(b.cert, digest, weighted)
	}
	place := binary.BigEndian.AppendUint32([]byte{1}, uint32(b.Prefix.Bits>>32))
	place = cat(place, []byte{byte(b.Prefix.Len)}, make([]byte, 27))
	at := treeNode{child: k.Root}
	for _, node := range b.path {
		if sha256.Sum256(cat([]byte("lanternet/1/tree"), node)) != at.child {
			return false
		}
		at, _ = Decode(k.network, node, func(d *Decoder) treeNode { return d.treeNode(place) })
	}
	return bytes.Equal(at.value, entry)
}

// treeNode is what a node of the state's tree has for one place: its value, or the child that leads to it.
type treeNode struct {
	value []byte
	child Hash
}

func (d *Decoder) treeNode(place []byte) (node treeNode) {
	records := d.uint(8)
	for range records {
		if at, value := d.take(33), d.Bytes(4608); bytes.Equal(at, place) {
			node.value = value
		}
	}
	if records > 0 {
		return node
	}
	depth := int(d.uint(65))
	d.take((depth + 1) / 2)
	for digit := range byte(16) {
		if d.uint(Unlimited) == 0 {
			continue
		}
		if child := d.Hash(); digit == place[depth/2]>>(4-depth%2*4)&15 {
			node.child = child
		}
	}
	return node
}

// Known is what a client says that it has of the chain.
type Known struct {
	Scope       Prefix
	Heads, Tips []Ref
}

// Known reads what a client has.
func (d *Decoder) Known() Known {
	return Known{d.Prefix(), Many(d, 1024, (*Decoder).Ref), Many(d, 1024, (*Decoder).Ref)}
}

// Encode is the inverse of Decoder.Known.
func (k Known) Encode() []byte {
	return cat(k.Scope.Encode(), List(k.Heads, Ref.Encode), List(k.Tips, Ref.Encode))
}
