// Package table keeps the keys that a section has agreed to trust, and judges by them
// which keys count as evidence in the state with which the section will close its own.
//
// The table is part of that state: records in the same Merkle tree as the mail. It holds
// one key for each address, and the later born wins. What is new since the root of the
// closing key needs a certificate under that very key, so fewer than a quorum can plant nothing.
//
// A key is listed if it is in the root's table, in a certificate under the closing key, or
// is the closing key. A key is admitted if at most MaxLinks certified links lead to it from
// listed keys that were unexpired when the closing key was born, less the skew. That depends
// on no clock, no trail and nothing else that a node has accepted. So whoever has admitted a
// key can show a Proof that makes every other member admit it, and no evidence that an honest
// member has stored can stop a handover. To admit a key is not to trust it for anything else.
//
// The package sends nothing. Package trust gathers certificates, and package repair copies the tree.
package table

import (
	"bytes"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Table is one node's copy.
type Table struct {
	net      *chain.Network
	store    kv.Store
	verifier *chain.Verifier

	closing chain.Trusted
	gains   uint64
	live    version

	// admitted has the key of each section that was last admitted under the closing key. To derive one reads the disk.
	admitted   map[address.Prefix]quorum.Hash
	lastRooted []chain.TableEntry
}

// version is the root's table with all that has been certified since.
type version struct {
	under quorum.Hash // the key from whose root it has grown
	root  quorum.Hash
}

var versionKey = kv.Key(kv.Self, []byte("table"))

// Code implements the canonical encoding.
func (v *version) Code(c *wire.Coder) {
	v.under.Code(c)
	v.root.Code(c)
}

// shelf is one kind of record in kv.Grounds, all of which count under one closing key only.
type shelf byte

const (
	certificateShelf shelf = 'c' // digest -> TableCertificate
	listingShelf     shelf = 'l' // key's ID -> listing
	stepShelf        shelf = 's' // origin of an admitted key -> Step, if the verifier lacks it
)

// listing says which certificate has an entry.
type listing struct {
	chain.TableEntry
	certificate quorum.Hash
}

// Code implements the canonical encoding.
func (l *listing) Code(c *wire.Coder) {
	l.TableEntry.Code(c)
	l.certificate.Code(c)
}

func (t *Table) at(s shelf, id []byte) []byte {
	return kv.Key(kv.Grounds, t.closing.Ref.ID[:], []byte{byte(s)}, id)
}

// Open restores a table from a node's store, which also has the verifier's archive.
func Open(n *chain.Network, store kv.Store, verifier *chain.Verifier) *Table {
	t := &Table{net: n, store: store, verifier: verifier}
	kv.Load(store, versionKey, &t.live)
	return t
}

// TurnTo says which is the present key of the node's section, and so the next to close.
func (t *Table) TurnTo(closing chain.Trusted) {
	if closing.Ref != t.closing.Ref {
		t.closing, t.admitted, t.lastRooted = closing, nil, nil
	}
}

// Gains counts the times that the node has come to hold a key, a certificate or a link that it lacked.
func (t *Table) Gains() uint64 { return t.gains }

// Based reports whether the table has grown from the root of the closing key.
func (t *Table) Based() bool { return t.live.under == t.closing.Ref.ID }

// Closing returns the key under which evidence is judged.
func (t *Table) Closing() chain.Ref { return t.closing.Ref }

// Under returns the last key whose root the node has adopted.
func (t *Table) Under() (chain.Trusted, bool) { return t.Key(t.live.under) }

// Live returns the table as it is now. Until it is based, that is the last key's.
func (t *Table) Live() Tree { return Tree{merkle.Open(t.store), t.live.root} }

func (t *Table) root() Tree { return Tree{merkle.Open(t.store), t.closing.Root} }

// At returns the entry that holds an address.
func (t *Table) At(a address.Address) (chain.TableEntry, bool) { return t.Live().At(a) }

// Rebase starts the table again from the root of the closing key, which must be on the disk with
// its keys. Certificates under earlier keys are forgotten. Trusting is as for Take.
func (t *Table) Rebase(trusting bool) (err error) {
	if t.Based() {
		return nil
	}
	tree := t.root()
	if tree.Root, err = tree.Store.Graft(quorum.Hash{}, tree.Root, Range); err != nil {
		return err
	}
	if tree, err = tree.Join(append(t.certified(), t.closing.Entry())...); err != nil {
		return err
	}
	t.save(version{t.closing.Ref.ID, tree.Root})
	t.forget(trusting)
	return nil
}

func (t *Table) save(v version) {
	t.live = v
	t.store.Put(versionKey, wire.Encode(&v))
}

// certified returns the entries that certificates under the closing key have listed.
func (t *Table) certified() (entries []chain.TableEntry) {
	first := t.at(listingShelf, nil)
	t.store.Scan(first, kv.Beyond(first), func(_, value []byte) bool {
		var l listing
		if wire.Decode(value, &l) == nil {
			entries = append(entries, l.TableEntry)
		}
		return true
	})
	return entries
}

// forget deletes what served only under earlier keys. Listed keys that had been put aside may now be trusted.
func (t *Table) forget(trusting bool) {
	for _, name := range t.names(kv.Grounds) {
		if !bytes.HasPrefix(name[1:], t.closing.Ref.ID[:]) {
			t.store.Delete(name)
		}
	}
	var listed []chain.Trusted
	for _, name := range t.names(kv.Aside) {
		key, ok := t.Key(quorum.Hash(name[1:]))
		if ok && t.listed(key.Entry()) {
			listed = append(listed, key)
		} else if !ok || !t.derivedAside(key) {
			t.store.Delete(name)
		}
	}
	t.hold(listed, trusting)
}

func (t *Table) names(table byte) (names [][]byte) {
	t.store.Scan(kv.Key(table), kv.Beyond(kv.Key(table)), func(name, _ []byte) bool {
		names = append(names, bytes.Clone(name))
		return true
	})
	return names
}

// derivedAside reports whether a key may have been admitted by a peer's links.
func (t *Table) derivedAside(key chain.Trusted) bool {
	_, err := t.derive(key, nil)
	return err == nil
}

// Key returns a key that the node holds, whether or not it trusts it.
func (t *Table) Key(id quorum.Hash) (chain.Trusted, bool) {
	if key, ok := t.verifier.Lookup(id); ok {
		return key, true
	}
	key := new(chain.Key)
	if !kv.Load(t.store, kv.Key(kv.Aside, id[:]), key) {
		return chain.Trusted{}, false
	}
	return chain.Trusted{Key: key, Ref: chain.Ref{Prefix: key.Prefix, Generation: key.Generation, ID: id}}, true
}

// hold keeps listed keys: in the verifier's archive if they are to be trusted and it takes them, and otherwise aside.
func (t *Table) hold(keys []chain.Trusted, trusting bool) {
	if trusting && len(keys) > 0 {
		bare := make([]*chain.Key, len(keys))
		for i := range keys {
			bare[i] = keys[i].Key
		}
		t.verifier.Inherit(bare)
	}
	for _, key := range keys {
		t.putAside(key)
	}
}

func (t *Table) putAside(key chain.Trusted) {
	name := kv.Key(kv.Aside, key.Ref.ID[:])
	_, archived := t.verifier.Lookup(key.Ref.ID)
	_, aside := t.store.Get(name)
	switch {
	case archived && aside:
		t.store.Delete(name)
	case !archived && !aside:
		t.store.Put(name, wire.Encode(key.Key))
		t.gains++
	}
}

// StartPruning has the verifier begin to prune its archive, short of what the table may have to show.
func (t *Table) StartPruning(now time.Time) {
	cutoff := now.Add(-t.net.Params.Lifetime)
	if horizon := t.horizon(); horizon.Before(cutoff) {
		cutoff = horizon
	}
	t.verifier.StartPruning(cutoff)
}

// PruneStep has the verifier take the next step of that, and puts aside the keys that it drops and the table names.
func (t *Table) PruneStep() {
	for _, key := range t.verifier.PruneStep() {
		var former []chain.TableEntry // the last key's table is in use until the root is adopted
		if !t.Based() {
			former, _ = t.Live().get(key.Prefix)
		}
		if t.listed(key.Entry()) || slices.ContainsFunc(former, key.Entry().Equal) {
			t.putAside(key)
		}
	}
}

// listed reports whether an entry is the closing key, is in its root, or is in a certificate under it.
func (t *Table) listed(e chain.TableEntry) bool {
	if e.Equal(t.closing.Entry()) || slices.ContainsFunc(t.rooted(e.Prefix), e.Equal) {
		return true
	}
	var l listing
	return kv.Load(t.store, t.at(listingShelf, e.ID[:]), &l) && l.Equal(e)
}

// rooted returns the root's entry for a prefix, or none. Along a chain the same one is wanted again and again.
func (t *Table) rooted(p address.Prefix) []chain.TableEntry {
	if len(t.lastRooted) == 0 || t.lastRooted[0].Prefix != p {
		t.lastRooted, _ = t.root().get(p) // a root that is still being fetched lists less
	}
	return t.lastRooted
}

// Holds reports whether the node has the evidence for an entry, and its key.
func (t *Table) Holds(e chain.TableEntry) bool {
	key, ok := t.Key(e.ID)
	return ok && key.Entry().Equal(e) && t.listed(e)
}

// Certificate returns the certificate under the closing key that lists a key, or nil.
func (t *Table) Certificate(id quorum.Hash) *chain.TableCertificate {
	var l listing
	certificate := new(chain.TableCertificate)
	if kv.Load(t.store, t.at(listingShelf, id[:]), &l) && kv.Load(t.store, t.at(certificateShelf, l.certificate[:]), certificate) {
		return certificate
	}
	return nil
}
