package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A member gives notice, so that its section must merge, and then asks the sibling for a place. A node that restarts
// does that, since it forgets that it was leaving. With that node the merged section is large enough to split again.
func TestANoticeOfLeavingOutlastsAMerge(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 7, 20} {
		for side := range 2 {
			t.Run(fmt.Sprintf("side %d of %d seats", side, size), func(t *testing.T) {
				t.Parallel()
				w, yields := newTightNetwork(t, size), map[quorum.Hash]bool{}
				w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
					if linked, ok := m.(*peer.Linked); ok && linked.Kind == chain.Yield {
						yields[linked.Parent] = true
					}
					return true
				}
				leaver, fellows := w.nodes[side*size], w.nodes[side*size+1:][:size-1]
				notice := &peer.Leave{Node: leaver.Key}
				notice.Signature = w.Sign(leaver.secret, notice.Digest(w.Network, leaver.Address))
				for _, n := range fellows {
					w.send(leaver.Key, n.Key, notice)
				}
				for i := 0; i < 120 && len(yields) < 2; i++ {
					w.run(time.Second)
				}
				if len(yields) != 1 {
					t.Fatalf("the sections have merged %d times", len(yields))
				}
				id := w.post(w.nodes[1])
				w.run(10 * time.Second)
				w.must("a message afterwards", w.outcome(id))
			})
		}
	}
}

// newTightNetwork has two sections of a size that is both the least for a section and enough for a split.
func newTightNetwork(t *testing.T, size int) *network {
	params := chain.DefaultParams()
	params.MinSeats, params.SplitSeats, params.MaxSeats, params.Batch = size, size, size+4, 0
	w := &network{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), events: map[call.ID][]call.Event{}}
	config := genesis.Config{Name: "core", Params: params, Scheme: quorum.Ed25519(), Now: w.now, Links: 1}
	for i := range 2 * size {
		n := w.add(address.Address{byte(i / size << 7), byte(i)})
		founder := genesis.Node{Secret: n.secret, Endpoint: n.Endpoint, Address: n.Address, Anchor: i == 0}
		config.Nodes = append(config.Nodes, founder)
	}
	w.found(config)
	return w
}
