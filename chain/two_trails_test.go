package chain_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/kv"
)

// Otherwise a stale section would need the anchors in some trees.
func TestTwoWaysThatShareNoSectionLeadToEverySection(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		v, own := open(t, h.Builder, kv.NewMemory(), chain.Home), h.Head(home)
		v.Inherit([]*chain.Key{own.Key})
		for _, key := range h.Heads() {
			if key.Ref == own.Ref {
				continue
			}
			first, second := h.Trail(home, key.Ref), h.SecondTrail(home, key.Ref)
			if err := v.CheckTrail(h.Now, key.Ref, second); err != nil {
				t.Fatalf("the second trail to %v: %v", key.Ref, err)
			}
			for _, vouch := range first[:len(first)-1] {
				if slices.ContainsFunc(second, func(other chain.Vouch) bool { return other.By.Prefix == vouch.By.Prefix }) {
					t.Fatalf("both ways to %v pass through %v", key.Ref, vouch.By.Prefix)
				}
			}
		}
	})
}
