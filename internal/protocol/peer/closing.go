package peer

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// MaxClosing bounds the streams of one AskClose.
const MaxClosing = 1024

// Short tells the other members that the sender needs the room of the finished boxes before some epochs.
type Short struct {
	Before [2]mail.Epoch
	// Refusing says that the sender already refuses some mail. It is only for the status.
	Refusing bool
}

// Code implements the canonical encoding.
func (m *Short) Code(c *wire.Coder) {
	m.Before[mail.Outbox].Code(c)
	m.Before[mail.Inbox].Code(c)
	c.Bool(&m.Refusing)
}

// AskClose asks a source to close some streams, and to say which of them it has closed.
type AskClose struct {
	Streams []mail.Stream
	// Attestation is that of their recipients' section, for the youngest of them, at Position.
	Attestation mail.Attestation
}

// Code implements the canonical encoding.
func (m *AskClose) Code(c *wire.Coder) {
	m.codeStreams(c)
	m.Attestation.Code(c)
}

func (m *AskClose) codeStreams(c *wire.Coder) { wire.List(c, &m.Streams, MaxClosing) }

// Position returns the one by which a claim names the streams.
func (m *AskClose) Position(n *chain.Network) mail.Position {
	return mail.ClosingPosition(n.Digest("closing", wire.Func(m.codeStreams)))
}

// Closed is a source's answer: an attestation at mail.ClosedPosition for each stream, all from one round.
type Closed struct {
	Attestations []mail.Attestation
}

// Code implements the canonical encoding.
func (m *Closed) Code(c *wire.Coder) { wire.List(c, &m.Attestations, MaxItems) }
