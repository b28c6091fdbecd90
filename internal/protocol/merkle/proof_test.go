package merkle

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
)

func TestAPathProvesItsOwnRecordAndNoFalseOne(t *testing.T) {
	eachPair(func(random *rand.Rand, a, b set) {
		store := Open(kv.NewMemory())
		root, other := a.tree(t, store), b.tree(t, store)
		for _, r := range b.records() {
			path, err := store.Prove(root, r.Key)
			value, ok := Check(root, r.Key, path)
			if want, present := a[r.Key]; (err == nil) != present || ok != present || string(value) != want {
				t.Fatalf("got %q (%v), want %q", value, err, want)
			}
			foreign, _ := store.Prove(other, r.Key)
			if _, ok := Check(root, r.Key, foreign); ok && other != root {
				t.Fatal("a path in another tree passes")
			}
			if !ok {
				continue
			}
			node := path[random.IntN(len(path))]
			_, padded := Check(root, r.Key, append(slices.Clone(path), node))
			node[random.IntN(len(node))] ^= 1
			if _, corrupt := Check(root, r.Key, path); corrupt || padded {
				t.Fatal("a path that was tampered with passes")
			}
		}
	})
}
