package trust

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
)

// A node that holds a key without its chain can see that a branch steps over it, but has no evidence that would
// convince another. The key's section keeps that chain for good. So it is shown the branch, and makes the evidence.

// showRivals shows each section the branches that have stepped over its keys. Whoever
// kept an old key can sign those without end, so a section is shown one in each renewal interval.
func (t *Trust) showRivals() {
	for _, rival := range t.atlas.NewRivals() {
		maps.DeleteFunc(t.shown, func(_ address.Prefix, at time.Time) bool { return t.env.Now.Sub(at) > t.env.Net.Params.Renewal })
		if _, lately := t.shown[rival.Held.Prefix]; lately {
			continue
		}
		if links := t.atlas.Branch(rival.Other); len(links) > 0 {
			t.shown[rival.Held.Prefix] = t.env.Now
			t.show(rival.Held.Prefix.First(), links, 0)
		}
	}
}

// show sends a branch to the section at an address, at every width. No answer can end that, since
// a hostile relay can make the evidence itself. The answers only pay for the wide packets.
func (t *Trust) show(to address.Address, links []chain.Link, attempt int) {
	if attempt+1 < forwardAttempts {
		t.env.Set(new(env.Timer), t.patience(), func() { t.show(to, links, attempt+1) })
	}
	for page := range slices.Chunk(links, peer.MaxBranch) {
		t.relay.Send(to, &peer.Branch{Links: page}, attempt, func(*peer.Answer) {})
	}
}

// Shown takes a part of such a branch.
func (t *Trust) Shown(arrival *relay.Arrival, m *peer.Branch) {
	if fork, ok := t.atlas.Parting(m.Links); ok {
		t.atlas.OfferFork(fork)
	}
	arrival.Answer(new(peer.Branch), nil)
}
