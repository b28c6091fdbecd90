package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// A client that has reached the newest key asks for no further page, and can do nothing without the census.
func TestAFullPageThatEndsAtTheNewestKeyBringsTheCensus(t *testing.T) {
	t.Parallel()
	for links := chain.PageLinks - 2; links <= chain.PageLinks; links++ {
		w := newAgedNetwork(t, 0, 2*chain.PageLinks)
		n := w.nodes[1]
		verifier, err := chain.NewVerifier(w.Network, kv.NewMemory())
		w.must("a verifier", err)
		history := w.genesis.Settled(1).Links
		w.must("its links", verifier.Adopt(history[:len(history)-links]))
		id := w.call(n, call.Prove{Address: n.Address, Known: verifier.Known(address.Prefix{})})
		w.run(time.Second)
		if page := w.events[id][0].(call.Proved); len(page.Proof.Links) != links || page.Census == nil {
			t.Errorf("of %d links it gives %d, and a census: %v", links, len(page.Proof.Links), page.Census != nil)
		}
	}
}
