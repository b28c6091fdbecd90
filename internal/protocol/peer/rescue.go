package peer

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/internal/wire"
)

// Ordered passes on the section's entry in a rescue order.
type Ordered struct{ order.Entry }

// Petition asks an anchor for a checkpoint for the successor of an expired key. The answer is an AnchorVote.
type Petition struct {
	Entry order.Entry
	Next  chain.Statement
	For   chain.Ref // a key that Next makes, or its HalfRef if it is a yield
	// Proof leads from the entry's key to For. It lacks only a refounding, whose certificate is that checkpoint.
	Proof chain.Proof
}

// Code implements the canonical encoding.
func (m *Petition) Code(c *wire.Coder) {
	m.Entry.Code(c)
	m.Next.Code(c)
	m.For.Code(c)
	m.Proof.Code(c)
}

// Stopping tells the members that the sender plans to stop, or answers one that does.
type Stopping struct {
	State  StopState
	Answer bool // the sender wants a Stopping back
}

// StopState is how a member stands with planned stops.
type StopState uint8

// The states.
const (
	Staying    StopState = iota // it is sure of its disk, and plans no stop
	Recovering                  // it has restarted, and is not yet sure of its disk
	Queued                      // it is sure of its disk, and waits for its turn to stop
	Going                       // it stops now
)

// Code implements the canonical encoding.
func (m *Stopping) Code(c *wire.Coder) {
	wire.Small(c, &m.State, Going)
	c.Bool(&m.Answer)
}
