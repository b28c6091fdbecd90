package kv

import (
	"unique"

	"github.com/tidwall/btree"
)

// Interned is a Store in memory whose keys and values exist once in the process, however many such stores hold them.
// It is for the many clients of one program, which trust much the same keys. The collector frees what no store holds.
type Interned struct {
	tree *btree.BTreeG[record]
}

// record is one entry. Its key is the string that name keeps alive, so that a search needs no handle.
type record struct {
	key         string
	name, value unique.Handle[string]
}

// NewInterned returns an empty store.
func NewInterned() *Interned {
	less := func(a, b record) bool { return a.key < b.key }
	return &Interned{btree.NewBTreeGOptions(less, btree.Options{Degree: 16, NoLocks: true})}
}

// Get implements Store.
func (s *Interned) Get(key []byte) ([]byte, bool) {
	r, ok := s.tree.Get(record{key: string(key)})
	if !ok {
		return nil, false
	}
	return []byte(r.value.Value()), true
}

// Put implements Store.
func (s *Interned) Put(key, value []byte) {
	name := unique.Make(string(key))
	s.tree.Set(record{name.Value(), name, unique.Make(string(value))})
}

// Delete implements Store.
func (s *Interned) Delete(key []byte) { s.tree.Delete(record{key: string(key)}) }

// Scan implements Store.
func (s *Interned) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	var key, value []byte
	s.tree.Ascend(record{key: string(lo)}, func(r record) bool {
		if r.key >= string(hi) {
			return false
		}
		key, value = append(key[:0], r.key...), append(value[:0], r.value.Value()...)
		return visit(key, value)
	})
}
