package merkle_test

import (
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
)

type countedReads struct {
	kv.Store
	reads int
}

func (s *countedReads) Get(key []byte) ([]byte, bool) {
	s.reads++
	return s.Store.Get(key)
}

func TestACacheSparesReadsAndForgetsWhatIsDeleted(t *testing.T) {
	t.Parallel()
	disk := &countedReads{Store: kv.NewMemory()}
	cache := merkle.NewCache(disk)
	key := func(i int) []byte { return []byte{byte(i), byte(i >> 8)} }
	const count = 1000
	for i := range count {
		cache.Put(key(i), key(i))
		cache.Get(key(0))
	}
	if disk.reads > 0 {
		t.Errorf("%d reads of a node in constant use", disk.reads)
	}
	if _, ok := cache.Get(key(1)); !ok || disk.reads != 1 {
		t.Errorf("an old node was found: %v, in %d reads", ok, disk.reads)
	}
	for i := range count {
		cache.Delete(key(i))
		if _, ok := cache.Get(key(i)); ok {
			t.Fatalf("node %d outlives its deletion", i)
		}
	}
}
