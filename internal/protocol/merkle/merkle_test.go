package merkle

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// set is the naive twin of a tree.
type set map[Key]string

// randomSet draws keys that often share long prefixes, as one owner's boxes do.
func randomSet(random *rand.Rand, size int) set {
	s := set{}
	for range size {
		key := Key{0, byte(random.IntN(4) << 6), 0, 0, 0, byte(random.IntN(256))}
		key[32] = byte(random.IntN(24))
		s[key] = string(rune('a' + random.IntN(2)))
	}
	return s
}

func (s set) records() (records []Record) {
	for _, key := range slices.SortedFunc(maps.Keys(s), Key.Compare) {
		records = append(records, Record{key, []byte(s[key])})
	}
	return records
}

func (s set) tree(t *testing.T, store Store) quorum.Hash {
	root, err := store.Update(quorum.Hash{}, s.records())
	if err != nil {
		t.Fatal(err)
	}
	return root
}

func eachPair(test func(random *rand.Rand, a, b set)) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		a := randomSet(random, random.IntN(1+int(seed)))
		b := randomSet(random, random.IntN(1+int(seed)))
		for _, r := range a.records() {
			if random.IntN(8) > 0 && seed%2 == 0 {
				b[r.Key] = string(r.Value)
			}
		}
		test(random, a, b)
	}
}

func TestASetHasOneTreeHoweverItWasReached(t *testing.T) {
	eachPair(func(_ *rand.Rand, a, b set) {
		store := Open(kv.NewMemory())
		from, to := a.tree(t, store), b.tree(t, store)
		changes, ok := store.Changes(from, to, len(a)+len(b))
		if got, err := store.Update(from, changes); !ok || err != nil || got != to {
			t.Fatalf("the changes from %d records to %d lead elsewhere: %v", len(a), len(b), err)
		}
		for key := range a {
			if value, err := store.Get(to, key); err != nil || string(value) != b[key] {
				t.Fatalf("got %q, %v; want %q", value, err, b[key])
			}
		}
	})
}

func TestGraftTakesARangeFromAnotherTree(t *testing.T) {
	eachPair(func(random *rand.Rand, a, b set) {
		store := Open(kv.NewMemory())
		within := Range{Key{0, byte(random.IntN(128))}, Key{0, byte(random.IntN(256)), 0, 0, 0, 0x80}}
		want := maps.Clone(a)
		maps.DeleteFunc(want, func(key Key, _ string) bool { return within.contains(key) })
		for key, value := range b {
			if within.contains(key) {
				want[key] = value
			}
		}
		if got, err := store.Graft(a.tree(t, store), b.tree(t, store), within); err != nil || got != want.tree(t, store) {
			t.Fatalf("the graft is wrong: %v", err)
		}
	})
}

// fetch walks a peer's tree, and returns the set that the differences make of a.
func fetch(t *testing.T, mine, theirs Store, a set, root quorum.Hash) (set, error) {
	got := maps.Clone(a)
	for w := mine.Walk(a.tree(t, mine), root, Everything, 7); !w.Ended(); {
		differences, err := w.Next()
		if err != nil {
			return nil, err
		}
		for _, d := range differences {
			if got[d.Key] = string(d.To); len(d.To) == 0 {
				delete(got, d.Key)
			}
		}
		for _, hash := range w.Missing() {
			encoded, _ := theirs.Node(hash)
			mine.Add(encoded)
		}
		w.Resume()
	}
	return got, nil
}

func TestAWalkFetchesAWholeTreeAndASweepKeepsIt(t *testing.T) {
	eachPair(func(_ *rand.Rand, a, b set) {
		disk, theirDisk := kv.NewMemory(), kv.NewMemory()
		mine, theirs := Open(disk), Open(theirDisk)
		root := b.tree(t, theirs)
		if got, err := fetch(t, mine, theirs, a, root); err != nil || !maps.Equal(got, b) {
			t.Fatalf("the differences do not lead to the peer's set: %v", err)
		}
		for cursor := mine.Sweep([]quorum.Hash{root}, nil, 5); cursor != nil; {
			cursor = mine.Sweep([]quorum.Hash{root}, cursor, 5)
		}
		if !slices.Equal(names(disk), names(theirDisk)) {
			t.Fatalf("%d nodes are left of a tree of %d", len(names(disk)), len(names(theirDisk)))
		}
	})
}

func TestTheLargestNodesOfATreeAreTakenOnlyUnderItsRoot(t *testing.T) {
	eachPair(func(_ *rand.Rand, a, b set) {
		theirs, disk := Open(kv.NewMemory()), kv.NewMemory()
		root, other, mine := a.tree(t, theirs), b.tree(t, theirs), Open(disk)
		if root == other {
			return
		}
		if mine.AddBelow(root, theirs.Largest(other, 1)); len(names(disk)) > 0 {
			t.Fatal("another tree's node is stored")
		}
		top := theirs.Largest(root, 5)
		if mine.AddBelow(root, top); len(top) > 5 || len(names(disk)) != len(top) {
			t.Fatalf("%d nodes of %d are stored", len(names(disk)), len(top))
		}
		mine.AddBelow(root, theirs.Largest(root, 2*len(a)))
		if changes, whole := mine.Changes(quorum.Hash{}, root, len(a)); !whole || len(changes) != len(a) {
			t.Fatalf("all nodes give %d records of %d", len(changes), len(a))
		}
	})
}

func names(disk kv.Store) (all []string) {
	disk.Scan([]byte{0}, []byte{0xff}, func(key, _ []byte) bool {
		all = append(all, string(key))
		return true
	})
	return all
}

func TestAMalformedTreeIsRefused(t *testing.T) {
	honest := set{}
	for i := range 40 {
		honest[Key{byte(i % 4 << 4), byte(i)}] = "x"
	}
	for name, spoil := range map[string]func(top *node){
		"a child in another's place": func(top *node) { top.children[0], top.children[1] = top.children[1], top.children[0] },
		"a child twice":              func(top *node) { top.children[9] = top.children[1] },
		"a false count":              func(top *node) { top.children[2].count++ },
		"a branch with one child":    func(top *node) { top.children = [radix]ref{top.children[0]} },
		"a leaf out of order":        func(top *node) { top.records = []Record{{Key{2}, []byte("x")}, {Key{1}, []byte("x")}} },
		"a key twice":                func(top *node) { top.records = []Record{{Key{1}, []byte("x")}, {Key{1}, []byte("y")}} },
		"a branch below itself":      func(top *node) { top.children[0] = ref{honest.tree(t, Open(kv.NewMemory())), len(honest)} },
	} {
		theirs := Open(kv.NewMemory())
		top, _ := theirs.load(honest.tree(t, theirs))
		spoil(top)
		encoded := Node(wire.Encode(top))
		theirs.Add(encoded)
		// A store that has the honest tree must not skip the parts that it knows, if they are misplaced.
		for _, held := range []set{{}, honest} {
			if _, err := fetch(t, Open(kv.NewMemory()), theirs, held, encoded.Hash()); !errors.Is(err, ErrMalformed) {
				t.Errorf("%s: got %v", name, err)
			}
		}
	}
}

// A merge copies only the sibling's mail and its horizon, and then reads the horizon, which most sections lack.
func TestAWalkForOneKeyFetchesAllThatIsNeededToLookItUp(t *testing.T) {
	eachPair(func(_ *rand.Rand, a, b set) {
		source := Open(kv.NewMemory())
		root := b.tree(t, source)
		for _, wanted := range append(a.records()[:min(len(a), 4)], Record{Key: Key{2}}) {
			key, store := wanted.Key, Open(kv.NewMemory())
			for w := store.Walk(quorum.Hash{}, root, Range{key, key}, 0); !w.Ended(); w.Resume() {
				if _, err := w.Next(); err != nil {
					t.Fatal(err)
				}
				for _, hash := range w.Missing() {
					node, _ := source.Node(hash)
					store.Add(node)
				}
			}
			if value, err := store.Get(root, key); err != nil || string(value) != b[key] {
				t.Fatalf("got %q, %v; want %q", value, err, b[key])
			}
		}
	})
}
