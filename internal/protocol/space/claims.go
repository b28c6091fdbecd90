package space

import (
	"encoding/binary"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// Unread mail never expires, so abandoned mailboxes would fill any disk. Once unread mail takes one part of the disk,
// a mailbox that nobody has read lately is idle. Only the senders that it allows have room, as in a crowded section.
//
//	unread mail, in parts   1    1.25   1.5   1.75   2   2.25 or more
//	lately, in days         32   16     8     4      2   1
//
// What a reader that stops for good leaves behind is thus the less, the less room there is.
const (
	// LongestLately is the start of that table.
	LongestLately  = 32 * stream.EpochsADay
	shortestLately = stream.EpochsADay
	// ReadsEvery is how old a mailbox's last noted read must be before another is noted. So much is added to lately.
	ReadsEvery mail.Epoch = 3

	// These count quarters of a part of unread mail. Reads are noted from notedFrom, so that there is a record by
	// idleFrom. Until firstLettersUntil an idle mailbox takes a letter if it is empty, since its owner may be new.
	notedFrom, idleFrom, firstLettersUntil = 1, 4, 6
)

// Reader stands for a mailbox: it is the start of the address. Two that collide only keep each other's claim.
type Reader uint64

// ReaderOf returns that of a recipient.
func ReaderOf(recipient address.Address) Reader { return Reader(binary.BigEndian.Uint64(recipient[:])) }

// Within reports whether the mailbox is under a prefix.
func (r Reader) Within(p address.Prefix) bool {
	var a address.Address
	binary.BigEndian.PutUint64(a[:], uint64(r))
	return p.Contains(a)
}

// Reads is a record of when each mailbox was last read. Package readers keeps it.
type Reads interface {
	// Covers reports whether the record has all reads of so many epochs up to now.
	Covers(epochs mail.Epoch) bool
	// ReadWithin reports whether it has one of a mailbox in that time.
	ReadWithin(r Reader, epochs mail.Epoch) bool
}

// Claims says which mailboxes have lost their claim to new room.
type Claims struct {
	Reads Reads // nil if none are noted

	part   int64
	unread int64 // all that the inboxes which hold mail take, but for rules
}

func (c *Claims) count(e *stream.Entry, sign int64) {
	if e.Held() > 0 && !e.Stream.IsRule() {
		c.unread += sign * (e.Overhead() + e.Bytes)
	}
}

// Unread is how much of the disk only readers can free.
func (c *Claims) Unread() int64 { return c.unread }

// NeedsReads reports whether that is enough for reads to be noted.
func (c *Claims) NeedsReads() bool { return c.quarters() >= notedFrom }

func (c *Claims) quarters() int64 { return 4 * c.unread / max(c.part, 1) }

// Lately returns within how many epochs a mailbox must be read, or zero while there is room for all.
func (c *Claims) Lately() mail.Epoch {
	if c.quarters() < idleFrom {
		return 0
	}
	return max(LongestLately>>(c.quarters()-idleFrom), shortestLately)
}

// InForce reports whether any mailbox can be idle. None is while the record of reads is too short to tell.
func (c *Claims) InForce() bool {
	lately := c.Lately()
	return lately > 0 && c.Reads != nil && c.Reads.Covers(lately+ReadsEvery)
}

// Idle reports whether a stream is to a mailbox that has lost its claim. Its owner can still make rules.
func (c *Claims) Idle(s *mail.Stream) bool {
	return c.InForce() && !s.IsRule() && !c.Reads.ReadWithin(ReaderOf(s.Recipient), c.Lately()+ReadsEvery)
}

// open is how much of the inboxes new senders may use. That is one part more while claims are in force: every source
// then asks before it accepts, so less is needed for mail that a source has accepted unawares.
func (c *Claims) open() int64 {
	if c.InForce() {
		return (crowdedAt + 1) * c.part
	}
	return crowdedAt * c.part
}

func (c *Claims) takesFirstLetters() bool { return c.quarters() < firstLettersUntil }
