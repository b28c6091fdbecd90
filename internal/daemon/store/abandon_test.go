package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternet/lanternet/internal/lab/slow"
)

// The values are large enough for tables to be written meanwhile.
func TestAnAbandonedTurnLeavesNoTrace(t *testing.T) {
	slow.BesideIfRoom(t)
	fs, random, want := vfs.NewMem(), rand.New(rand.NewPCG(1, 1)), map[string][]byte{}
	for range 3 {
		s, err := Open("store", fs)
		if err != nil {
			t.Fatal(err)
		}
		for turn := range 300 {
			got := map[string][]byte{}
			s.Scan([]byte("a"), []byte("z"), func(key, value []byte) bool { got[string(key)] = bytes.Clone(value); return true })
			if !maps.EqualFunc(got, want, bytes.Equal) {
				t.Fatalf("before turn %d the store has other than what was committed", turn)
			}
			for range 8 {
				if key := fmt.Sprint("k", random.IntN(64)); random.IntN(3) == 0 {
					s.Delete([]byte(key))
					delete(got, key)
				} else {
					got[key] = bytes.Repeat([]byte{byte(turn)}, random.IntN(128<<10))
					s.Put([]byte(key), got[key])
				}
			}
			if random.IntN(2) == 0 {
				s.Abandon()
			} else {
				want = got
			}
			if err := s.Commit(); err != nil {
				t.Fatal(err)
			}
		}
		if err := s.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
