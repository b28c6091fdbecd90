package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// newStaleTree starts a section under each prefix. All their keys of distant sections have expired. The first node is the only anchor.
func newStaleTree(t testing.TB, prefixes []string) *network {
	params := chain.DefaultParams()
	params.MinSeats, params.SplitSeats, params.MaxSeats, params.Batch = seats-1, seats, seats+1, 0
	w := &network{TB: t, now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), events: map[call.ID][]call.Event{}}
	config := genesis.Config{Name: "core", Params: params, Scheme: quorum.Ed25519(), Now: w.now, Links: 9}
	for i := range seats * len(prefixes) {
		n := w.add(address.Address{chaintest.Prefix(prefixes[i/seats]).First()[0], byte(i)})
		config.Nodes = append(config.Nodes, genesis.Node{Secret: n.secret, Endpoint: n.Endpoint, Address: n.Address, Anchor: i == 0, Stale: i >= seats})
	}
	w.found(config)
	return w
}

func identityIn(prefix string) *quorum.Secret {
	for i := 0; ; i++ {
		if s := secret("identity", i); chaintest.Prefix(prefix).Contains(mail.AddressOf(s.Public())) {
			return s
		}
	}
}

// Each end lacks a live key of the other, and one of the two ways between them leads through section 10.
func TestADarkSectionOnOneOfTwoWaysDelaysNoMailPastTheDeadline(t *testing.T) {
	t.Parallel()
	w := newStaleTree(t, []string{"000", "10", "01", "001", "1100", "111", "1101"})
	stop(w.nodes[seats : 2*seats])
	sender := identityIn("1101")
	s := writer{net: w.Network, secret: sender, stream: mail.Stream{Sender: sender.Public(), Recipient: mail.AddressOf(identityIn("001").Public())}}
	id := w.call(w.nodes[6*seats+1], call.Send{Messages: s.write(1, 1)})
	if w.run(30 * time.Second); w.outcome(id) != nil {
		t.Errorf("after 30 s: %v", w.outcome(id))
	}
}

// With no anchor and one way, no section takes a branch from an expired key. So each must keep the other's key live.
func TestHealthySectionsKeepEachOthersKeysBesideADarkOneWithNoAnchor(t *testing.T) {
	t.Parallel()
	renewals := map[time.Duration]time.Duration{48 * time.Second: 8 * time.Second, time.Minute: 2 * time.Second}
	for lifetime, renewal := range renewals {
		for dark := 1; dark <= 2; dark++ {
			t.Run(fmt.Sprint(lifetime, "/", dark), func(t *testing.T) {
				t.Parallel()
				w := newAlteredNetwork(t, 2, func(c *genesis.Config) {
					c.Params.Lifetime, c.Params.Renewal, c.Params.Grace = lifetime, renewal, 4*time.Second
					c.Params.Skew = time.Second
					c.Nodes[0].Anchor, c.Nodes[dark*seats].Anchor = false, true
				})
				w.must("the first letter", w.sendOnce(0))
				stop(w.nodes[dark*seats:][:seats])
				w.run(3 * lifetime)
				s := w.writer(1)
				id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
				w.run(30 * time.Second)
				w.must("the second letter", w.outcome(id))
			})
		}
	}
}
