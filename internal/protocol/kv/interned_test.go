package kv_test

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
)

func TestInternedActsAsMemoryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() []byte { return []byte{byte(random.IntN(16)), byte(random.IntN(16))}[:random.IntN(3)] }
	model, stores := kv.NewMemory(), []*kv.Interned{kv.NewInterned(), kv.NewInterned()}
	for range 2000 {
		key, value, store := draw(), draw(), stores[0]
		stores[1].Put(value, key) // which must not show in the other
		if random.IntN(4) == 0 {
			model.Delete(key)
			store.Delete(key)
		} else {
			model.Put(key, value)
			store.Put(key, value)
		}
		lo, hi := draw(), draw()
		want, held := model.Get(lo)
		if got, ok := store.Get(lo); ok != held || !bytes.Equal(got, want) {
			t.Fatalf("%x is %x, want %x", lo, got, want)
		}
		if got, want := scan(store, string(lo), string(hi), 20), scan(model, string(lo), string(hi), 20); !slices.Equal(got, want) {
			t.Fatalf("from %x to %x there is %q, want %q", lo, hi, got, want)
		}
	}
}

func TestInternedStoresHoldOneCopy(t *testing.T) {
	const stores, size = 100, 1 << 20
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	var all []*kv.Interned
	before := heap()
	for range stores {
		all = append(all, kv.NewInterned())
		all[len(all)-1].Put([]byte("key"), make([]byte, size))
	}
	if grown := heap() - before; grown > 2*size {
		t.Errorf("%d stores of the same %d bytes take %d", stores, size, grown)
	}
	runtime.KeepAlive(all)
}
