package peer

import (
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Taken answers an offer that wants it: the addressee has a seat at the destination, and will see to the offer.
type Taken struct {
	Token uint64
	// Withdrawn takes that back, since the addressee has lost its seat.
	Withdrawn bool
}

// Code implements the canonical encoding.
func (m *Taken) Code(c *wire.Coder) {
	c.Uint(&m.Token)
	c.Bool(&m.Withdrawn)
}

// Faced tells the members of a source under which key of its destination the sender has offered an outbox in its turn.
type Faced struct {
	Stream mail.Stream
	Key    quorum.Hash // its ID, or zero if the sender knows of no live key with that census
}

// Code implements the canonical encoding.
func (m *Faced) Code(c *wire.Coder) {
	m.Stream.Code(c)
	m.Key.Code(c)
}
