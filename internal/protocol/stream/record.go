package stream

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// boxKind is the first byte of a box's key in the tree of a section's state.
const boxKind = 0

// KeyOf returns the key of a slot in that tree.
func KeyOf(slot Slot) (key merkle.Key) {
	key[0] = boxKind
	copy(key[1:], slot[:])
	return key
}

// Range returns the keys of all the boxes under a prefix.
func Range(p address.Prefix) merkle.Range {
	return merkle.Range{First: KeyOf(p.First()), Last: KeyOf(p.Last())}
}

// Record is what the tree holds about a box. Through its head it also fixes the
// messages above its release, which are called its bodies.
type Record struct {
	Summary
	// Ack is there if an inbox has released anything. Readers need it to see that no mail is being withheld.
	Ack *mail.Ack
	// Cursors are those of the devices that have acknowledged more of an inbox than it has released.
	Cursors Cursors
}

// Record returns what the tree holds about e.
func (e *Entry) Record() *Record { return &Record{e.Summary, e.Ack, e.Cursors} }

// Certifies returns the position at which the record needs a certificate of its own section, or the zero position.
// That is an outbox's certified mark, or the claim by which an inbox has dropped mail.
func (r *Record) Certifies() mail.Position { return certifies(r.Certified, r.Ack) }

// Certifies is that of e's record.
func (e *Entry) Certifies() mail.Position { return certifies(e.Certified, e.Ack) }

func certifies(certified mail.Position, ack *mail.Ack) mail.Position {
	if ack != nil && ack.Dropped {
		return mail.DropPosition(ack.Position)
	}
	return certified
}

// Code implements the canonical encoding. It refuses a record that no ledger could hold.
func (r *Record) Code(c *wire.Coder) {
	r.Box.Code(c)
	r.Stream.Code(c)
	r.Head.Code(c)
	held := r.Head.Number - r.Released.Number
	c.Uint(&held)
	c.Require(held <= r.Head.Number, "more is held than was ever sent")
	if c.Reading() && held < r.Head.Number {
		r.Released = mail.Position{Number: r.Head.Number - held, Hash: r.Head.Hash}
	}
	if held > 0 && held < r.Head.Number {
		r.Released.Hash.Code(c)
	}
	if r.Box == mail.Outbox {
		r.codeOutbox(c)
	} else if r.Released.Number > 0 {
		if c.Reading() {
			r.Ack = &mail.Ack{Stream: r.Stream, Position: r.Released}
		}
		r.Ack.CodeSigned(c)
		c.Require(r.Ack.Grant.IsZero(), "a device has released mail")
	}
	r.codeUnverified(c)
	if r.Box == mail.Inbox {
		r.Cursors.codeLast(c)
	}
	c.Require(r.Head.Number > 0 || !r.Empty() && r.Head == mail.Position{}, "the box is empty")
}

// codeOutbox gives what only an outbox has. It starts with a byte of flags.
func (r *Record) codeOutbox(c *wire.Coder) {
	const forked, certified, doubted, topFollows = 1, 2, 4, 16
	flags := doubted * uint8(r.Doubt)
	if r.Forked {
		flags |= forked
	}
	if r.Certified.Number > 0 {
		flags |= certified
	}
	if r.Top.Rank != 0 {
		flags |= topFollows
	}
	if wire.Small(c, &flags, forked|certified|doubted*uint8(Suspected)|topFollows); c.Reading() {
		r.Forked, r.Doubt = flags&forked != 0, Doubt(flags%topFollows/doubted)
		c.Require(r.Doubt <= Suspected, "no such doubt")
	}
	if flags&topFollows != 0 {
		r.codeTop(c)
	}
	if flags&certified != 0 {
		r.Certified.Code(c)
		c.Require(r.holdsNumber(r.Certified.Number), "what is certified is not held")
	}
}

// codeTop gives a Top that is not zero. Its hash is left out if it is the head's, as it nearly always is.
func (s *Summary) codeTop(c *wire.Coder) {
	c.Uint(&s.Top.Rank)
	atHead := s.Top.Hash == s.Head.Hash
	c.Bool(&atHead)
	if !atHead {
		s.Top.Hash.Code(c)
	} else if c.Reading() {
		s.Top.Hash = s.Head.Hash
	}
	s.Top.Signature.Code(c)
	c.Require(s.Top.Rank != 0 && atHead == (s.Top.Hash == s.Head.Hash), "the top rank is misspelt")
}

// Empty reports whether there is nothing to store about the box.
func (s *Summary) Empty() bool { return s.Head.Number == 0 && !s.Forked && s.Doubt == Sure }

// value returns r as the tree holds it.
func (r *Record) value() []byte {
	if r.Empty() {
		return nil
	}
	return wire.Encode(r)
}

// ParseRecord reads the value of a key in a tree. An empty value gives an empty record.
func ParseRecord(key merkle.Key, value []byte) (*Record, bool) {
	r := new(Record)
	if len(value) == 0 {
		return r, key[0] == boxKind
	}
	return r, wire.Decode(value, r) == nil && KeyOf(r.Slot()) == key
}

// SlotAt returns the slot that a box's key stands for.
func SlotAt(key merkle.Key) Slot { return Slot(key[1:]) }
