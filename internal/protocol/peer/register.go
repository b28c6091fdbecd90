package peer

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/register/entry"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Register asks an anchor about a bound key's successor. Anchors also pass it on to each other.
// While the key is live, one without a Claim is answered with Reachable. Any other is answered with Registered or
// Overtaken, if at all.
type Register struct {
	Key   chain.Ref
	Home  address.Address // the asker's, which says in which child of a split it belongs
	Claim *entry.Claim
	// Yield is the sibling's, which the key is about to absorb. It is answered with Reachable.
	Yield *chain.Step
	// Stalled asks for a refounding, and Census is the key's.
	Stalled *entry.Word
	Census  *chain.Census
}

// Code implements the canonical encoding.
func (m *Register) Code(c *wire.Coder) {
	m.Key.Code(c)
	m.Home.Code(c)
	wire.Optional(c, &m.Claim)
	wire.Optional(c, &m.Yield)
	wire.Optional(c, &m.Stalled)
	wire.Optional(c, &m.Census)
}

// Reachable has one anchor's word that it would enter a key's successor or, from a member, enough anchors' words.
type Reachable struct {
	Key   chain.Ref
	Yield bool // the words are that they hold the sibling's yield, and so would enter its absorption
	Words []entry.Word
}

// Code implements the canonical encoding.
func (m *Reachable) Code(c *wire.Coder) {
	m.Key.Code(c)
	c.Bool(&m.Yield)
	wire.List(c, &m.Words, quorum.MaxSeats)
}

// Intent is a member's signature that it has decided a bound key's successor.
type Intent struct {
	Key       chain.Ref
	Signature quorum.Signature
	Again     bool // the sender has waited a while, and wants the entry if there is one
}

// Code implements the canonical encoding.
func (m *Intent) Code(c *wire.Coder) {
	m.Key.Code(c)
	m.Signature.Code(c)
	c.Bool(&m.Again)
}

// Registered is an anchor's signature toward an entry.
type Registered struct {
	entry.Succession
	Signature quorum.Signature
	// Checkpoints has a signature for each of the succession's Targets, if the parent has expired.
	Checkpoints []quorum.Signature
}

// Code implements the canonical encoding.
func (m *Registered) Code(c *wire.Coder) {
	m.Succession.Code(c)
	m.Signature.Code(c)
	wire.List(c, &m.Checkpoints, 2)
}

// Entered passes on an entry.
type Entered struct{ entry.Entry }

// Overtaken tells a node whose key has expired of a later key at its address, which has expired too.
// The signature is toward a checkpoint.
type Overtaken struct {
	Key       chain.Key
	Signature quorum.Signature
}

// Code implements the canonical encoding.
func (m *Overtaken) Code(c *wire.Coder) {
	m.Key.Code(c)
	m.Signature.Code(c)
}

// RegisterBallot is a step in the anchors' agreement on an expired key's successor.
type RegisterBallot struct {
	Key     chain.Ref
	Message agreement.Message
}

// Code implements the canonical encoding.
func (m *RegisterBallot) Code(c *wire.Coder) {
	m.Key.Code(c)
	m.Message.Code(c)
}

// AskRegister asks another anchor for its entries, from some prefix on.
type AskRegister struct{ From address.Prefix }

// Code implements the canonical encoding.
func (m *AskRegister) Code(c *wire.Coder) { m.From.Code(c) }

// PageEntries bounds a RegisterPage to about 100 KB.
const PageEntries = 64

// RegisterPage answers an AskRegister.
type RegisterPage struct {
	From    address.Prefix
	Entries []Entered
	Next    *address.Prefix // nil on the last page
	// Since says that the anchor has forgotten no successor of a key that was made after then.
	Since time.Time
}

// Code implements the canonical encoding.
func (m *RegisterPage) Code(c *wire.Coder) {
	m.From.Code(c)
	wire.List(c, &m.Entries, PageEntries)
	wire.Optional(c, &m.Next)
	c.Time(&m.Since)
}
