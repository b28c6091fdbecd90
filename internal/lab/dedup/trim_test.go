package dedup

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
)

func TestTrimmedValuesComeBackWhole(t *testing.T) {
	random, pool := rand.New(rand.NewPCG(1, 2)), NewPool(1)
	pool.SetTrim(byte(Tail), Tail)
	pool.SetTrim(byte(Zeros), Zeros)
	pool.SetTrim(byte(Pieces), Pieces)
	store, plain := pool.NewMemory(), kv.NewMemory()
	part := func() []byte {
		size := []int{0, 0, 1, 2, 3, 63, 64, 65, 200, 4095, 4096}[random.IntN(11)]
		if random.IntN(500) == 0 {
			size = 1<<lengthBits + random.IntN(3) - 1
		}
		return bytes.Repeat([]byte{byte(random.IntN(2) * random.IntN(256))}, size)
	}
	for step := range 5000 {
		key, value := []byte{byte(random.IntN(4)), byte(random.IntN(4))}, slices.Concat(part(), part(), part())
		if _, old, cut := store.Replace(key, value); old != nil && random.IntN(3) == 0 {
			store.Restore(key, old, cut)
		} else {
			plain.Put(key, value)
		}
		if step%500 == 250 {
			store.Freeze()
			pool.collect(serially)
		}
		got, _ := store.Get(key)
		if want, _ := plain.Get(key); !bytes.Equal(got, want) {
			t.Fatalf("step %d: %x holds %x, and not %x", step, key, got, want)
		}
		if step%50 == 0 && !slices.Equal(scanned(store, nil, []byte{4}, 99), scanned(plain, nil, []byte{4}, 99)) {
			t.Fatalf("step %d: the scans differ", step)
		}
	}
}

func TestWhatIsTrimmedTakesNoRoom(t *testing.T) {
	pool := NewPool(1)
	pool.SetTrim('t', Tail)
	pool.SetTrim('z', Zeros)
	pool.SetTrim('p', Pieces)
	store, parts := pool.NewMemory(), make([][]byte, 16)
	for i := range parts {
		parts[i] = make([]byte, 1000+i)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(parts[i])
	}
	for i := range 256 {
		store.Put([]byte{'p', byte(i)}, slices.Concat(parts[i/16], parts[i%16], parts[0], parts[1]))
		store.Put([]byte{'t', byte(i)}, append(bytes.Repeat([]byte{1}, 10_000), byte(i)))
		store.Put([]byte{'z', byte(i)}, slices.Concat([]byte{byte(i)}, make([]byte, 10_000), []byte{1}))
	}
	if pool.Bytes() > 3*chunkSize || pool.pieces.Bytes() > 3*chunkSize {
		t.Errorf("they take %d bytes, and their pieces %d", pool.Bytes(), pool.pieces.Bytes())
	}
}
