package peer

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// LogFanout is the most entries in a page of a log. With the page's digest, they fill a tree of eight levels.
	LogFanout = 255
	// MaxClosedLogs has room for a thousand changes among four anchors.
	MaxClosedLogs = 4096
	// MaxReturned bounds the signatures that one Mirrored makes an anchor check.
	MaxReturned = 32
)

// AskStamp asks the section's leader, or an anchor, to have the root of a batch stamped.
type AskStamp struct {
	Root     quorum.Hash
	OfLeader bool // since one node may be both
}

// Code implements the canonical encoding.
func (m *AskStamp) Code(c *wire.Coder) {
	m.Root.Code(c)
	c.Bool(&m.OfLeader)
}

// Stamped answers an AskStamp.
type Stamped struct {
	Root  quorum.Hash
	Stamp chain.LoggedStamp
}

// Code implements the canonical encoding.
func (m *Stamped) Code(c *wire.Coder) {
	m.Root.Code(c)
	m.Stamp.Code(c)
}

// AskCosign is one anchor's request that another sign a root with the time.
type AskCosign struct{ Root quorum.Hash }

// Code implements the canonical encoding.
func (m *AskCosign) Code(c *wire.Coder) { m.Root.Code(c) }

// Cosigned answers an AskCosign.
type Cosigned struct {
	Root        quorum.Hash
	Cosignature chain.Cosignature
}

// Code implements the canonical encoding.
func (m *Cosigned) Code(c *wire.Coder) {
	m.Root.Code(c)
	m.Cosignature.Code(c)
}

// LogStamp is one anchor's request that another log a root's finished stamp.
type LogStamp struct {
	Root  quorum.Hash
	Stamp chain.Stamp
}

// Code implements the canonical encoding.
func (m *LogStamp) Code(c *wire.Coder) {
	m.Root.Code(c)
	m.Stamp.Code(c)
}

// StampLogged answers a LogStamp, once the log is synced.
type StampLogged struct {
	Root      quorum.Hash
	Signature quorum.Signature
}

// Code implements the canonical encoding.
func (m *StampLogged) Code(c *wire.Coder) {
	m.Root.Code(c)
	m.Signature.Code(c)
}

// AskSeal asks an anchor for all that makes a root's stamp outlast its signers.
type AskSeal struct {
	LogStamp
	Revision quorum.Hash // the ID of the asker's latest
}

// Code implements the canonical encoding.
func (m *AskSeal) Code(c *wire.Coder) {
	m.LogStamp.Code(c)
	m.Revision.Code(c)
}

// Seal answers an AskSeal.
type Seal struct {
	ID        quorum.Hash // of the stamp
	Timestamp chain.Timestamp
}

// Code implements the canonical encoding.
func (m *Seal) Code(c *wire.Coder) {
	m.ID.Code(c)
	m.Timestamp.Code(c)
}

// Subtree is Size consecutive stamps of a log.
type Subtree struct {
	Start int64
	chain.LogHead
}

// Code implements the canonical encoding.
func (s *Subtree) Code(c *wire.Coder) {
	wire.Small(c, &s.Start, chain.MaxLogSize)
	s.LogHead.Code(c)
}

// LogEntry is the ID of a stamp or the root of a subtree, with the range of its stamps' times.
type LogEntry struct {
	Hash             quorum.Hash
	Earliest, Latest time.Time
}

// Code implements the canonical encoding.
func (e *LogEntry) Code(c *wire.Coder) {
	e.Hash.Code(c)
	c.Time(&e.Earliest)
	c.Time(&e.Latest)
}

// AskLogPage is one anchor's request for the top page of a subtree. An anchor that lacks the page does not answer.
type AskLogPage struct{ Subtree }

// LogPage has an entry for each part of a subtree.
type LogPage struct{ Entries []LogEntry }

// Code implements the canonical encoding.
func (m *LogPage) Code(c *wire.Coder) { wire.List(c, &m.Entries, LogFanout) }

// ClosedLog has all that one anchor logged before it heard of a change of the anchors.
type ClosedLog struct {
	Revision uint64 // the last before the change
	Head     chain.LogHead
	Stamp    chain.Stamp       // the next anchors', of the head's root
	Owner    chain.Endorsement // of the rest
}

// Code implements the canonical encoding.
func (m *ClosedLog) Code(c *wire.Coder) {
	c.Uint(&m.Revision)
	m.Head.Code(c)
	m.Stamp.Code(c)
	m.Owner.Code(c)
}

// AskClosedLogs is one anchor's request for a few closed logs other than those that it names.
type AskClosedLogs struct{ Known []quorum.Hash }

// Code implements the canonical encoding.
func (m *AskClosedLogs) Code(c *wire.Coder) { wire.List(c, &m.Known, MaxClosedLogs) }

// LoggedID is the ID of a stamp, with its time.
type LoggedID struct {
	Time time.Time
	ID   quorum.Hash
}

// Code implements the canonical encoding.
func (l *LoggedID) Code(c *wire.Coder) {
	c.Time(&l.Time)
	l.ID.Code(c)
}

// AskLogged is a restarted anchor's request for the stamps that another has logged, in order of time and then of ID.
type AskLogged struct{ After LoggedID }

// Code implements the canonical encoding.
func (m *AskLogged) Code(c *wire.Coder) { m.After.Code(c) }

// Logged answers an AskLogged. It is the last unless it has LogFanout stamps.
type Logged struct {
	After  LoggedID
	Stamps []LoggedID
	// Refilling says that the sender has itself yet to read enough others, so its log and archive may lack anything.
	Refilling bool
	Archived  uint64 // the sealed and closed logs of which the sender has a whole copy
}

// Code implements the canonical encoding.
func (m *Logged) Code(c *wire.Coder) {
	m.After.Code(c)
	wire.List(c, &m.Stamps, LogFanout)
	c.Bool(&m.Refilling)
	c.Uint(&m.Archived)
}

// LogSegment is the stamps that take the log of a network's only anchor from one head to another.
// One without stamps has no signature. It asks a mirror for its Mirrored, and its head has only the size of the log.
type LogSegment struct {
	After, Head chain.LogHead
	Stamps      []LoggedID
	Signature   quorum.Signature // the anchor's, of the rest
}

// Code implements the canonical encoding.
func (m *LogSegment) Code(c *wire.Coder) {
	m.After.Code(c)
	m.Head.Code(c)
	wire.List(c, &m.Stamps, LogFanout)
	m.Signature.Code(c)
}

// Mirrored tells an anchor that a mirror has synced its log up to a head.
type Mirrored struct {
	Head     chain.LogHead
	Archived uint64       // how many sealed and closed logs the mirror holds
	Returned []LogSegment // the last ones before Head, if the anchor has lost its log
}

// Code implements the canonical encoding.
func (m *Mirrored) Code(c *wire.Coder) {
	m.Head.Code(c)
	c.Uint(&m.Archived)
	wire.List(c, &m.Returned, MaxReturned)
}

// MirrorChecked answers a Mirrored that returns segments, has a head unknown to the anchor, or is a former mirror's.
type MirrorChecked struct {
	Head  chain.LogHead
	Known bool // the anchor's log starts with that head
	// Relieved says that the present mirrors hold all that this former one does.
	Relieved bool
}

// Code implements the canonical encoding.
func (m *MirrorChecked) Code(c *wire.Coder) {
	m.Head.Code(c)
	c.Bool(&m.Known)
	c.Bool(&m.Relieved)
}
