// Package kv is the protocol's view of its disk: an ordered map.
package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/tidwall/btree"
)

// Store is an ordered map whose writes are visible at once. The driver commits
// the writes of each turn atomically and in order, so a crash leaves the state
// as it was after some earlier turn.
//
// There are no errors here. A store that fails or finds corruption remembers
// it, and the driver then stops the node without letting anything from that turn out.
type Store interface {
	// Get returns a value, which the caller may keep but not modify.
	Get(key []byte) (value []byte, ok bool)
	// Put may keep key and value; the caller must not modify them afterwards.
	Put(key, value []byte)
	Delete(key []byte)
	// Scan visits the keys from lo up to but not including hi, in order, until
	// visit returns false. Visit must not write, nor keep its arguments.
	Scan(lo, hi []byte, visit func(key, value []byte) bool)
}

// Key joins a table's letter and the parts of a key.
func Key(table byte, parts ...[]byte) []byte {
	size := 1
	for _, part := range parts {
		size += len(part)
	}
	key := append(make([]byte, 0, size), table)
	for _, part := range parts {
		key = append(key, part...)
	}
	return key
}

// Beyond returns the least key above all keys that start with prefix, whose
// first byte must be less than 0xff.
func Beyond(prefix []byte) []byte {
	n := len(prefix)
	for prefix[n-1] == 0xff {
		n--
	}
	end := bytes.Clone(prefix[:n])
	end[n-1]++
	return end
}

// ReadOnly returns a view of a store that ignores writes.
func ReadOnly(store Store) Store { return readOnly{store} }

type readOnly struct{ Store }

func (readOnly) Put(_, _ []byte) {}
func (readOnly) Delete([]byte)   {}

// Memory is a Store in memory.
type Memory struct {
	tree *btree.BTreeG[pair]
}

// pair holds the start of its key, which settles most comparisons without a miss in the CPU's cache.
type pair struct {
	start      uint64
	key, value []byte
}

func newPair(key, value []byte) pair {
	var start [8]byte
	copy(start[:], key)
	return pair{binary.BigEndian.Uint64(start[:]), key, value}
}

func less(a, b pair) bool {
	if a.start != b.start {
		return a.start < b.start
	}
	return bytes.Compare(a.key, b.key) < 0
}

// NewMemory returns an empty store.
func NewMemory() *Memory {
	return &Memory{btree.NewBTreeGOptions(less, btree.Options{Degree: 16, NoLocks: true})}
}

// Clone returns an independent copy, in constant time.
func (m *Memory) Clone() *Memory { return &Memory{m.tree.Copy()} }

// Get implements Store.
func (m *Memory) Get(key []byte) ([]byte, bool) {
	p, ok := m.tree.Get(newPair(key, nil))
	return p.value, ok
}

// Put implements Store.
func (m *Memory) Put(key, value []byte) { m.tree.Set(newPair(key, value)) }

// Swap is Put, and returns the value that was there.
func (m *Memory) Swap(key, value []byte) (old []byte, ok bool) {
	p, ok := m.tree.Set(newPair(key, value))
	return p.value, ok
}

// Delete implements Store.
func (m *Memory) Delete(key []byte) { m.tree.Delete(newPair(key, nil)) }

// Scan implements Store.
func (m *Memory) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	m.tree.Ascend(newPair(lo, nil), func(p pair) bool { return bytes.Compare(p.key, hi) < 0 && visit(p.key, p.value) })
}
