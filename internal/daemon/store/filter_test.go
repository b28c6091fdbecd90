package store

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// The keys outgrow two filters while they are written, and the first filter after the store is reopened.
func TestTheFilterHidesNoKeyAndStopsMostOtherReads(t *testing.T) {
	const keys, turn = 80_000, 500
	key := func(i int) []byte { return binary.BigEndian.AppendUint32([]byte{filtered[i%2]}, uint32(i)) }
	ok := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check := func(s *Store) {
		t.Helper()
		for range 6 {
			s.filling.Wait()
			s.Put(kv.Key(kv.Bodies), nil)
			ok(s.Commit())
		}
		passed := 0
		for i := range keys {
			if s.filter.lacks(key(i)) {
				t.Fatalf("key %d is hidden", i)
			}
			if !s.filter.lacks(key(keys + i)) {
				passed++
			}
		}
		if _, found := s.Get(key(7)); !found || passed > keys/10 {
			t.Errorf("found %v, and %d of %d absent keys pass", found, passed, keys)
		}
		ok(s.Close())
	}
	fs := vfs.NewMem()
	s, err := Open("store", fs)
	ok(err)
	for i := range keys {
		if s.Put(key(i), nil); i%turn == 0 {
			ok(s.Commit())
		}
	}
	check(s)
	s, err = Open("store", fs)
	ok(err)
	check(s)
}
