package peer

import (
	"math"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// MaxItems bounds the claims of one round.
const MaxItems = 256

// Propose asks the members of a key to hold some streams, and to sign for them all at once.
type Propose struct {
	Key    chain.Ref
	Round  uint64
	Items  []Item
	Proofs []chain.Proof // for the items' evidence, if they were news to the coordinator
	Voters quorum.Seats  // the others only take the messages
	Cosign *Cosign
	Short  quorum.Seats // the voters from whom the coordinator wants one more Offer
}

// Code implements the canonical encoding.
func (m *Propose) Code(c *wire.Coder) {
	m.Key.Code(c)
	c.Uint(&m.Round)
	wire.List(c, &m.Items, MaxItems)
	wire.List(c, &m.Proofs, MaxItems)
	m.Voters.Code(c)
	wire.Optional(c, &m.Cosign)
	m.Short.Code(c)
}

// Cosign asks some voters for their shares of a joint signature.
type Cosign struct {
	quorum.Plan
	Nonces []byte // which of its offers each signer is to use
}

// Code implements the canonical encoding.
func (m *Cosign) Code(c *wire.Coder) {
	m.Plan.Code(c)
	c.Bytes(&m.Nonces, quorum.MaxSeats)
	c.Require(len(m.Nonces) == m.Signers.Len(), "not one nonce for each signer")
}

// Offer is a member's first step towards some later joint signature.
type Offer struct {
	Nonce      uint8 // the member's name for it
	Commitment quorum.Commitment
}

// Code implements the canonical encoding.
func (m *Offer) Code(c *wire.Coder) {
	wire.Small(c, &m.Nonce, math.MaxUint8)
	m.Commitment.Code(c)
}

// Item is a claim to sign, with what a member that is up to date needs to make it true.
type Item struct {
	stream.Update
	Position mail.Position
	Full     bool
	Hint     quorum.Hint // for the attestation
	// SecondHand marks an outbox that the coordinator did not take from a client.
	SecondHand bool
}

// Code implements the canonical encoding.
func (m *Item) Code(c *wire.Coder) {
	m.Update.Code(c)
	m.Position.Code(c)
	c.Bool(&m.Full)
	m.Hint.Code(c)
	c.Bool(&m.SecondHand)
}

// Claim returns what the item asks a member to sign.
func (m *Item) Claim() mail.Claim {
	return mail.Claim{Box: m.Box, Stream: m.Stream, Position: m.Position, Full: m.Full}
}

// Vote signs every claim of a round. It leaves only after the sync.
type Vote struct {
	Round     uint64
	Signature quorum.Signature
	Share     *quorum.Share
	Offers    []Offer
}

// Code implements the canonical encoding.
func (m *Vote) Code(c *wire.Coder) {
	c.Uint(&m.Round)
	m.Signature.Code(c)
	wire.Optional(c, &m.Share)
	wire.List(c, &m.Offers, 2)
}

// Decline names the items for which a member cannot sign a round.
type Decline struct {
	Round      uint64
	Objections []Objection
}

// Code implements the canonical encoding.
func (m *Decline) Code(c *wire.Coder) {
	c.Uint(&m.Round)
	wire.List(c, &m.Objections, MaxItems)
}

// Ground is why a member objects to an item.
type Ground uint8

// The grounds.
const (
	Behind   Ground = iota // it lacks earlier messages
	Ahead                  // it has released the position, and no longer knows its hash
	Rival                  // it holds another message with that number
	Unproved               // it is fetching the key behind the evidence, and may vote yet
	Unfit                  // the item is invalid, or over a limit
)

// Objection is one item that a member cannot sign for.
type Objection struct {
	Item   int
	Ground Ground
	Head   uint64 // how far the member holds the stream
}

// Code implements the canonical encoding.
func (m *Objection) Code(c *wire.Coder) {
	wire.Small(c, &m.Item, MaxItems-1)
	wire.Small(c, &m.Ground, Unfit)
	c.Uint(&m.Head)
}

// Release passes on a receipt or an acknowledgement, so that members may drop bodies.
// It brings no links, since it may be only the sender that lacked them.
type Release struct {
	stream.Update
	Hint quorum.Hint // for the receipt
}

// Code implements the canonical encoding.
func (m *Release) Code(c *wire.Coder) {
	m.Update.Code(c)
	m.Hint.Code(c)
}

// Parcel travels in a Packet, from an outbox to the inbox.
type Parcel struct {
	Messages    []mail.Message
	Attestation mail.Attestation
	Links       []chain.Link
	Knows       chain.Ref // the newest of the destination's keys that the source trusts
	WantsTrail  bool      // for the receipt's key, even with no links: the sender lacks that key
}

// Code implements the canonical encoding.
func (m *Parcel) Code(c *wire.Coder) {
	wire.List(c, &m.Messages, stream.MaxRun)
	m.Attestation.Code(c)
	wire.List(c, &m.Links, chain.PageLinks)
	m.Knows.Code(c)
	c.Bool(&m.WantsTrail)
}

// Outcome answers a Parcel. Without a receipt it means that earlier messages are missing.
type Outcome struct {
	Receipt *mail.Attestation
	Links   []chain.Link
}

// Code implements the canonical encoding.
func (m *Outcome) Code(c *wire.Coder) {
	wire.Optional(c, &m.Receipt)
	wire.List(c, &m.Links, chain.PageLinks)
}

// MaxHops bounds a path. It allows for hops taken on an old view of the sections.
const MaxHops = chain.MaxDepth + 8

// Cargo is a message on its way across sections.
type Cargo struct {
	Body []byte // a frame of one message
	// Subject, if set, asks each relay to extend Trail, which starts at that key.
	Subject *chain.Ref
	Trail   []chain.Vouch
}

// Code implements the canonical encoding.
func (m *Cargo) Code(c *wire.Coder) {
	c.Bytes(&m.Body, math.MaxInt)
	wire.Optional(c, &m.Subject)
	wire.List(c, &m.Trail, chain.MaxDepth)
}

// Size is about the most memory that keeping the cargo takes.
func (m *Cargo) Size() int {
	const fixed, vouch = 512, 4 << 10
	return fixed + len(m.Body) + len(m.Trail)*vouch
}

// Packet is cargo for whichever section holds an address.
type Packet struct {
	Cargo
	To      address.Address
	Attempt int    // later attempts go to more nodes at each hop
	Salt    uint64 // picks those nodes
	Hops    int
}

// MaxAttempt bounds Packet.Attempt.
const MaxAttempt = 255

// Code implements the canonical encoding.
func (m *Packet) Code(c *wire.Coder) {
	m.Cargo.Code(c)
	m.To.Code(c)
	wire.Small(c, &m.Attempt, MaxAttempt)
	c.Uint(&m.Salt)
	wire.Small(c, &m.Hops, MaxHops)
}

// ID covers all that relays must not change, so an altered copy cannot pass for the original.
func (m *Packet) ID(n *chain.Network) quorum.Hash {
	fixed := *m
	fixed.Trail, fixed.Hops = nil, 0
	return n.Digest("packet", &fixed)
}

// Answer is cargo that retraces a packet's path.
type Answer struct {
	Cargo
	Packet quorum.Hash
	Path   []Hop   // the answering node first
	Author *Author // for the widest packets, whose answers relays check
}

// Code implements the canonical encoding.
func (m *Answer) Code(c *wire.Coder) {
	m.Cargo.Code(c)
	m.Packet.Code(c)
	wire.List(c, &m.Path, MaxHops+1)
	wire.Optional(c, &m.Author)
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

// Hop is a relay's unsigned note of its part, for people to read.
type Hop struct {
	Prefix address.Prefix
	Node   quorum.PublicKey
	Took   time.Duration
}

// Code implements the canonical encoding.
func (m *Hop) Code(c *wire.Coder) {
	m.Prefix.Code(c)
	m.Node.Code(c)
	wire.Small(c, &m.Took, math.MaxInt64)
}

// Chase asks a next hop whether it has a packet whose answer is late.
type Chase struct{ Packet quorum.Hash }

// Code implements the canonical encoding.
func (m *Chase) Code(c *wire.Coder) { m.Packet.Code(c) }

// Sighting says that it has. Another follows if the packet turns out to have reached its section.
type Sighting struct {
	Packet  quorum.Hash
	Arrived bool
}

// Code implements the canonical encoding.
func (m *Sighting) Code(c *wire.Coder) {
	m.Packet.Code(c)
	c.Bool(&m.Arrived)
}

// Ping measures a round trip.
type Ping struct{ Nonce uint64 }

// Code implements the canonical encoding.
func (m *Ping) Code(c *wire.Coder) { c.Uint(&m.Nonce) }

// Pong answers a Ping.
type Pong Ping

// Code implements the canonical encoding.
func (m *Pong) Code(c *wire.Coder) { c.Uint(&m.Nonce) }

// Stuck says that an outbox's receipt is overdue. It gives the certificate of
// acceptance, so that no other member need run a round for it.
type Stuck struct{ mail.Attestation }
