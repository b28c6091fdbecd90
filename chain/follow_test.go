package chain_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
)

// takeUnopposed does what an anchor does once it has waited for a trail in vain.
func takeUnopposed(v *chain.Verifier, now time.Time) {
	unopposed := func(key chain.Trusted) bool {
		_, ok := v.Unopposed(now, key.Ref)
		return ok
	}
	if key, found := v.Unproved(unopposed); found {
		v.Inherit([]*chain.Key{key.Key})
	}
}

func TestABranchIsUnopposedJustWhileItsKeysAreLive(t *testing.T) {
	for left, want := range map[time.Duration]bool{time.Millisecond: true, 0: false} {
		b := newBuilder()
		v, _ := eight(t, b, chain.Neighbourhood)
		old := b.At("111")
		b.Now = old.Expiry(b.Network).Add(-left)
		key := b.Renew(b.Merge(b.At("110"), b.Change(old)))
		proof, _ := b.Prover().Prove(key.Ref, v.Known(key.Prefix))
		v.Add(b.Now, &proof)
		if _, got := v.Unopposed(b.Now, key.Ref); got != want {
			t.Errorf("with %v left, it is unopposed: %v", left, got)
		}
	}
}

func TestARivalOfAnyLinkOpposesABranch(t *testing.T) {
	for at := range 3 {
		b := newBuilder()
		v, _ := eight(t, b, chain.Neighbourhood)
		var rival chain.Link
		for i := range 3 {
			if former := b.Branch(); i == at {
				former.Change(former.At("111"))
				rival = former.Last()
			}
			b.Renew(b.At("111"))
		}
		v.Add(b.Now, &chain.Proof{Links: last(b, 3)})
		if _, ok := v.Unopposed(b.Now, b.At("111").Ref); !ok {
			t.Fatal("the branch is opposed before its rival has come")
		}
		v.Add(b.Now, &chain.Proof{Links: []chain.Link{rival}})
		if _, ok := v.Unopposed(b.Now, b.At("111").Ref); ok {
			t.Errorf("a rival of link %d does not oppose it", at)
		}
	}
}

func TestAVerifierOfFilesFollowsNoLink(t *testing.T) {
	b := newBuilder()
	v := b.Verifier(home, 0)
	b.Renew(b.Genesis())
	add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "needs a checkpoint")
}
