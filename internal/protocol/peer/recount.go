package peer

import (
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// AskHashes asks a fellow member for the hashes of an outbox's messages after one number, and up to another.
type AskHashes struct {
	Token       uint64
	Stream      mail.Stream
	After, Last uint64
}

// Code implements the canonical encoding.
func (m *AskHashes) Code(c *wire.Coder) {
	c.Uint(&m.Token)
	m.Stream.Code(c)
	c.Uint(&m.After)
	c.Uint(&m.Last)
}

// Hashes answers that with those that the member has.
type Hashes struct {
	Token uint64
	Steps []Hashed
}

// Code implements the canonical encoding.
func (m *Hashes) Code(c *wire.Coder) {
	c.Uint(&m.Token)
	wire.List(c, &m.Steps, mail.Window)
}

// Hashed is what an outbox remembers of a delivered message.
type Hashed struct {
	Position mail.Position
	Content  quorum.Hash
}

// Code implements the canonical encoding.
func (h *Hashed) Code(c *wire.Coder) {
	h.Position.Code(c)
	h.Content.Code(c)
}
