package check

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/quorum"
)

// idBytes is how much of a key's ID one host tells the others. It is far more than tells apart the keys of a run.
const idBytes = 8

// Chains is what one host of several knows of the chains behind receipts.
//
// A client may take a key from its section's table without the chain. The links are then only on nodes' disks,
// and those may all be on other hosts. So the host checks such a receipt against the key that the client held,
// and the receipt is forged unless some host has verified the whole chain to that key.
type Chains struct {
	// Traced holds the start of the ID of each key to which the checker has followed links from the roots.
	Traced   []byte     `json:",omitempty"`
	Untraced []Untraced `json:",omitempty"`
}

// Untraced is a key that a host could not trace, with receipts that are good in every other way.
type Untraced struct {
	Key      quorum.Hash
	Receipts int
	Example  string
}

// Merge adds what another host knows.
func (c *Chains) Merge(other Chains) {
	c.Traced, c.Untraced = append(c.Traced, other.Traced...), append(c.Untraced, other.Untraced...)
}

// Receipts returns how many receipts rest on the chains of other hosts.
func (c *Chains) Receipts() (count int) {
	for _, u := range c.Untraced {
		count += u.Receipts
	}
	return count
}

// Judge returns a violation for each receipt whose key no host has traced.
func (c *Chains) Judge() (v Violations) {
	traced := map[string]bool{}
	for id := range slices.Chunk(c.Traced, idBytes) {
		traced[string(id)] = true
	}
	for _, u := range c.Untraced {
		if !traced[string(u.Key[:idBytes])] {
			v.add(Forged, u.Receipts, "the client took a receipt for "+u.Example+", but "+errNoChain.Error())
		}
	}
	return v
}

// addUntraced notes a receipt whose key this host has not traced.
func (c *Chains) addUntraced(s *Sent) {
	id := s.Receipt.Attestation.Key.ID
	at := slices.IndexFunc(c.Untraced, func(u Untraced) bool { return u.Key == id })
	if at < 0 {
		at, c.Untraced = len(c.Untraced), append(c.Untraced, Untraced{Key: id, Example: s.String()})
	}
	c.Untraced[at].Receipts++
}

// traced returns the keys of a ledger as Chains has them. It leaves out the roots, which no link of the run has made.
func (r *Record) traced(keys ledger) (ids []byte) {
	roots := r.byID(r.Roots)
	for _, id := range slices.SortedFunc(maps.Keys(keys), func(a, b quorum.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		if roots[id] == nil {
			ids = append(ids, id[:idBytes]...)
		}
	}
	return ids
}
