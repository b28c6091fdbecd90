package admission

import (
	"net/netip"
	"testing"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/quorum"
)

func TestANodeWithANewKeyDoesNotShowTheOldKeysTicket(t *testing.T) {
	e := newIssuer(t).env
	holds := func() bool { return NewApplicant(e, netip.Addr{}, address.Prefix{}).holds() }
	a := NewApplicant(e, netip.Addr{}, address.Prefix{})
	a.Ticket = &ticket.Ticket{Claim: limits.NewClaim(e.Net, e.Now, e.Self.Key, ticket.IP{198, 51, 100, 1}, 0)}
	if a.save(); !holds() {
		t.Fatal("it has lost its own ticket")
	}
	if e.Self.Key = (quorum.PublicKey{1}); holds() {
		t.Error("it knocks with the ticket of another key")
	}
}
