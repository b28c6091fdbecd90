package peer

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// BusyVote is a member's signature towards a mail.Busy.
type BusyVote struct {
	Key       chain.Ref
	Period    time.Time
	Signature quorum.Signature
}

// Code implements the canonical encoding.
func (m *BusyVote) Code(c *wire.Coder) {
	m.Key.Code(c)
	c.Time(&m.Period)
	m.Signature.Code(c)
}

// Busy gives the members their section's word that it is busy.
type Busy struct{ mail.Busy }
