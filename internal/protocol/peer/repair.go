package peer

import (
	"math"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// MaxChanges bounds the records that describe a Tree, to about 2 MB.
	MaxChanges = 8192
	// MaxTopNodes bounds the nodes that come with a Tree.
	MaxTopNodes = 256
	// MaxWants bounds the boxes that one Fetch asks about.
	MaxWants = 1024
)

// Tree names a version of a section's state. If it is close to one that the
// receiver should have, it also gives the changes from that one.
type Tree struct {
	Root    quorum.Hash
	Base    quorum.Hash
	Changes []merkle.Record
	// Pieces are the evidence and messages behind the changes, if those are few. They save a Fetch.
	Pieces []Piece
	// Nodes are the top of a tree that has too many changes. They save most of a walk's round trips.
	Nodes []merkle.Node
}

// Code implements the canonical encoding.
func (m *Tree) Code(c *wire.Coder) {
	m.Root.Code(c)
	m.Base.Code(c)
	wire.List(c, &m.Changes, MaxChanges)
	wire.List(c, &m.Pieces, MaxWants)
	wire.List(c, &m.Nodes, MaxTopNodes)
}

// Compare asks a peer for its state, once it has adopted the root of a key.
type Compare struct {
	Session uint64
	Key     chain.Ref
	Waited  time.Duration // at least, since the asker last started
	Back    bool          // the asker may have voted in an earlier run
}

// Code implements the canonical encoding.
func (m *Compare) Code(c *wire.Coder) {
	c.Uint(&m.Session)
	m.Key.Code(c)
	wire.Small(c, &m.Waited, math.MaxInt64)
	c.Bool(&m.Back)
}

// Contents answers a Compare with the root of a tree.
type Contents struct {
	Session uint64
	Root    quorum.Hash
	Condition
	Mark *Mark // the last that the asker has given the sender
	// One of these shows that the sender has Decided.
	Decision *agreement.Proof
	Link     *chain.Link
}

// Code implements the canonical encoding.
func (m *Contents) Code(c *wire.Coder) {
	c.Uint(&m.Session)
	m.Root.Code(c)
	m.Condition.Code(c)
	wire.Optional(c, &m.Mark)
	wire.Optional(c, &m.Decision)
	wire.Optional(c, &m.Link)
}

// Doubt is what a member cannot vouch for to one that has restarted.
type Doubt uint8

const (
	// NoDoubt vouches for the key and for the disks.
	NoDoubt Doubt = iota
	// KeyInDoubt has restarted, and has yet to hear from outside its section that its key is the latest.
	KeyInDoubt
	// RestoreInDoubt vouches for the key, but knows of a recent restore or has yet to rule one out.
	RestoreInDoubt
)

// Condition is what a member says of itself with its tree, so that the asker knows what that is worth.
type Condition struct {
	Unsure    bool // it has restarted, and has not caught up since
	Forgot    bool // it knows that its disk was an old or an empty one
	Away      bool // and that it has another place now, and so casts no ballots
	Doubt     Doubt
	Requested bool // it has asked to close the key
	Sealed    bool
	Decided   bool   // it knows the key's successor
	Round     uint32 // of the agreement on that
	// Without are the members that its operator has told it not to wait for, if that was since the asker started.
	Without quorum.Seats
}

// Code implements the canonical encoding.
func (m *Condition) Code(c *wire.Coder) {
	c.Bool(&m.Unsure)
	c.Bool(&m.Forgot)
	c.Bool(&m.Away)
	wire.Small(c, &m.Doubt, RestoreInDoubt)
	c.Bool(&m.Requested)
	c.Bool(&m.Sealed)
	c.Bool(&m.Decided)
	wire.Small(c, &m.Round, math.MaxUint32)
	m.Without.Code(c)
}

// Mark is a node's word that its disk has come so far. A fellow shows it to the node after a restart, and cannot make one up.
type Mark struct {
	At  int64    // in milliseconds, but later than the last whatever the clock says
	Run uint64   // differs from one start to the next
	Tag [16]byte // which only the node itself can make or check
}

// Code implements the canonical encoding.
func (m *Mark) Code(c *wire.Coder) {
	wire.Small(c, &m.At, math.MaxInt64)
	c.Uint(&m.Run)
	c.Fixed(m.Tag[:])
}

// Marked gives a fellow a mark to keep or, if Back is set, shows it one of its own.
type Marked struct {
	Mark
	Back bool
}

// Code implements the canonical encoding.
func (m *Marked) Code(c *wire.Coder) {
	m.Mark.Code(c)
	c.Bool(&m.Back)
}

// Deposit is Marked between neighbouring sections.
type Deposit Marked

// Code implements the canonical encoding.
func (m *Deposit) Code(c *wire.Coder) { (*Marked)(m).Code(c) }

// CheckKey is a restarted member's question about its own section. Any Deposit of that member's precedes the Tell.
type CheckKey struct{ Ask }

// Restore says that mail under a prefix may be missing, since a restore from backups was found at some time.
type Restore struct {
	Prefix address.Prefix
	At     time.Time
}

// Code implements the canonical encoding.
func (m *Restore) Code(c *wire.Coder) {
	m.Prefix.Code(c)
	c.Time(&m.At)
}

// MaxRestores bounds the notices that a node holds. It takes a merge to add one within a section.
const MaxRestores = 16

// Restored is a member's notices of recent restores in its section.
type Restored struct{ Notices []Restore }

// Code implements the canonical encoding.
func (m *Restored) Code(c *wire.Coder) { wire.List(c, &m.Notices, MaxRestores) }

// MaxLeft bounds the boxes that a Bequest names as left, to 2 MB.
const MaxLeft = 1 << 16

// Bequest offers the mail of a member that sat under one key, and has been evicted, to a member of a later one.
// If Taken is set, it says that all the unread mail in that tree is on the sender's disk, and will be in its report.
type Bequest struct {
	Sat, Heir chain.Ref
	Root      quorum.Hash
	Taken     bool
	// Left are the inboxes that it has taken only in part, or not at all, because their sources can never certify the rest. They are in order.
	Left []stream.Slot
}

// Code implements the canonical encoding.
func (m *Bequest) Code(c *wire.Coder) {
	m.Sat.Code(c)
	m.Heir.Code(c)
	m.Root.Code(c)
	c.Bool(&m.Taken)
	wire.List(c, &m.Left, MaxLeft)
}

// Renew asks for a key's successor, because a member has forgotten what it signed under that key. Those who grant it pass it on.
type Renew struct {
	Key       chain.Ref
	Node      quorum.PublicKey
	Signature quorum.Signature
}

// Digest returns what that member signs.
func (m *Renew) Digest(n *chain.Network) quorum.Hash { return n.Digest("plea", &m.Key.ID) }

// Code implements the canonical encoding.
func (m *Renew) Code(c *wire.Coder) {
	m.Key.Code(c)
	m.Node.Code(c)
	m.Signature.Code(c)
}

// Fetch asks for parts of a tree.
type Fetch struct {
	Session uint64
	Nodes   []quorum.Hash
	Boxes   []Want
	Keys    []quorum.Hash // that the table names, or that are behind some evidence
}

// Code implements the canonical encoding.
func (m *Fetch) Code(c *wire.Coder) {
	c.Uint(&m.Session)
	wire.List(c, &m.Nodes, merkle.MaxMissing)
	wire.List(c, &m.Boxes, MaxWants)
	wire.List(c, &m.Keys, table.MaxKeys)
}

// Want asks for a box's messages from End down to the one above After, and for evidence.
type Want struct {
	Slot   stream.Slot
	End    mail.Position
	After  uint64
	Mark   mail.Position // whose attestation is wanted, or zero
	Rivals bool
	// Certified is an outbox's mark whose certificate is wanted, or zero.
	Certified mail.Position
}

// Code implements the canonical encoding.
func (m *Want) Code(c *wire.Coder) {
	m.Slot.Code(c)
	m.End.Code(c)
	c.Uint(&m.After)
	m.Mark.Code(c)
	c.Bool(&m.Rivals)
	m.Certified.Code(c)
}

// Fetched answers a Fetch with as much as the peer has and as fits.
type Fetched struct {
	Session uint64
	Nodes   []merkle.Node
	Pieces  []Piece
	Keys    table.Proof
}

// Code implements the canonical encoding.
func (m *Fetched) Code(c *wire.Coder) {
	c.Uint(&m.Session)
	wire.List(c, &m.Nodes, merkle.MaxMissing)
	wire.List(c, &m.Pieces, MaxWants)
	m.Keys.Code(c)
}

// Piece answers a Want.
type Piece struct {
	Slot     stream.Slot
	Messages []mail.Message // latest first
	stream.Evidence
}

// Code implements the canonical encoding.
func (m *Piece) Code(c *wire.Coder) {
	m.Slot.Code(c)
	wire.List(c, &m.Messages, stream.MaxRun)
	m.Evidence.Code(c)
}
