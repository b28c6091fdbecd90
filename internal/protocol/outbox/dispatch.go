package outbox

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/outage"
)

// dispatcher sends each offer to members of its destination, for whom it may first have to search (search.go).
type dispatcher struct {
	view
	pending  *pending
	attempts *attempts
	lanes    *lanes
	prober   *outage.Prober
	auditor  *outage.Auditor
	partners *Partners

	// offer makes a new offer, for a delivery that has waited for a search.
	offer func(*pendingDelivery, *chain.Contact)
	// turnStep is the time from one member's turn to the next, when this member's next turn was planned.
	turnStep time.Duration

	searches map[address.Prefix]*search
	again    load.Budget // for searches of sections whose members are known
	mayWiden bool        // no search has begun in this turn
	widening env.Timer   // of the turn's searches
}

// dispatch sends an attempt as an offer.
func (dp *dispatcher) dispatch(at *attempt, to *chain.Contact) {
	dp.makeOffer(at)
	dp.sendOffer(at.delivery, at, to)
}

// dispatchByRelays sends an offer once a cut has ended. It needs no search, and no connection but for its receipt.
func (dp *dispatcher) dispatchByRelays(at *attempt) {
	dp.makeOffer(at)
	at.excused = true
	dp.Relay.Post(at.delivery.stream.Recipient, dp.attempts.label(at), dp.lanes.number(at.delivery))
}

// makeOffer marks an attempt as one, and forgets the oldest of too many.
func (dp *dispatcher) makeOffer(at *attempt) {
	d := at.delivery
	at.offer = true
	surplus := -maxOffers
	for _, other := range d.attempts {
		if other.offer {
			surplus++
		}
	}
	if surplus > 0 {
		oldest := d.attempts[slices.IndexFunc(d.attempts, func(at *attempt) bool { return at.offer })]
		dp.attempts.forget(d, func(at *attempt) bool { return at == oldest })
	}
}

// sendOffer sends an offer to a node, or else to those of its destination's members whose turn it is.
func (dp *dispatcher) sendOffer(d *pendingDelivery, at *attempt, to *chain.Contact) {
	recipient := d.stream.Recipient
	switch members, listed := dp.Trust.Members(recipient); {
	case to != nil:
		at.to = []chain.Contact{*to}
		dp.Relay.SendTo(recipient, dp.attempts.label(at), at.to...)
	case len(members) > 0:
		partners, label := dp.partnersOf(d, members), dp.attempts.label(at)
		if at.to, label.Facing = dp.addressees(d, members, partners), len(partners) > 0; label.Facing {
			dp.partners.offered(at, partners)
		}
		dp.Relay.SendTo(recipient, label, at.to...)
		dp.searchAgain(d, listed)
	default:
		dp.offerUnlisted(at)
	}
}

// partnersOf returns the members that face this one, if it is offering a delivery in its turn.
// On loaded machines offers are kept few, and promise no time.
func (dp *dispatcher) partnersOf(d *pendingDelivery, members []chain.Node) (partners []chain.Contact) {
	if roster := dp.Atlas.Own().Roster; d.offered && roster.Has(dp.Env.Self.Key) && !dp.Env.Lagging() {
		for _, member := range delivery.Facing(members, roster.Seat(dp.Env.Self.Key), len(roster)) {
			partners = append(partners, member.Contact)
		}
	}
	return partners
}

// addressees returns the members of its destination to which a delivery is offered now.
// After a lap the partners may not be enough, since fewer may hold the outbox, or the list of members may be out of date.
func (dp *dispatcher) addressees(d *pendingDelivery, members []chain.Node, partners []chain.Contact) []chain.Contact {
	lap := dp.turnStep * time.Duration(len(dp.Atlas.Own().Roster))
	if len(partners) > 0 && dp.Env.Now.Sub(d.since) < dp.neglectedAfter()+lap && dp.Atlas.Seated() {
		return partners
	}
	if next := dp.untried(d, members); !slices.Contains(partners, next) {
		return append(partners, next)
	}
	return partners
}

// untried returns a member that has not had this node's offer of a delivery yet, or else starts again. It goes
// by the clock, so that all of a node's offers to a section share a connection, and a round there.
func (dp *dispatcher) untried(d *pendingDelivery, members []chain.Node) chain.Contact {
	turn := uint64(dp.Env.Now.UnixNano()/int64(load.Timeout(0)))*primeStride + uint64(dp.Env.Self.Key[0])
	if d.tried.Len() >= len(members) {
		d.tried = 0
	}
	seat := int(turn % uint64(len(members)))
	for d.tried.Has(seat) {
		seat = (seat + 1) % len(members)
	}
	d.tried = d.tried.With(seat)
	return members[seat].Contact
}

// primeStride is larger than any section, so steps of it visit every seat, and not in their order.
const primeStride = 211
