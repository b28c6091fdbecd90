package peer

import (
	"bytes"
	"math"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Join asks for a place among a section's reserves.
type Join struct {
	Contact chain.Contact
	Address address.Address
	Ticket  *ticket.Ticket // nil if the network is open
	// Pledge is zero unless the node comes with a section that has asked to merge, and is then that section's.
	// Otherwise a leader could list the node at the endpoints of any Join that it had ever signed.
	Pledge quorum.Hash
	// Signature covers all of the above. It is also the proof of possession that attestations need: see quorum.Domain.Summed.
	Signature quorum.Signature
}

func (m *Join) codeSigned(c *wire.Coder) {
	m.Contact.Code(c)
	m.Address.Code(c)
	wire.Optional(c, &m.Ticket)
	m.Pledge.Code(c)
}

// Node returns what a census is to list.
func (m *Join) Node() chain.Node {
	node := chain.Node{Contact: m.Contact, Address: m.Address}
	if m.Ticket != nil {
		node.Expires = m.Ticket.Expires
	}
	return node
}

// Equal reports whether two requests are the same.
func (m *Join) Equal(other *Join) bool { return bytes.Equal(wire.Encode(m), wire.Encode(other)) }

// Code implements the canonical encoding.
func (m *Join) Code(c *wire.Coder) {
	m.codeSigned(c)
	m.Signature.Code(c)
}

// Digest returns what a newcomer signs.
func (m *Join) Digest(n *chain.Network) quorum.Hash { return n.Digest("join", wire.Func(m.codeSigned)) }

// Signed reports whether the newcomer itself asks for this place, at these endpoints.
func (m *Join) Signed(n *chain.Network) bool {
	return n.Possessed(m.Contact.Key, m.Digest(n), m.Signature)
}

// Leave gives up a place.
type Leave struct {
	Node      quorum.PublicKey
	Signature quorum.Signature
}

// Code implements the canonical encoding.
func (m *Leave) Code(c *wire.Coder) {
	m.Node.Code(c)
	m.Signature.Code(c)
}

// Digest returns what a leaver signs. It names the address, the end of which a node draws
// anew for each admission, so it cannot be replayed against one that has joined again.
func (m *Leave) Digest(n *chain.Network, place address.Address) quorum.Hash {
	return n.Digest("leave", &place)
}

// Prepare asks the nodes of a section to copy a snapshot of the leader's state, and then for their Ready.
type Prepare struct {
	Key      chain.Ref
	Snapshot Tree
	// Final says that it was taken under the throttle, so that members should hold little beyond it.
	Final bool
}

// Code implements the canonical encoding.
func (m *Prepare) Code(c *wire.Coder) {
	m.Key.Code(c)
	m.Snapshot.Code(c)
	c.Bool(&m.Final)
}

// Ready is a node's signed word that it is synced and could take a seat. A member's is
// also its request to close the key, and reports who has fallen silent, and who is knocking with a good ticket.
type Ready struct {
	Node      quorum.PublicKey
	Time      time.Time   // by a member's clock, which bounds the successor's birth
	Rooted    bool        // it holds the section's whole ancestry
	Sibling   quorum.Hash // the sibling's key or yielding statement whose state it holds, or zero
	Silent    []quorum.PublicKey
	Recent    []quorum.Hash  // the digests of the Joins at its door whose tickets are good, and a token if it has forgotten what it signed
	Moved     *chain.Contact // where the next census is to list it, if not where this one does
	Signature quorum.Signature
	// Commitment is a member's first step towards signing the link jointly. It is not signed, and only the leader needs it.
	Commitment *quorum.Commitment
}

// These bound one report. Any more wait for the next link.
const (
	MaxSilent = 32
	MaxRecent = 64
)

func (m *Ready) codeSigned(c *wire.Coder) {
	m.Node.Code(c)
	c.Time(&m.Time)
	c.Bool(&m.Rooted)
	m.Sibling.Code(c)
	wire.List(c, &m.Silent, MaxSilent)
	wire.List(c, &m.Recent, MaxRecent)
	wire.Optional(c, &m.Moved)
	c.Require(m.Moved == nil || m.Moved.Key == m.Node, "another node's contact")
}

// Code implements the canonical encoding.
func (m *Ready) Code(c *wire.Coder) {
	m.codeSigned(c)
	m.Signature.Code(c)
	wire.Optional(c, &m.Commitment)
}

// Digest returns what the node signs, under a section key.
func (m *Ready) Digest(n *chain.Network, key quorum.Hash) quorum.Hash {
	return n.Digest("ready", &key, wire.Func(m.codeSigned))
}

// Level tells the members how near to theirs the sender's state is, before a key is sealed. It promises nothing.
type Level struct {
	Key   chain.Ref
	Stage Stage
	// Root is the snapshot that the sender is near or, from Copying on, the tree that it offers.
	Root quorum.Hash
	// Holds are the latest offers that it has stored, by seat.
	Holds []quorum.Hash
	// Open says that it no longer keeps back its Ready.
	Open bool
	// Drain asks the coordinators to take no new mail for a moment. It counts only from the leader.
	Drain bool
}

// Stage is how far the sender of a Level has come.
type Stage uint8

// The stages. Only the last two alternate.
const (
	Started Stage = iota // it knows that a handover is wanted
	Near                 // it holds the leader's snapshot and little else
	Copying              // it lacks some member's offer, or some member lacks its own
	Done                 // neither is so
)

// Code implements the canonical encoding.
func (m *Level) Code(c *wire.Coder) {
	m.Key.Code(c)
	wire.Small(c, &m.Stage, Done)
	m.Root.Code(c)
	wire.List(c, &m.Holds, quorum.MaxSeats)
	c.Bool(&m.Open)
	c.Bool(&m.Drain)
}

// Close shows the Readies of a quorum. A member that sees them seals the key, and answers with a Report.
type Close struct {
	Key      chain.Ref
	Snapshot quorum.Hash
	Readies  []Ready
	SealOnly bool // the sender wants no Report
}

// Code implements the canonical encoding.
func (m *Close) Code(c *wire.Coder) {
	m.Key.Code(c)
	m.Snapshot.Code(c)
	wire.List(c, &m.Readies, quorum.MaxSeats)
	c.Bool(&m.SealOnly)
}

// Report is a member's signed word that it has sealed a key, and that a tree
// covers all that it has signed for. It leaves only once the seal is on disk.
type Report struct {
	Key       chain.Ref
	State     Tree
	Signature quorum.Signature
}

// Code implements the canonical encoding.
func (m *Report) Code(c *wire.Coder) {
	m.Key.Code(c)
	m.State.Code(c)
	m.Signature.Code(c)
}

// ReportDigest returns what a member signs in a Report.
func ReportDigest(n *chain.Network, key, state quorum.Hash) quorum.Hash {
	return n.Digest("report", &key, &state)
}

// Preview describes the closing state that the leader is about to propose, so that nobody need fetch its tree.
type Preview struct {
	Key   chain.Ref
	State Tree
	// Large says that it holds too much beyond the snapshot for all to fetch that from the leader.
	Large bool
}

// Code implements the canonical encoding.
func (m *Preview) Code(c *wire.Coder) {
	m.Key.Code(c)
	m.State.Code(c)
	c.Bool(&m.Large)
}

// Ballot is a step in the agreement on a key's successor.
type Ballot struct {
	Key     chain.Ref
	Unsure  bool // the sender may have had a lock that it does not show
	Message agreement.Message
}

// Code implements the canonical encoding.
func (m *Ballot) Code(c *wire.Coder) {
	m.Key.Code(c)
	c.Bool(&m.Unsure)
	m.Message.Code(c)
}

// SlowDisk goes ahead of a Ballot that waits for a slow disk.
type SlowDisk struct {
	Key chain.Ref
	By  time.Duration // how much longer the sender asks to be waited for at each step
}

// Code implements the canonical encoding.
func (m *SlowDisk) Code(c *wire.Coder) {
	m.Key.Code(c)
	wire.Small(c, &m.By, math.MaxInt64)
}

// LinkVote signs the statement that was decided. It leaves only once the seal is on disk.
type LinkVote struct {
	Key       chain.Ref
	Signature quorum.Signature
	Share     *quorum.Share // if the proposal planned on one
	Again     bool          // the sender has waited a while, and wants the link if there is one
}

// Code implements the canonical encoding.
func (m *LinkVote) Code(c *wire.Coder) {
	m.Key.Code(c)
	m.Signature.Code(c)
	wire.Optional(c, &m.Share)
	c.Bool(&m.Again)
}

// Linked hands over a link that no Hello can announce, because it has not made
// a trusted key yet: half of a merge, or a renewal that awaits a checkpoint.
type Linked struct {
	chain.Link
	Checkpoint *chain.Checkpoint // for a yield whose key has expired
}

// Code implements the canonical encoding.
func (m *Linked) Code(c *wire.Coder) {
	m.Link.Code(c)
	wire.Optional(c, &m.Checkpoint)
}

// Half says that the sender holds half of a merge from some key or, in answer, that it lacks and wants that link.
type Half struct {
	Parent quorum.Hash
	Wanted bool
}

// Code implements the canonical encoding.
func (m *Half) Code(c *wire.Coder) {
	m.Parent.Code(c)
	c.Bool(&m.Wanted)
}

// Compact is a joint certificate for a link that may have gone round with a list.
type Compact struct {
	Parent      quorum.Hash
	Certificate quorum.Certificate
}

// Code implements the canonical encoding.
func (m *Compact) Code(c *wire.Coder) {
	m.Parent.Code(c)
	m.Certificate.Code(c)
}

// RollCall asks a member to show that it can sign under a key.
type RollCall struct{ Key chain.Ref }

// Code implements the canonical encoding.
func (m *RollCall) Code(c *wire.Coder) { m.Key.Code(c) }

// Digest returns what the member signs. It promises nothing.
func (m *RollCall) Digest(n *chain.Network) quorum.Hash { return n.Digest("present", &m.Key) }

// Present answers a RollCall. Like a vote, it leaves only after a sync.
type Present struct{ Signature quorum.Signature }

// Code implements the canonical encoding.
func (m *Present) Code(c *wire.Coder) { m.Signature.Code(c) }
