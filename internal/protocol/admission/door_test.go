package admission

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
)

func TestAFoundingTicketIsForItsFoundersPlaceAndOneLifetime(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	charter := b.Network.Charter
	if err := ticket.Deal(&charter.First, limits, [32]byte{}); err != nil {
		t.Fatal(err)
	}
	network, err := chain.NewNetwork(charter, b.Network.Scheme)
	if err != nil {
		t.Fatal(err)
	}
	door, founder, expiry := NewDoor(&env.Env{Net: network}), network.Founders[0], network.Founded.Add(limits.Lifetime)
	elsewhere := founder.Address
	elsewhere[0]++
	for name, c := range map[string]struct {
		join peer.Join
		at   time.Time
		good bool
	}{
		"its own place": {peer.Join{Contact: founder.Contact, Address: founder.Address}, expiry.Add(-time.Second), true},
		"too late":      {peer.Join{Contact: founder.Contact, Address: founder.Address}, expiry, false},
		"another place": {peer.Join{Contact: founder.Contact, Address: elsewhere}, network.Founded, false},
		"another node":  {peer.Join{Contact: b.NewNode(address.Prefix{}).Contact}, network.Founded, false},
	} {
		if err := door.Check(c.at, &c.join); (err == nil) != c.good {
			t.Errorf("%s: the door says %v", name, err)
		}
	}
	for issued, want := range map[time.Time]int{expiry.Add(-time.Second): 0, expiry: 1} {
		newcomer := []*ticket.Ticket{{Claim: ticket.Claim{Issued: issued}}}
		if got := ticket.Displaced(ticket.WithFounders(network, network.Founders), 0, newcomer); len(got) != want {
			t.Errorf("a ticket of %v displaces %d founders", issued, len(got))
		}
	}
}
