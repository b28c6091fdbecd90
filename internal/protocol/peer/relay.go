package peer

import (
	"math"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// MaxHops bounds a path. It allows for hops taken on an old view of the sections.
const MaxHops = chain.MaxDepth + 8

// Cargo is a message on its way across sections.
type Cargo struct {
	Body []byte // a frame of one message
}

// Code implements the canonical encoding.
func (m *Cargo) Code(c *wire.Coder) { c.Bytes(&m.Body, math.MaxInt) }

// Size is about the most memory that keeping the cargo takes.
func (m *Cargo) Size() int {
	const fixed = 512
	return fixed + len(m.Body)
}

// Packet is cargo for whichever section holds an address. One without a body is only there to be confirmed.
type Packet struct {
	Cargo
	To      address.Address
	Attempt int    // later attempts at a question go to more nodes at each hop
	Salt    uint64 // picks those nodes
	Hops    int
	Path    []Hop // the relays so far, of a first attempt
	Lane    int   // of a parcel, from 1, by which its way and its helper are chosen
	Confirm bool  // the sender wants to hear that this hop has it
	Passed  bool  // a member of the destination has passed it to its leader
	Shared  bool  // it has been given to one of a crew
	Last    int   // the bit, from 1, that a detour corrects after all others
}

// MaxAttempt bounds Packet.Attempt, and MaxLane Packet.Lane.
const (
	MaxAttempt = 255
	MaxLane    = 1<<14 - 1
)

// Code implements the canonical encoding.
func (m *Packet) Code(c *wire.Coder) {
	m.Cargo.Code(c)
	m.To.Code(c)
	wire.Small(c, &m.Attempt, MaxAttempt)
	c.Uint(&m.Salt)
	wire.Small(c, &m.Hops, MaxHops)
	wire.List(c, &m.Path, MaxHops)
	wire.Small(c, &m.Lane, MaxLane)
	c.Bool(&m.Confirm)
	c.Bool(&m.Passed)
	c.Bool(&m.Shared)
	wire.Small(c, &m.Last, address.MaxLen)
}

// Size is about the most memory that keeping the packet takes.
func (m *Packet) Size() int {
	const hop = 128
	return m.Cargo.Size() + len(m.Path)*hop
}

// ID covers all that relays must not change, so an altered copy cannot pass for the original.
func (m *Packet) ID(n *chain.Network) quorum.Hash {
	return n.Digest("packet", &Packet{Cargo: m.Cargo, To: m.To, Attempt: m.Attempt, Salt: m.Salt})
}

// Answer is cargo that retraces a packet's path.
type Answer struct {
	Cargo
	// Subject, if set, asks each relay to extend Trail, which starts at that key.
	Subject *chain.Ref
	Trail   []chain.Vouch
	Packet  quorum.Hash
	Author  *Author // for the widest packets, whose answers relays check
}

// Code implements the canonical encoding.
func (m *Answer) Code(c *wire.Coder) {
	m.Cargo.Code(c)
	wire.Optional(c, &m.Subject)
	wire.List(c, &m.Trail, chain.MaxDepth)
	m.Packet.Code(c)
	wire.Optional(c, &m.Author)
}

// Size is about the most memory that keeping the answer takes.
func (m *Answer) Size() int {
	const vouch = 4 << 10
	return m.Cargo.Size() + len(m.Trail)*vouch
}

// Author shows that an answer comes from a member of the key that is its subject.
type Author struct {
	Node      quorum.PublicKey
	Signature quorum.Signature
	Key       *chain.Key // left out, with the trail, once the receiver has been sent them
}

// Code implements the canonical encoding.
func (m *Author) Code(c *wire.Coder) {
	m.Node.Code(c)
	m.Signature.Code(c)
	wire.Optional(c, &m.Key)
}

// Hop is a node's unsigned note of its part in a delivery, for people to read.
type Hop struct {
	Prefix address.Prefix
	Node   quorum.PublicKey
	Took   time.Duration // for how long the message was its business
}

// Code implements the canonical encoding.
func (m *Hop) Code(c *wire.Coder) {
	m.Prefix.Code(c)
	m.Node.Code(c)
	wire.Small(c, &m.Took, math.MaxInt64)
}

// Confirm says that a packet has reached a member, and names the leader that the member follows.
type Confirm struct {
	Leader quorum.PublicKey
	Crew   []quorum.PublicKey // among which that leader shares parcels, if it is the sender
}

// Code implements the canonical encoding.
func (m *Confirm) Code(c *wire.Coder) {
	m.Leader.Code(c)
	wire.List(c, &m.Crew, quorum.MaxSeats)
}

// Score says how far a member is from the others, on its own word. Lower is better, but zero is unknown.
type Score uint8

// MaxLandmarks bounds the leaders of neighbours by which a section's members are scored.
const MaxLandmarks = 3

// Fullness says which new mail a member's inboxes have room for.
type Fullness uint8

const (
	// TakesParcels has room for any.
	TakesParcels Fullness = iota
	// OnlySigns turns parcels away, but stores what a fellow has taken.
	OnlySigns
	// SignsNone stores no new mail.
	SignsNone
)

// Burden is a member's own word on whether its machine is a place for a leader.
type Burden uint8

const (
	// Unburdened has no objection.
	Unburdened Burden = iota
	// Burdened is much busier than the others, and would rather not lead.
	Burdened
	// Swamped has no CPU to spare where others have, and leads only if no other member can.
	Swamped
)

// Ping measures a round trip, and tells the sender's score and the landmarks that it goes by.
type Ping struct {
	Nonce     uint64
	Score     Score
	Burden    Burden
	Fullness  Fullness
	Landmarks []quorum.PublicKey
}

// Code implements the canonical encoding.
func (m *Ping) Code(c *wire.Coder) {
	c.Uint(&m.Nonce)
	wire.Small(c, &m.Score, math.MaxUint8)
	wire.Small(c, &m.Burden, Swamped)
	wire.Small(c, &m.Fullness, SignsNone)
	wire.List(c, &m.Landmarks, MaxLandmarks)
}

// Pong answers a Ping.
type Pong Ping

// Code implements the canonical encoding.
func (m *Pong) Code(c *wire.Coder) { (*Ping)(m).Code(c) }

// Barred says that the sender has passed over a leader of their section.
type Barred struct {
	Leader quorum.PublicKey
	// Silent says that the sender only suspects that leader, until it answers.
	Silent bool
}

// Code implements the canonical encoding.
func (m *Barred) Code(c *wire.Coder) {
	m.Leader.Code(c)
	c.Bool(&m.Silent)
}
