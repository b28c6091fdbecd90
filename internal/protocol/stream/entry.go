// Package stream keeps a section's outboxes and inboxes on disk.
//
// The two are one mechanism. Each is a chain of messages with two marks: the
// head, up to which it is held, and the release, up to which bodies may be
// dropped. Both marks only advance, so two copies merge by taking the further.
// What differs is which mark the far end must attest: an inbox's head needs the
// outbox's certificate, and an outbox's release needs the inbox's receipt.
//
// An outbox whose receipt is late gets a third mark between the two, up to which its
// own section is known to have certified it. That much of it outlives a fork.
//
// Mail changes a box through Apply. For handovers and anti-entropy the ledger is
// committed to a Merkle tree of records (version.go), and takes in the records of
// other members' trees through Join (join.go).
package stream

import (
	"cmp"
	"crypto/sha256"
	"math"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// MaxRun bounds the messages in one Update. It leaves room for a member whose
// releases lag a few windows behind.
const MaxRun = 4 * mail.Window

// ownerBytes of a slot come from the owner's address: all that a section's prefix can span.
const ownerBytes = chain.MaxDepth / 8

// Slot is where a box lies in the address space. It starts like its owner's
// address, so a section holds exactly the slots under its prefix, and goes on
// with a hash, so that a busy mailbox still spreads over the hash tree.
type Slot = address.Address

// SlotOf returns the slot of one box of a stream.
func SlotOf(box mail.Box, stream mail.Stream) Slot {
	name := append(append(make([]byte, 0, 80), byte(box)), stream.Sender[:]...) // by hand, to leave no garbage
	name = append(append(name, stream.Recipient[:]...), stream.Nonce[:]...)
	if stream.IsSequel() {
		name = append(name, wire.Encode(new(stream.Base))...)
	}
	if !stream.IsPlain() {
		name = wire.Join(name, wire.Func(new(stream).CodeSender))
	}
	slot := Slot(sha256.Sum256(name))
	owner := stream.Owner(box)
	copy(slot[:ownerBytes], owner[:])
	return slot
}

// Summary is all that members compare about a box.
type Summary struct {
	Box            mail.Box
	Stream         mail.Stream
	Head, Released mail.Position
	// Certified is a position of an outbox, above its release, that a quorum is known to have signed for. It may be
	// zero.
	Certified mail.Position
	// Forked marks an outbox whose sender signed two messages for one number. Beyond
	// Certain, nobody can tell after a handover which was certified, so neither is signed again.
	Forked bool
	// Unverified marks a box whose attested mark was copied from a peer after its evidence had expired, and so may be
	// forged. Verified is then the last mark that was not. See unverified.go.
	Unverified bool
	Verified   mail.Position
	// Doubt is only an outbox's.
	Doubt Doubt
	// Top is the highest rank of any message that an outbox has held. A client that starts ranks its mail above that.
	Top mail.SignedRank
	// Lift is the latest that the box has seen. See guess.go.
	Lift mail.Lift
	// Ends is the epoch from which a finished box may be forgotten, or Due, or zero. See horizon.go.
	Ends mail.Epoch
}

// Code implements the canonical encoding.
func (s *Summary) Code(c *wire.Coder) {
	s.Box.Code(c)
	s.Stream.Code(c)
	s.Head.Code(c)
	s.Released.Code(c)
	s.Certified.Code(c)
	c.Bool(&s.Forked)
	const topFollows = 4
	flags := uint8(s.Doubt)
	if s.Top.Rank != 0 {
		flags += topFollows
	}
	wire.Small(c, &flags, topFollows+uint8(Suspected))
	c.Require(Doubt(flags%topFollows) <= Suspected, "no such doubt")
	if c.Reading() {
		s.Doubt, s.Top = Doubt(flags%topFollows), mail.SignedRank{}
	}
	if flags >= topFollows {
		s.codeTop(c)
	}
	s.codeUnverified(c)
}

// Slot returns where the box lies.
func (s *Summary) Slot() Slot { return SlotOf(s.Box, s.Stream) }

// Held is the number of messages whose bodies are kept.
func (s *Summary) Held() int { return int(s.Head.Number - s.Released.Number) }

// Certain returns the last position of an outbox that can have no certified rival.
func (s *Summary) Certain() mail.Position { return cmp.Or(s.Certified, s.Released) }

// Attested returns the mark that needs the far end's word.
func (s *Summary) Attested() mail.Position {
	if s.Box == mail.Inbox {
		return s.Head
	}
	return s.Released
}

// Evidence lets one member convince another without help.
type Evidence struct {
	Attestation *mail.Attestation // the far end's, for Summary.Attested
	Ack         *mail.Ack         // for an inbox's release
	Rivals      []mail.Header     // two that no one chain holds, for a forked outbox; an inbox's last released
	Certificate *mail.Attestation // the section's own, for what the box's record Certifies
}

// Code implements the canonical encoding.
func (e *Evidence) Code(c *wire.Coder) {
	wire.Optional(c, &e.Attestation)
	wire.Optional(c, &e.Ack)
	wire.List(c, &e.Rivals, 2)
	wire.Optional(c, &e.Certificate)
}

// Entry is one box as it is stored.
type Entry struct {
	Summary
	Evidence
	Bytes   int64      // of the bodies held
	Parts   []mail.Ack // of single devices, for mail that is held
	Cursors Cursors

	commit  uint64 // the last before it was written, so it has changed if there has been none since
	pinned  uint64 // some tree may name its bodies up to this number
	trimmed uint64 // no hash is left of the messages up to this number

	receipted uint64 // as Receipted was before the last change, or the number of a receipt that it brought
	guesses   guessSpan
}

// Code implements the canonical encoding. The summary comes first, with its
// length, so that a listing can read it without decoding the rest.
func (e *Entry) Code(c *wire.Coder) {
	c.Nested(&e.Summary)
	e.Evidence.Code(c)
	wire.Small(c, &e.Bytes, math.MaxInt64)
	wire.List(c, &e.Parts, maxParts)
	c.Uint(&e.commit)
	c.Uint(&e.pinned)
	c.Uint(&e.trimmed)
	if e.Box == mail.Inbox {
		e.Cursors.codeLast(c)
	} else {
		e.codeOutboxEnd(c)
	}
}

// Overhead is about how much of the disk a box takes apart from the bodies that it holds: its
// marks, its evidence and its place in the tree, and for an outbox the hashes of its latest messages.
func (e *Entry) Overhead() int64 {
	const marks = 1 << 10
	if e.Empty() {
		return 0
	}
	size := marks + (len(e.Rivals)+len(e.Parts)+len(e.Cursors))*Size(&mail.Message{})
	if e.Attestation != nil {
		size += len(e.Attestation.Certificate.Signatures) * len(quorum.Signature{})
	}
	if e.Certificate != nil {
		size += marks/2 + len(e.Certificate.Certificate.Signatures)*len(quorum.Signature{})
	}
	return int64(size) + e.HashBytes()
}

// Update is news about one box.
type Update struct {
	Box      mail.Box
	Stream   mail.Stream
	Messages []mail.Message // consecutive
	Evidence
	Top mail.SignedRank // goes with a receipt, for the members that have not held the messages
	// Dropped is no part of the encoding. The caller sets it if the update ShowsDrop, and it has checked the certificate.
	Dropped bool
}

// ShowsDrop reports whether u has a mail.DroppedAck, and a certificate for that under some key.
func (u *Update) ShowsDrop(key chain.Ref) bool {
	if u.Ack == nil || !u.Ack.Dropped || u.Certificate == nil || u.Certificate.Key != key {
		return false
	}
	return u.Certificate.Claim == mail.Claim{Box: u.Box, Stream: u.Stream, Position: certifies(mail.Position{}, u.Ack)}
}

// Code implements the canonical encoding.
func (u *Update) Code(c *wire.Coder) {
	u.Box.Code(c)
	u.Stream.Code(c)
	wire.List(c, &u.Messages, MaxRun)
	u.Evidence.Code(c)
	u.Top.Code(c)
}

// Slot returns where the box lies.
func (u *Update) Slot() Slot { return SlotOf(u.Box, u.Stream) }

// FromFarEnd reports whether u has an attestation that speaks of the other box of its stream.
func (u *Update) FromFarEnd() bool {
	return u.Attestation != nil && u.Attestation.Stream == u.Stream && u.Attestation.Box != u.Box
}

// Rivals reports whether a sender signed two messages that no one chain can hold.
func Rivals(n *chain.Network, stream mail.Stream, pair []mail.Header) bool {
	if len(pair) != 2 {
		return false
	}
	hashes := map[uint64]quorum.Hash{}
	clash := false
	for i := range pair {
		position, err := pair[i].Check(n, stream)
		if err != nil {
			return false
		}
		for _, p := range []mail.Position{pair[i].After, position} {
			known, ok := hashes[p.Number]
			clash = clash || (ok && known != p.Hash)
			hashes[p.Number] = p.Hash
		}
	}
	return clash
}

// Size is what a message counts against every limit on bytes.
func Size(m *mail.Message) int {
	const header = 200
	return header + len(m.Payload)
}
