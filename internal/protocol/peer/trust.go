package peer

import (
	"math"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Hello says which key the sender holds for its own section. It is the
// heartbeat too. Links are never pushed with it: whoever is behind asks.
type Hello struct {
	Head    chain.Ref
	Serving bool // the sender has activated under Head
	// Able says that the sender serves under Head, or would if enough of the others let it catch up. From a reserve, it says that it has caught up.
	Able   bool
	Rooted bool // it holds Head's whole ancestry
	Forks  int  // how many forks it has evidence of
	Answer bool // it wants a Hello back
	// Stamp is when a probe or a knock left, in Unix microseconds. Its answer repeats that.
	Stamp int64
	// Missing are nodes of the section that do not answer the sender. It is only a reason to try them.
	Missing []quorum.PublicKey
	// Revision is the ID of the sender's latest revision of the network file.
	Revision quorum.Hash
	// Rivals is a digest of the numbers of the revisions to which it has seen a rival, if any.
	Rivals *quorum.Hash
	// Moves and MovesBeside are digests of the moves that it holds, if any, in its section and in the neighbours.
	Moves, MovesBeside *quorum.Hash
}

// Code implements the canonical encoding.
func (m *Hello) Code(c *wire.Coder) {
	m.Head.Code(c)
	c.Bool(&m.Serving)
	c.Bool(&m.Able)
	c.Bool(&m.Rooted)
	wire.Small(c, &m.Forks, 1<<20)
	c.Bool(&m.Answer)
	wire.Small(c, &m.Stamp, math.MaxInt64)
	wire.List(c, &m.Missing, MaxSilent)
	m.Revision.Code(c)
	wire.Optional(c, &m.Rivals)
	wire.Optional(c, &m.Moves)
	wire.Optional(c, &m.MovesBeside)
}

// MaxMoved is room for every member of a section and its neighbours, in a network of millions.
const MaxMoved = 1024

// Moved passes on moves.
type Moved struct {
	Moves []chain.Move
	// For is the sender's section, if it wants in return the other moves there and in the neighbours.
	For *address.Prefix
}

// Code implements the canonical encoding.
func (m *Moved) Code(c *wire.Coder) {
	wire.List(c, &m.Moves, MaxMoved)
	wire.Optional(c, &m.For)
}

// Ask requests the newest key that holds an address, directly or in a Packet.
type Ask struct {
	ID         uint64
	Address    address.Address
	Known      chain.Known
	Revision   quorum.Hash // as in a Hello
	Census     bool        // the asker wants the key's census too
	Checkpoint bool        // the asker cannot use a trail
	Start      bool        // and would start at the checkpoint, without the chain
	Forward    bool        // the asker has no route of its own, so the peer should use its
	Long       bool        // the asker would have several pages at once
	Brief      bool        // the asker is a fellow member, and will try an abridged trail and a key from the table
	Leap       bool        // the asker would take a leap in place of the links
	Word       bool        // the asker would take a checkpoint in place of the trail, if one is at hand
}

// Code implements the canonical encoding.
func (m *Ask) Code(c *wire.Coder) {
	c.Uint(&m.ID)
	m.Address.Code(c)
	m.Known.Code(c)
	m.Revision.Code(c)
	c.Bool(&m.Census)
	c.Bool(&m.Checkpoint)
	c.Bool(&m.Start)
	c.Bool(&m.Forward)
	c.Bool(&m.Long)
	c.Bool(&m.Brief)
	c.Bool(&m.Leap)
	c.Bool(&m.Word)
}

// MaxEarlier makes a Tell no longer than the chain that a verifier can hold unproved, which is six weeks of a section's history.
const MaxEarlier = 7

// Tell answers an Ask with a page of proof.
type Tell struct {
	ID      uint64
	Key     chain.Ref
	Earlier []chain.Proof // the pages before Proof, if the Ask was Long
	Proof   chain.Proof
	Leap    *chain.Leap // to Key, if the asker would take one. Proof then has only the trail.
	// Trails are for a fellow member. They are the two on which the sender took Key, or empty if it did not need two.
	Trails [2][]chain.Vouch
	Census *chain.Census
	Moves  chain.Moves // of its members
	Late   bool        // so the links are left out: ask again for those that are still lacking
}

// Code implements the canonical encoding.
func (m *Tell) Code(c *wire.Coder) {
	c.Uint(&m.ID)
	m.Key.Code(c)
	wire.List(c, &m.Earlier, MaxEarlier)
	m.Proof.Code(c)
	wire.Optional(c, &m.Leap)
	for i := range m.Trails {
		wire.List(c, &m.Trails[i], chain.MaxDepth)
	}
	wire.Optional(c, &m.Census)
	m.Moves.Code(c)
	c.Bool(&m.Late)
}

// Links returns the links of all the pages.
func (m *Tell) Links() (links []chain.Link) {
	for i := range m.Earlier {
		links = append(links, m.Earlier[i].Links...)
	}
	return append(links, m.Proof.Links...)
}

// AskSecond asks a section, in a Packet, for its vouch for a neighbour. The answer is a Vouched, to which relays add the rest of a trail.
type AskSecond struct{ For chain.Ref }

// Code implements the canonical encoding.
func (m *AskSecond) Code(c *wire.Coder) { m.For.Code(c) }

// AskVouch asks the members of key By to vouch for a neighbour.
type AskVouch struct{ By, For chain.Ref }

// Code implements the canonical encoding.
func (m *AskVouch) Code(c *wire.Coder) {
	m.By.Code(c)
	m.For.Code(c)
}

// VouchVote answers an AskVouch.
type VouchVote struct {
	For       quorum.Hash
	Signature quorum.Signature
	// Commitment is a member's first step towards signing the same jointly.
	Commitment *quorum.Commitment
}

// Code implements the canonical encoding.
func (m *VouchVote) Code(c *wire.Coder) {
	m.For.Code(c)
	m.Signature.Code(c)
	wire.Optional(c, &m.Commitment)
}

// VouchPlan asks those whose offers made a vouch for their shares.
type VouchPlan struct {
	For  quorum.Hash
	Plan quorum.Plan
}

// Code implements the canonical encoding.
func (m *VouchPlan) Code(c *wire.Coder) {
	m.For.Code(c)
	m.Plan.Code(c)
}

// VouchShare answers a VouchPlan.
type VouchShare struct {
	For   quorum.Hash
	Share quorum.Share
}

// Code implements the canonical encoding.
func (m *VouchShare) Code(c *wire.Coder) {
	m.For.Code(c)
	m.Share.Code(c)
}

// Vouched hands a finished vouch to the whole section.
type Vouched struct{ chain.Vouch }

// AskAnchor asks an anchor to sign a checkpoint.
type AskAnchor struct {
	For chain.Ref
	// Bundle is set if For stands for clients' questions about their clocks, and not for a key.
	Bundle *chain.Bundle
}

// Code implements the canonical encoding.
func (m *AskAnchor) Code(c *wire.Coder) {
	m.For.Code(c)
	wire.Optional(c, &m.Bundle)
}

// Announce tells a distant anchor of a section's key. If Held is set, it is the anchor's answer, and its verdict
// on the key is on its disk.
type Announce struct {
	Key  chain.Ref
	Held bool
}

// Code implements the canonical encoding.
func (m *Announce) Code(c *wire.Coder) {
	m.Key.Code(c)
	c.Bool(&m.Held)
}

// AskInclusion asks an anchor for the inclusion of a key in its signed root.
type AskInclusion struct{ For chain.Ref }

// Code implements the canonical encoding.
func (m *AskInclusion) Code(c *wire.Coder) { m.For.Code(c) }

// Included answers an AskInclusion. Without an inclusion, it says that the anchor is fetching the key.
type Included struct {
	For       chain.Ref
	Inclusion *chain.Inclusion
	Signature quorum.Signature // of a checkpoint for the key, if there is an inclusion
}

// Code implements the canonical encoding.
func (m *Included) Code(c *wire.Coder) {
	m.For.Code(c)
	wire.Optional(c, &m.Inclusion)
	m.Signature.Code(c)
}

// Inclusions hands the anchors' answers to the whole section.
type Inclusions struct {
	For        chain.Ref
	Inclusions []chain.Inclusion
	Checkpoint *chain.Checkpoint
}

// Code implements the canonical encoding.
func (m *Inclusions) Code(c *wire.Coder) {
	m.For.Code(c)
	wire.List(c, &m.Inclusions, quorum.MaxSeats)
	wire.Optional(c, &m.Checkpoint)
}

// Word is the anchors' word for a key whose links come with mail. The inclusions show the receiver that the key is
// recent. The checkpoint is what the receiver passes on to its peers and clients.
type Word struct {
	Checkpoint chain.Checkpoint
	Inclusions []chain.Inclusion
}

// Code implements the canonical encoding.
func (w *Word) Code(c *wire.Coder) {
	w.Checkpoint.Code(c)
	wire.List(c, &w.Inclusions, quorum.MaxSeats)
}

// AnchorVote answers an AskAnchor.
type AnchorVote struct{ VouchVote }

// AskEntries asks the members of key By to sign a table certificate. They answer with a VouchVote for its digest.
type AskEntries struct {
	By      chain.Ref
	Entries []chain.TableEntry
	Former  bool // the table may hold later keys in their place
}

// Code implements the canonical encoding.
func (m *AskEntries) Code(c *wire.Coder) {
	m.By.Code(c)
	wire.List(c, &m.Entries, chain.MaxTableEntries)
	c.Bool(&m.Former)
}

// AskListed asks a fellow how some keys follow from the section's table.
type AskListed struct{ IDs []quorum.Hash }

// Code implements the canonical encoding.
func (m *AskListed) Code(c *wire.Coder) { wire.List(c, &m.IDs, table.MaxKeys) }

// Listed answers an AskListed, or hands a finished table certificate to the whole section.
type Listed struct {
	By    chain.Ref
	Proof table.Proof
}

// Code implements the canonical encoding.
func (m *Listed) Code(c *wire.Coder) {
	m.By.Code(c)
	m.Proof.Code(c)
}

// AskHistory asks for the steps that led to a key.
type AskHistory struct {
	Key chain.Ref
	// Since spares a distant asker the steps from keys of a lower generation.
	Since uint64
}

// Code implements the canonical encoding.
func (m *AskHistory) Code(c *wire.Coder) {
	m.Key.Code(c)
	c.Uint(&m.Since)
}

// History answers an AskHistory.
type History struct{ Steps []chain.Step }

// Code implements the canonical encoding.
func (m *History) Code(c *wire.Coder) { wire.List(c, &m.Steps, 2*chain.PageLinks) }

// Forked passes on evidence of a fork.
type Forked struct{ chain.Fork }

// MaxBranch keeps a Branch small enough to go wide.
const MaxBranch = 32

// Branch shows a section some links of a branch that steps over one of its keys. An empty one is the answer.
type Branch struct{ Links []chain.Link }

// Code implements the canonical encoding.
func (m *Branch) Code(c *wire.Coder) { wire.List(c, &m.Links, MaxBranch) }

// Line shows a node on another branch of a fork the latest steps that led to a key.
type Line struct {
	Key chain.Key
	History
}

// Code implements the canonical encoding.
func (m *Line) Code(c *wire.Coder) {
	m.Key.Code(c)
	m.History.Code(c)
}

// Revised passes on revisions of the network file, in order.
type Revised struct{ Revisions []chain.Revision }

// Code implements the canonical encoding.
func (m *Revised) Code(c *wire.Coder) { wire.List(c, &m.Revisions, chain.PageRevisions) }
