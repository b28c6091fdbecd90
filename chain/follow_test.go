package chain_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
)

// The prover must know when to leave the trail out, so each case holds Follows against what the verifier does.
func TestADistantLinkNeedsNoTrailJustWhileItsParentIsLive(t *testing.T) {
	for name, c := range map[string]struct {
		left time.Duration // of the life of the verifier's key
		want string
	}{"live": {time.Millisecond, "accepted"}, "expired": {0, "needs a checkpoint"}} {
		for _, reach := range []chain.Reach{chain.Home, chain.Neighbourhood} {
			t.Run(name, func(t *testing.T) {
				b := newBuilder()
				v, _ := eight(t, b, reach)
				old := b.At("111")
				b.Now = old.Expiry(b.Network).Add(-c.left)
				key := b.Renew(b.Merge(b.At("110"), b.Change(old)))
				known := v.Known(key.Prefix)
				if follows := b.Prover().Follows(b.Now, key.Ref, known); follows != (c.want == "accepted") {
					t.Errorf("the prover expects the links to do: %v", follows)
				}
				proof, _ := b.Prover().Prove(key.Ref, known)
				add(t, v, b.Now, proof, c.want)
			})
		}
	}
}

func TestAVerifierThatCouldNotFollowIsGivenATrailWhenItAsksAgain(t *testing.T) {
	b := newBuilder()
	v, _ := eight(t, b, chain.Home)
	forked(t, b, v, "111")
	key := b.Renew(b.At("111"))
	add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "needs a trail")
	if b.Prover().Follows(b.Now, key.Ref, v.Known(key.Prefix)) {
		t.Error("it would be sent nothing, for ever")
	}
}

func TestAVerifierOfFilesFollowsNoLink(t *testing.T) {
	b := newBuilder()
	v := b.Verifier(home, 0)
	b.Renew(b.Genesis())
	add(t, v, b.Now, chain.Proof{Links: last(b, 1)}, "needs a checkpoint")
}
