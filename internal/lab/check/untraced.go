package check

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// idBytes is how much of a key's ID one host tells the others. It is far more than tells apart the keys of a run.
const idBytes = 8

// Chains is what one host of several knows of the chains behind receipts.
//
// A client may take a key without the chain, from its section's table or by a leap. The links are then only on nodes'
// disks, and those may all be on other hosts. So the host checks such a receipt against the key that the client held,
// and the receipt is forged unless the hosts between them have verified every link from the roots to that key.
type Chains struct {
	Made     []Made     `json:",omitempty"`
	Untraced []Untraced `json:",omitempty"`
}

// Made says that a host's checker has followed certified links to a key. It holds the start of the key's ID, and then
// those of the parents that the host could not trace to the roots, if there are any.
type Made []byte

// Untraced is a key that a host could not trace, with receipts that are good in every other way.
type Untraced struct {
	Key      quorum.Hash
	Receipts int
	Example  string
}

// Merge adds what another host knows.
func (c *Chains) Merge(other Chains) {
	c.Made, c.Untraced = append(c.Made, other.Made...), append(c.Untraced, other.Untraced...)
}

// Compact drops what several hosts have said alike.
func (c *Chains) Compact() {
	slices.SortFunc(c.Made, func(a, b Made) int { return bytes.Compare(a, b) })
	c.Made = slices.CompactFunc(c.Made, func(a, b Made) bool { return bytes.Equal(a, b) })
}

// Receipts returns how many receipts rest on the chains of other hosts.
func (c *Chains) Receipts() (count int) {
	for _, u := range c.Untraced {
		count += u.Receipts
	}
	return count
}

// Judge returns a violation for each receipt whose key the hosts have not traced.
func (c *Chains) Judge() (v Violations) {
	traced := map[string]bool{}
	for before := -1; len(traced) > before; {
		before = len(traced)
		for _, made := range c.Made {
			ids := slices.Collect(slices.Chunk(made, idBytes))
			if len(ids) > 0 && !slices.ContainsFunc(ids[1:], func(parent Made) bool { return !traced[string(parent)] }) {
				traced[string(ids[0])] = true
			}
		}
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

// made returns the keys that this host speaks for, given those that it has traced. It leaves out the roots.
//
// A host speaks only for the keys in which its own nodes sit, so its share does not grow with the network.
// A key that has signed anything has a quorum of members that hold the links which made it.
func (r *Record) made(traced ledger) (all []Made) {
	keys := maps.Clone(traced)
	for i := range r.Steps {
		parent := adopt(&r.Steps[i].Parent)
		keys[r.id(parent)] = parent
	}
	adrift := slices.DeleteFunc(slices.Clone(r.Steps), func(s chain.Step) bool {
		return traced[s.Link.Parent] != nil && s.Link.Half == nil
	})
	parents := r.follow(keys, adrift, new(Violations)) // a link that is not certified makes no key

	roots, here := r.byID(r.Roots), map[quorum.PublicKey]bool{}
	for _, node := range r.Examined {
		here[node] = true
	}
	for _, id := range slices.SortedFunc(maps.Keys(keys), func(a, b quorum.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		followed := traced[id] != nil || parents[id] != nil
		if !followed || roots[id] != nil || !slices.ContainsFunc(keys[id].roster, func(m quorum.PublicKey) bool { return here[m] }) {
			continue
		}
		made := Made(slices.Clone(id[:idBytes]))
		for _, parent := range parents[id] {
			if traced[parent] == nil {
				made = append(made, parent[:idBytes]...)
			}
		}
		all = append(all, made)
	}
	return all
}
