package boltfile

import (
	"bytes"
	"cmp"

	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// Store returns a bucket that exists as an ordered map. A write that fails there fails the transaction.
func (t *Tx) Store(name []byte) kv.Store { return store{t.Bucket(name)} }

// Has reports whether a bucket exists.
func (t *Tx) Has(name []byte) bool { return t.tx.Bucket(name) != nil }

type store struct{ b *Bucket }

func (s store) Get(key []byte) ([]byte, bool) {
	value := s.b.Get(key)
	return bytes.Clone(value), value != nil
}

func (s store) Put(key, value []byte) { s.b.tx.err = cmp.Or(s.b.Put(key, value), s.b.tx.err) }

func (s store) Delete(key []byte) { s.b.tx.err = cmp.Or(s.b.Delete(key), s.b.tx.err) }

func (s store) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	cursor := s.b.Cursor()
	key, value := cursor.Seek(lo)
	for key != nil && bytes.Compare(key, hi) < 0 && visit(key, value) {
		key, value = cursor.Next()
	}
}
