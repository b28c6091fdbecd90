package merkle

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// spoil alters one node somewhere in a tree, and mends the hashes above it. Often it mends the counts too.
func spoil(random *rand.Rand, store Store, hash quorum.Hash) ref {
	n, err := store.load(hash)
	if err != nil {
		return ref{hash, 1}
	}
	a, b := &n.children[random.IntN(radix)], &n.children[random.IntN(radix)]
	for tries := 0; a.count == 0 && tries < 100; tries++ {
		a = &n.children[random.IntN(radix)]
	}
	switch choice := random.IntN(12); {
	case len(n.records) > 0 && choice < 4:
		n.records = n.records[:1+random.IntN(len(n.records))]
	case len(n.records) > 0:
		n.records[random.IntN(len(n.records))].Key[[]int{0, 1, 5, 32}[choice%4]] ^= 1 << random.IntN(8)
	case choice == 0:
		*a, *b = *b, *a
	case choice == 1:
		*b = *a
	case choice == 2:
		a.count = []int{0, 1, leafRecords, leafRecords + 1, maxCount}[random.IntN(5)]
	case choice == 3:
		n.at.depth = random.IntN(digits)
	case choice == 4:
		*a = ref{hash, n.count()}
	case choice == 5:
		return *a
	default:
		if below := spoil(random, store, a.hash); choice == 6 {
			a.hash = below.hash
		} else {
			*a = below
		}
	}
	return store.put(n)
}

// FuzzWalk demands that no operation panics on a spoilt tree, and that a walk ends well only on the one tree of a set.
func FuzzWalk(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random, store := rand.New(rand.NewPCG(seed, 0)), Open(kv.NewMemory())
		held := randomSet(random, random.IntN(200))
		from := held.tree(t, store)
		to, _ := store.Update(from, randomSet(random, random.IntN(30)).records())
		for range 1 + random.IntN(3) {
			to = spoil(random, store, to).hash
		}
		within := Everything
		if random.IntN(2) == 0 {
			within = position{}.child(0).child(0).child(random.IntN(4) << 2).span()
		}
		_, _ = store.Update(to, randomSet(random, 20).records())
		grafted, err := store.Graft(from, to, within)
		walked := store.Compare(from, to, within, func(d Difference) bool {
			if held[d.Key] = string(d.To); len(d.To) == 0 {
				delete(held, d.Key)
			}
			return true
		})
		if walked && (err != nil || grafted != held.tree(t, store)) {
			t.Errorf("a walk has accepted a tree that is not the one of its records: %v", err)
		}
		store.Sweep([]quorum.Hash{to}, nil, 1000)
	})
}

// FuzzNode demands that a node has one spelling.
func FuzzNode(f *testing.F) {
	disk := kv.NewMemory()
	_, _ = Open(disk).Update(quorum.Hash{}, randomSet(rand.New(rand.NewPCG(0, 0)), 30).records())
	disk.Scan(kv.Key(kv.Nodes), kv.Beyond(kv.Key(kv.Nodes)), func(_, value []byte) bool {
		f.Add(slices.Clone(value))
		return true
	})
	f.Fuzz(func(t *testing.T, data []byte) {
		var n node
		if wire.Decode(data, &n) == nil && !slices.Equal(wire.Encode(&n), data) {
			t.Error("a node has two spellings")
		}
		store := Open(kv.NewMemory())
		store.Add(data)
		store.Compare(quorum.Hash{}, Node(data).Hash(), Everything, func(Difference) bool { return true })
		store.Sweep([]quorum.Hash{Node(data).Hash()}, nil, 1)
	})
}
