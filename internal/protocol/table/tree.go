package table

import (
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Range is where the table lies in the tree of a section's state.
var Range = merkle.Range{First: merkle.Key{chain.TableKind}, Last: lastUnder(address.Prefix{})}

func lastUnder(p address.Prefix) merkle.Key {
	last, key := p.Last(), merkle.Key{chain.TableKind}
	n := 1 + copy(key[1:], last[:chain.MaxDepth/8])
	for i := n; i < len(key); i++ {
		key[i] = 0xff
	}
	return key
}

// Owns reports whether a key of the tree is one of the table's.
func Owns(key merkle.Key) bool { return key[0] == chain.TableKind }

// Parse reads a record of the table.
func Parse(key merkle.Key, value []byte) (e chain.TableEntry, ok bool) {
	return e, wire.Decode(value, &e) == nil && chain.TablePlace(e.Prefix) == key
}

// Tree is the table in one version of a section's state.
type Tree struct {
	Store merkle.Store
	Root  quorum.Hash
}

// get returns the entries that have exactly some prefixes, which must be in tree order.
func (t Tree) get(prefixes ...address.Prefix) ([]chain.TableEntry, error) {
	places := make([]merkle.Key, len(prefixes))
	for i, p := range prefixes {
		places[i] = chain.TablePlace(p)
	}
	records, err := t.Store.Find(t.Root, places)
	entries := make([]chain.TableEntry, len(records))
	for i, r := range records {
		var ok bool
		if entries[i], ok = Parse(r.Key, r.Value); !ok {
			return nil, merkle.ErrMalformed
		}
	}
	return entries, err
}

// Under returns the entries whose prefixes start with p, in tree order.
func (t Tree) Under(p address.Prefix) (entries []chain.TableEntry, err error) {
	whole := t.Store.Compare(quorum.Hash{}, t.Root, merkle.Range{First: chain.TablePlace(p), Last: lastUnder(p)}, func(d merkle.Difference) bool {
		e, ok := Parse(d.Key, d.To)
		entries = append(entries, e)
		return ok
	})
	if !whole {
		return nil, merkle.ErrMissing
	}
	slices.SortFunc(entries, func(a, b chain.TableEntry) int { return a.Prefix.Compare(b.Prefix) })
	return entries, nil
}

// Overlapping returns the entries that share an address with a prefix.
func (t Tree) Overlapping(p address.Prefix) ([]chain.TableEntry, error) {
	wider := make([]address.Prefix, p.Len())
	for length := range wider {
		wider[length] = p.Shorten(length)
	}
	above, err := t.get(wider...)
	if err != nil {
		return nil, err
	}
	under, err := t.Under(p)
	return append(above, under...), err
}

// At returns the entry that holds an address.
func (t Tree) At(a address.Address) (chain.TableEntry, bool) {
	entries, err := t.Overlapping(a.Prefix(chain.MaxDepth))
	if err != nil || len(entries) == 0 {
		return chain.TableEntry{}, false
	}
	return slices.MaxFunc(entries, chain.TableEntry.Compare), true
}

// Covers reports whether the table holds every address of an entry by that entry or a later one.
func (t Tree) Covers(e chain.TableEntry) bool {
	if same, _ := t.get(e.Prefix); covered(e, same) {
		return true
	}
	others, _ := t.Overlapping(e.Prefix)
	return covered(e, others)
}

func covered(e chain.TableEntry, by []chain.TableEntry) bool {
	var later []address.Prefix
	for _, other := range by {
		if other.Compare(e) >= 0 {
			later = append(later, other.Prefix)
		}
	}
	return spanned(e.Prefix, later)
}

// spanned reports whether every address under p lies under one of some prefixes.
func spanned(p address.Prefix, by []address.Prefix) bool {
	by = slices.DeleteFunc(slices.Clone(by), func(q address.Prefix) bool { return !q.Overlaps(p) })
	if slices.ContainsFunc(by, func(q address.Prefix) bool { return q.Covers(p) }) {
		return true
	}
	return len(by) > 1 && spanned(p.Child(0), by) && spanned(p.Child(1), by)
}

// Join returns the table that covers both t and some entries. It drops the
// entries that later ones cover, so the result does not depend on their order.
func (t Tree) Join(entries ...chain.TableEntry) (Tree, error) {
	renewals, others, err := t.renewals(entries)
	if err == nil && len(renewals) > 0 {
		t.Root, err = t.Store.Update(t.Root, renewals)
	}
	for ; err == nil && len(others) > 0; others = others[1:] {
		var changes []merkle.Record
		changes, err = t.changes(others[0])
		if err == nil && len(changes) > 0 {
			t.Root, err = t.Store.Update(t.Root, changes)
		}
	}
	if err != nil {
		return Tree{}, err
	}
	return t, nil
}

// renewals returns the records for those entries that only replace one of the same prefix, and the other entries.
// Nearly all do, and one update for all of them writes each node of the tree once.
func (t Tree) renewals(entries []chain.TableEntry) (records []merkle.Record, others []chain.TableEntry, err error) {
	renewed := map[address.Prefix]bool{}
	for _, e := range entries {
		near, err := t.Under(e.Prefix)
		if err != nil {
			return nil, nil, err
		}
		alone := len(near) == 1 && near[0].Prefix == e.Prefix
		if !alone || renewed[e.Prefix] {
			others = append(others, e)
		} else if !covered(e, near) {
			records, renewed[e.Prefix] = append(records, recordOf(e)), true
		}
	}
	return sorted(records), others, nil
}

func recordOf(e chain.TableEntry) merkle.Record {
	return merkle.Record{Key: chain.TablePlace(e.Prefix), Value: wire.Encode(&e)}
}

func sorted(records []merkle.Record) []merkle.Record {
	slices.SortFunc(records, func(a, b merkle.Record) int { return a.Key.Compare(b.Key) })
	return records
}

func (t Tree) changes(e chain.TableEntry) ([]merkle.Record, error) {
	near, err := t.Under(e.Prefix)
	// Nearly always a section has only renewed its key, which changes nothing for the wider entries.
	if len(near) == 0 || near[0].Prefix != e.Prefix {
		near, err = t.Overlapping(e.Prefix)
	}
	if err != nil || covered(e, near) {
		return nil, err
	}
	changes := []merkle.Record{recordOf(e)}
	for _, old := range near {
		if old.Prefix == e.Prefix || old.Compare(e) > 0 {
			continue
		}
		others, err := t.Overlapping(old.Prefix)
		if err != nil {
			return nil, err
		}
		if covered(old, append(slices.DeleteFunc(others, old.Equal), e)) {
			changes = append(changes, merkle.Record{Key: chain.TablePlace(old.Prefix)})
		}
	}
	return sorted(changes), nil
}

// Build returns the table of some keys whose prefixes do not overlap.
func Build(store merkle.Store, keys []chain.Trusted) (Tree, error) {
	records := make([]merkle.Record, len(keys))
	for i, key := range keys {
		records[i] = recordOf(key.Entry())
	}
	root, err := store.Update(quorum.Hash{}, sorted(records))
	return Tree{store, root}, err
}
