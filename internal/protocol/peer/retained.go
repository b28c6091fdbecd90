package peer

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// AskRetained asks a source's member for the mail that a restored section has given receipts for.
// The asker must be a member of Key.
type AskRetained struct {
	ID     uint64
	Key    chain.Ref
	Before uint64 // a cursor of stream.Retained
}

// Code implements the canonical encoding.
func (m *AskRetained) Code(c *wire.Coder) {
	c.Uint(&m.ID)
	m.Key.Code(c)
	c.Uint(&m.Before)
}

// Retained answers with a page of messages, latest first.
type Retained struct {
	ID       uint64
	Messages []mail.Message
	Next     uint64 // the next page's Before, or zero
}

// Code implements the canonical encoding.
func (m *Retained) Code(c *wire.Coder) {
	c.Uint(&m.ID)
	wire.List(c, &m.Messages, stream.MaxRun)
	c.Uint(&m.Next)
}
