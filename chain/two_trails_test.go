package chain_test

import (
	"math/bits"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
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
			far := key.Prefix.Shorten(bits.LeadingZeros64(own.Prefix.Distance(key.Prefix)) + 1)
			beyond := func(vouch chain.Vouch) bool { return far.Overlaps(vouch.By.Prefix) }
			if slices.ContainsFunc(second, beyond) || slices.ContainsFunc(first[:len(first)-1], func(vouch chain.Vouch) bool { return !beyond(vouch) }) {
				t.Fatalf("the ways to %v do not keep to their sides of %v", key.Ref, far)
			}
		}
	})
}
