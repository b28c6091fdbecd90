package chain

import (
	"slices"
	"time"
)

// Renewed returns p under the revision that ends last, of those under which its signatures count at a time.
// It returns p, which may be nil, if none outlasts p's own.
//
// So a checkpoint counts for as long as its anchors do, and neither a renewal nor a rival revision that keeps those
// anchors voids it. The anchors do not sign Under, so whoever holds p could have done this.
func (p *Checkpoint) Renewed(n *Network, at time.Time) *Checkpoint {
	if p == nil {
		return nil
	}
	longest := p
	for _, id := range slices.Backward(n.revisionIDs) {
		other := *p
		other.Under = id
		if n.Ends(id).After(n.Ends(longest.Under)) && other.Check(n, at) == nil {
			longest = &other
		}
	}
	return longest
}
