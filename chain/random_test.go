package chain_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

// history is a random DAG whose heads are all live, and whose first key is not.
type history struct {
	*chaintest.Builder
	moments [][]chain.Trusted // the heads after each event
	random  *rand.Rand
}

func drawHistory(t *rapid.T) *history {
	h := &history{Builder: newBuilder(), random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))}
	h.Rooted = true
	h.Advance(24 * time.Hour)
	splits := rapid.IntRange(1, 3).Draw(t, "weight of splits")
	for range rapid.SampledFrom([]int{3, 10, 40, 150, 400}).Draw(t, "events") {
		h.Advance(time.Duration(h.random.IntN(3600)) * time.Second)
		h.happen(pick(h.random, h.Heads()), h.random.IntN(9+splits))
		h.moments = append(h.moments, h.Heads())
	}
	h.RenewAll()
	return h
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (h *history) happen(key chain.Trusted, event int) {
	zero, one := h.Head(key.Prefix.Parent().First()), h.Head(key.Prefix.Parent().Last())
	switch {
	case event < 3 && zero.Prefix == one.Prefix.Sibling() && zero.Ref != one.Ref:
		h.Merge(zero, one)
	case event == 3 && key.Allows(chain.Ask):
		h.Ask(key)
	case event >= 9 && !key.Pledged():
		h.Split(key)
	case event%2 == 0:
		h.Change(key)
	default:
		h.Renew(key)
	}
}

func TestFragmentsInAnyOrderGiveTheSameHeads(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		var fragments []chain.Proof
		for start := 0; start < len(h.Links); {
			end := min(len(h.Links), start+1+h.random.IntN(100))
			fragments = append(fragments, chain.Proof{Links: h.Links[max(0, start-h.random.IntN(20)):end]})
			start = end
		}
		for _, key := range h.Heads() {
			fragments = append(fragments, chain.Proof{Trail: h.Trail(home, key.Ref)}, chain.Proof{Trail: h.SecondTrail(home, key.Ref)})
		}
		fragments = append(fragments, chain.Proof{Checkpoint: h.Checkpoint(h.Head(home).Ref)})

		for _, reach := range []chain.Reach{chain.Home, chain.Neighbourhood} {
			archive := kv.NewMemory()
			v := open(t, h.Builder, archive, reach)
			// What was not yet provable comes again, as a sender would send it again.
			waiting := slices.Clone(fragments)
			for round := 0; len(waiting) > 0; round++ {
				if round > len(fragments) {
					t.Fatalf("%d fragments are never accepted", len(waiting))
				}
				h.random.Shuffle(len(waiting), func(i, j int) { waiting[i], waiting[j] = waiting[j], waiting[i] })
				waiting = slices.DeleteFunc(waiting, func(proof chain.Proof) bool {
					_, err := v.Add(h.Now, &proof)
					if err != nil && !errors.As(err, new(*chain.MissingError)) {
						t.Fatalf("a real fragment is refused: %v", err)
					}
					return err == nil
				})
			}
			same(t, v.Heads(everywhere), h.Heads()...)
			same(t, open(t, h.Builder, archive, reach).Heads(everywhere), h.Heads()...)
			if gap, ok := v.Gap(h.Head(home).Ref); ok {
				t.Fatalf("a gap at %v", gap)
			}
		}
	})
}

// ancestors returns the parents of all the links behind a key.
func ancestors(prover *chain.Verifier, key chain.Trusted, found map[quorum.Hash]bool) map[quorum.Hash]bool {
	parents, _ := prover.Parents(key.Key)
	for _, parent := range parents {
		if !found[parent.Ref.ID] {
			found[parent.Ref.ID] = true
			ancestors(prover, parent, found)
		}
	}
	return found
}

func TestProverSendsExactlyWhatIsLacking(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		prover, v := h.Prover(), open(t, h.Builder, kv.NewMemory(), chain.Home)
		had := map[quorum.Hash]bool{}
		if rapid.Bool().Draw(t, "inherits") {
			for _, key := range pick(h.random, h.moments) {
				v.Inherit([]*chain.Key{key.Key})
				ancestors(prover, key, had)
			}
		}
		targets := h.Heads()
		h.random.Shuffle(len(targets)-1, func(i, j int) { targets[i+1], targets[j+1] = targets[j+1], targets[i+1] })
		for _, key := range targets {
			lacking := ancestors(prover, key, map[quorum.Hash]bool{})
			for _, link := range catchUp(t, h.Builder, prover, v, key) {
				if had[link.Parent] || !lacking[link.Parent] {
					t.Fatalf("a %v link was sent in vain for %v", link.Kind, key.Ref)
				}
				had[link.Parent] = true
			}
			for id := range lacking {
				if !had[id] {
					t.Fatalf("%v is trusted without the link from %v", key.Ref, id)
				}
			}
			if proof, ok := prover.Prove(key.Ref, v.Known(key.Prefix)); !ok || !proof.Empty() {
				t.Fatalf("a receiver that has caught up is sent %d links", len(proof.Links))
			}
		}
		same(t, v.Heads(everywhere), h.Heads()...)
	})
}

func TestKeysInheritedFromAnyTimes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		archive := kv.NewMemory()
		prover, v := h.Prover(), open(t, h.Builder, archive, chain.Neighbourhood)
		given := []chain.Trusted{h.Genesis()}
		for range rapid.IntRange(1, 12).Draw(t, "keys") {
			key := pick(h.random, pick(h.random, h.moments))
			v.Inherit([]*chain.Key{key.Key})
			given = append(given, key)
		}
		v = open(t, h.Builder, archive, chain.Neighbourhood)
		for _, key := range slices.Concat(given, h.Heads()) {
			for _, a := range []address.Address{key.Prefix.First(), key.Prefix.Last()} {
				newest := h.Genesis()
				for _, key := range given {
					if key.Prefix.Contains(a) && key.Generation > newest.Generation {
						newest = key
					}
				}
				same(t, []chain.Trusted{v.Head(a)}, newest)
			}
		}
		for _, key := range h.Heads() {
			catchUp(t, h.Builder, prover, v, key)
			mend(t, prover, v, key)
		}
		same(t, v.Heads(everywhere), h.Heads()...)
		for _, link := range h.Links {
			if _, ok := v.Successor(link.Parent); !ok {
				t.Fatalf("the mended history lacks a %v link", link.Kind)
			}
		}
	})
}

// TestNoFakeIsEverAccepted lets the holders of all expired keys speak first, and between pages.
func TestNoFakeIsEverAccepted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		prover, genuine := h.Prover(), map[quorum.Hash]bool{}
		for _, key := range h.Heads() {
			ancestors(prover, key, genuine)[key.Ref.ID] = true
		}
		archives := [2]*kv.Memory{kv.NewMemory(), kv.NewMemory()}
		seed := h.random.Uint64()
		for _, archive := range archives {
			v, random := open(t, h.Builder, archive, chain.Neighbourhood), rand.New(rand.NewPCG(seed, 1))
			attack := func() {
				old := pick(random, append(slices.Clone(pick(random, h.moments)), h.Genesis()))
				if old.Live(h.Network, h.Now) {
					return
				}
				attacker := h.Branch()
				attacker.Now = h.Now.Add(time.Duration(1+random.IntN(1000)) * time.Millisecond)
				fake := attacker.Renew(attacker.Renew(old))
				v.Add(h.Now, &chain.Proof{Links: attacker.Links[len(h.Links):], Trail: []chain.Vouch{h.Vouch(old, fake.Ref)}})
				for _, key := range v.Heads(everywhere) {
					if !genuine[key.Ref.ID] {
						t.Fatalf("the fake key %v is a head", key.Ref)
					}
				}
			}
			for _, key := range h.Heads() {
				attack()
				catchUp(t, h.Builder, prover, v, key, attack, attack)
			}
			same(t, v.Heads(everywhere), h.Heads()...)
		}
		if dump(archives[0]) != dump(archives[1]) {
			t.Fatalf("the same calls left different archives")
		}
	})
}
