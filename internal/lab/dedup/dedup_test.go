package dedup

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
)

func serially(n int, do func(int)) {
	for i := range n {
		do(i)
	}
}

func TestWhatNoStoreHoldsIsFreed(t *testing.T) {
	const size, kept = 1000, 100
	pool := NewPool(2)
	store, builds := pool.NewMemory(), 0
	share := func() { pool.Share([]byte("name"), func([]byte) any { builds++; return nil }) }
	value := func(i int) []byte { return fmt.Appendf(nil, "%*d", size, i) }
	share()
	store.Put([]byte("first"), value(-1))
	lent, _ := store.Get([]byte("first"))
	for i := range 4 * leastCollected / size {
		store.Put([]byte{'f', byte(i % kept)}, value(i))
		if pool.Collect(serially); pool.Bytes() > leastCollected+chunkSize {
			t.Fatalf("after %d values it takes %d bytes", i, pool.Bytes())
		}
	}
	share()
	if now, _ := store.Get([]byte("first")); !bytes.Equal(now, value(-1)) || !bytes.Equal(lent, now) || builds != 1 {
		t.Errorf("the first value is now %q and was %q, and a name was built %d times", now, lent, builds)
	}
}

func scanned(store kv.Store, lo, hi []byte, most int) (found []string) {
	store.Scan(lo, hi, func(key, value []byte) bool {
		found = append(found, fmt.Sprintf("%x=%x", key, value))
		return len(found) < most
	})
	return found
}

// Keys are of few letters, zero among them, so that many share their first four bytes or are prefixes of others.
func TestAStoreAndItsClonesBehaveLikePlainOnes(t *testing.T) {
	type twins struct {
		shared *Memory
		plain  *kv.Memory
	}
	random := rand.New(rand.NewPCG(1, 2))
	word := func(most int) []byte {
		data := make([]byte, random.IntN(most+1))
		for i := range data {
			data[i] = byte(random.IntN(2))
		}
		return data
	}
	stores := []twins{{NewPool(1).NewMemory(), kv.NewMemory()}}
	for step := range 100_000 {
		s, key := stores[random.IntN(len(stores))], word(12)
		switch roll, emptying := random.IntN(10), step/10_000%4 == 3; {
		case step%12_000 == 2000:
			stores = append(stores, twins{s.shared.Clone(), s.plain.Clone()})
		case step%9000 == 6000:
			s.shared.Freeze()
		case step%5000 == 1:
			s.shared.collect(serially)
		case roll == 0:
			if hi := word(12); !slices.Equal(scanned(s.shared, key, hi, 20), scanned(s.plain, key, hi, 20)) {
				t.Fatalf("step %d: the scans from %x to %x differ", step, key, hi)
			}
		case roll < 3 || emptying:
			s.shared.Delete(key)
			s.plain.Delete(key)
		default:
			value := bytes.Repeat(word(1+random.IntN(14)), 8)
			kept, old, _ := s.shared.Replace(key, value)
			if want, ok := s.plain.Swap(key, value); (old != nil) != ok || !bytes.Equal(old, want) || !bytes.Equal(kept, value) {
				t.Fatalf("step %d: %x held %x, and not %x", step, key, old, want)
			}
		}
		key = word(12)
		got, found := s.shared.Get(key)
		if want, ok := s.plain.Get(key); found != ok || !bytes.Equal(got, want) {
			t.Fatalf("step %d: %x holds %x, and not %x", step, key, got, want)
		}
	}
	for i, s := range stores {
		if !slices.Equal(scanned(s.shared, nil, []byte{2}, 1<<20), scanned(s.plain, nil, []byte{2}, 1<<20)) {
			t.Errorf("store %d ends up different", i)
		}
	}
}

func TestEqualValuesAreKeptOnceWhoeverWritesThem(t *testing.T) {
	const values = 200
	pool, total := NewPool(4), 0
	value := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, i*i*2) } // the last are larger than a small chunk takes
	var writers sync.WaitGroup
	for writer := range 8 {
		writers.Go(func() {
			store := pool.NewMemory()
			for i := range values {
				store.Put([]byte{byte(writer), byte(i)}, value(i))
			}
			for i := range values {
				if got, _ := store.Get([]byte{byte(writer), byte(i)}); !bytes.Equal(got, value(i)) {
					t.Errorf("value %d has changed", i)
				}
			}
		})
	}
	writers.Wait()
	for i := range values {
		total += len(value(i))
	}
	if pool.Bytes() > total*5/4+40*chunkSize {
		t.Errorf("%d bytes take %d", total, pool.Bytes())
	}
}
