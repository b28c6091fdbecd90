package peer

import (
	"math"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Apply asks an anchor to dial the sender back, and then to sign a claim, if there is one.
type Apply struct {
	IP    ticket.IP
	Port  int
	Claim *ticket.Claim
}

// Code implements the canonical encoding.
func (m *Apply) Code(c *wire.Coder) {
	c.Fixed(m.IP[:])
	wire.Small(c, &m.Port, math.MaxUint16)
	wire.Optional(c, &m.Claim)
}

// Dialled answers an Apply. An empty one comes at once, and a full one if the sender could be dialled.
type Dialled struct {
	// Waits says for each slot how much longer the address must go on answering.
	Waits []Wait
	// Claim is the last that the anchor has signed for the node. The signature leaves only once that is on disk.
	Claim     *ticket.Claim
	Signature quorum.Signature

	// Seat is the section whose roster has the node. It comes only in the answer before the dial.
	Seat *address.Prefix
}

// Wait is a duration.
type Wait time.Duration

// Code implements the canonical encoding.
func (w *Wait) Code(c *wire.Coder) { wire.Small(c, w, math.MaxInt64) }

// Code implements the canonical encoding.
func (m *Dialled) Code(c *wire.Coder) {
	wire.List(c, &m.Waits, ticket.MaxSlots)
	if wire.Optional(c, &m.Claim); m.Claim != nil {
		m.Signature.Code(c)
	}
	wire.Optional(c, &m.Seat)
}

// Draw shows an anchor a certified claim, and asks for its VRF proofs.
type Draw struct{ ticket.Ticket }

// Drawn has those that the anchor can make.
type Drawn struct{ ticket.Ticket }

// Keep asks another anchor to keep a claim's certificate, and none other for its slot.
type Keep struct{ ticket.Ticket }

// Kept says that it does. It leaves only after the sync.
type Kept struct{ ticket.Claim }

// AskTickets asks another anchor for the certificates that it keeps, from one address on.
type AskTickets struct {
	Session uint64
	From    ticket.IP
}

// Code implements the canonical encoding.
func (m *AskTickets) Code(c *wire.Coder) {
	c.Uint(&m.Session)
	c.Fixed(m.From[:])
}

// PageTickets is where a page ends, with the address that reaches it.
const PageTickets = 64

// Tickets answers with a page of them.
type Tickets struct {
	AskTickets
	Tickets []ticket.Ticket
	Next    ticket.IP   // where the next page begins, or zero
	Sure    bool        // it has copied enough of the others since it started
	Under   quorum.Hash // the latest revision that it has
}

// Code implements the canonical encoding.
func (m *Tickets) Code(c *wire.Coder) {
	m.AskTickets.Code(c)
	wire.List(c, &m.Tickets, PageTickets+ticket.MaxSlots)
	c.Fixed(m.Next[:])
	c.Bool(&m.Sure)
	m.Under.Code(c)
}
