package peer

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// A section whose state does not fit these is handed over by comparing in pairs.
const (
	// MaxInventory is in leaves, and has room for about 180,000 boxes.
	MaxInventory = 1 << 14
	// MaxLeaves is how many of those a node may differ in.
	MaxLeaves = 1 << 10
	// MaxExcess is how many boxes the members may hold beyond an inventory, each and all together.
	MaxExcess = 1 << 12
)

// Inventory is what the first leader held when it proposed a key's successor.
type Inventory struct {
	Key    chain.Ref
	Leaves []stream.Subtree // which tile the key's prefix
}

// Code implements the canonical encoding.
func (m *Inventory) Code(c *wire.Coder) {
	m.Key.Code(c)
	wire.List(c, &m.Leaves, MaxInventory)
}

// Digest names an inventory, and so its key.
func (m *Inventory) Digest(n *chain.Network) quorum.Hash { return n.Digest("inventory", m) }

// Index is a place in a list.
type Index uint32

// Code implements the canonical encoding.
func (i *Index) Code(c *wire.Coder) { wire.Small(c, i, MaxInventory-1) }

// AskLeaves asks for the boxes in some leaves of an inventory.
type AskLeaves struct {
	Inventory quorum.Hash
	Leaves    []Index
}

// Code implements the canonical encoding.
func (m *AskLeaves) Code(c *wire.Coder) {
	m.Inventory.Code(c)
	wire.List(c, &m.Leaves, MaxLeaves)
}

// Leaves answers an AskLeaves, in its order.
type Leaves struct{ Leaves []stream.Leaf }

// Code implements the canonical encoding.
func (m *Leaves) Code(c *wire.Coder) { wire.List(c, &m.Leaves, MaxLeaves) }

// Excess is a member's signed word that it has sealed an inventory's key, and holds
// nothing but what is in the inventory or listed here. It leaves only once the seal is on disk.
type Excess struct {
	Boxes     []stream.Summary
	Signature quorum.Signature
}

func (m *Excess) codeSigned(c *wire.Coder) { wire.List(c, &m.Boxes, MaxExcess) }

// Code implements the canonical encoding.
func (m *Excess) Code(c *wire.Coder) {
	m.codeSigned(c)
	m.Signature.Code(c)
}

// Digest returns what the member signs.
func (m *Excess) Digest(n *chain.Network, inventory quorum.Hash) quorum.Hash {
	return n.Digest("excess", &inventory, wire.Func(m.codeSigned))
}

// Excesses passes on those of a quorum. They are much alike, so each box is spelt out once.
type Excesses struct {
	Boxes   []stream.Summary
	Members []MemberExcess
}

// Code implements the canonical encoding.
func (m *Excesses) Code(c *wire.Coder) {
	wire.List(c, &m.Boxes, MaxExcess)
	wire.List(c, &m.Members, quorum.MaxSeats)
}

// MemberExcess is one member's Excess, with its boxes by their places in Excesses.
type MemberExcess struct {
	Seat      int
	Boxes     []Index
	Signature quorum.Signature
}

// Code implements the canonical encoding.
func (m *MemberExcess) Code(c *wire.Coder) {
	wire.Small(c, &m.Seat, quorum.MaxSeats-1)
	wire.List(c, &m.Boxes, MaxExcess)
	m.Signature.Code(c)
}
