package chain_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// mustGetOnlyNew restarts a verifier, has it catch up with a key, and fails if it is sent a link that it holds.
func mustGetOnlyNew(t tester, b *chaintest.Builder, prover *chain.Verifier, archive *kv.Memory, reach chain.Reach, key chain.Trusted) {
	t.Helper()
	before := open(t, b, archive.Clone(), reach)
	held := slices.DeleteFunc(catchUp(t, b, prover, open(t, b, archive, reach), key), func(link chain.Link) bool {
		_, ok := before.Successor(link.Parent)
		return !ok
	})
	if len(held) > 0 {
		t.Fatalf("it is sent %d links that it holds", len(held))
	}
}

// followToMerge gives a verifier the links from a key, as far as half of a merge.
func followToMerge(b *chaintest.Builder, prover, v *chain.Verifier, key chain.Trusted) {
	for link, ok := prover.Successor(key.Ref.ID); ok; link, ok = prover.Successor(key.Ref.ID) {
		if _, held := v.Successor(key.Ref.ID); !held {
			_ = v.Adopt([]chain.Link{*link}) // they are real
		}
		if link.Kind.Merges() {
			return
		}
		children, _ := link.Apply(b.Network, key.Key)
		key, _ = prover.Lookup(children[0].ID(b.Network))
	}
}

// Two sections merge and split again. The verifier inherits a later key of one, and then needs the other's, whose chain goes back through both.
func TestAKeyThatWasPassedOverIsStillNamed(t *testing.T) {
	for _, holding := range []string{"half of the merge", "a chain that is pruned"} {
		t.Run(holding, func(t *testing.T) {
			b, archive := newBuilder(), kv.NewMemory()
			zero, one := b.Split(renew(b, b.Genesis(), 3))
			passed, other := b.Split(one)
			b.Split(b.Merge(renew(b, passed, 3), other))
			v, prover := open(t, b, archive, chain.Home), b.Prover()
			v.Inherit([]*chain.Key{zero.Key})
			mend(t, prover, v, zero)
			if holding == "half of the merge" {
				followToMerge(b, prover, v, one)
			} else if err := v.Adopt(b.Links[4:7]); err != nil {
				t.Fatal(err)
			}
			v.Inherit([]*chain.Key{b.At("10").Key})
			if holding == "a chain that is pruned" {
				v.Prune(b.Now.Add(24 * time.Hour))
			}
			mustGetOnlyNew(t, b, prover, archive, chain.Home, b.At("11"))
		})
	}
}

func TestNoLinkThatIsHeldIsSentAgain(t *testing.T) {
	for seed := range 40 {
		h, archive := rapid.Custom(drawHistory).Example(seed), kv.NewMemory()
		prover, v := h.Prover(), open(t, h.Builder, archive, chain.Neighbourhood)
		for range 1 + h.random.IntN(8) {
			key := pick(h.random, pick(h.random, h.moments))
			v.Inherit([]*chain.Key{key.Key})
			if _, ok := v.Lookup(key.Ref.ID); ok && h.random.IntN(3) == 0 {
				mend(t, prover, v, key)
			} else if ok && h.random.IntN(2) == 0 {
				followToMerge(h.Builder, prover, v, key)
			}
		}
		if seed%2 == 0 {
			v.Prune(pick(h.random, pick(h.random, h.moments)).Birth.Add(6 * time.Hour))
		}
		for _, key := range h.Heads() {
			mustGetOnlyNew(t, h.Builder, prover, archive, chain.Neighbourhood, key)
		}
	}
}
