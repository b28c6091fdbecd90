package chain_test

import (
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// A node that joins again gets a new address, from which the same section lies in another region.
func TestOneSectionIsNotTwoWitnessesToANodeThatMoves(t *testing.T) {
	b := newBuilder()
	b.SplitTo(3)
	v, old := open(t, b, kv.NewMemory(), chain.Neighbourhood), b.At("011")
	v.Inherit([]*chain.Key{old.Key})
	forger := b.Branch()
	for range 8 {
		b.Advance(b.Network.Params.Lifetime / 6)
		b.RenewAll()
	}
	for _, key := range b.Heads() {
		if key.Prefix != old.Prefix {
			v.Inherit([]*chain.Key{key.Key})
		}
	}
	forger.Now = b.Now
	fake := forger.Renew(old)
	proof := chain.Proof{Links: []chain.Link{forger.Last()}, Trail: []chain.Vouch{b.Vouch(b.At("010"), fake.Ref)}}
	add(t, v, b.Now, proof, "needs a trail")
	v.Follow(chaintest.Prefix("110").First(), chain.Neighbourhood)
	add(t, v, b.Now, proof, "needs a trail")
}
