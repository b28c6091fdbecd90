package stream

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Mail that one device has acknowledged stays in its inbox for the others, and that device must not get it again. So
// an inbox's record has a cursor for each such device. A cursor names its device by its place, which outlasts edits of
// the list. It proves itself, and two copies join by taking the further. See journal/device-cursors.md.

// MaxCursors has room for a full list of devices, and as many that were removed. Beyond it the lowest cursor goes.
const MaxCursors = 2 * mail.MaxDevices

// Cursor is one device's acknowledgement of a stream, with the places of the list under which it was signed.
type Cursor struct {
	Position  mail.Position
	Recipient quorum.PublicKey
	Signature quorum.Signature
	Places    []mail.DeviceKey
	Index     uint8 // of the device, among Places
	Versioned bool  // the list's version is not zero
	// Keyed is zero unless the device has a key of its own. Position then has no hash, and the list is left out.
	// Its Identity is Recipient, and is left zero here.
	Keyed mail.GrantTerms
}

func (cur *Cursor) isKeyed() bool { return cur.Keyed.Since > 0 }

// Place names the cursor's device.
func (cur *Cursor) Place() mail.DeviceKey {
	if cur.isKeyed() {
		return mail.PlaceOf(cur.Keyed.Device)
	}
	return cur.Places[cur.Index]
}

// Code implements the canonical encoding. It leaves out Recipient, which Cursors gives once.
// A keyed cursor starts with the number 0. It is no larger than another, so that a record fits in the tree.
func (cur *Cursor) Code(c *wire.Coder) {
	number := cur.Position.Number
	if cur.isKeyed() {
		number = 0
	}
	c.Uint(&number)
	if number == 0 {
		c.Uint(&cur.Position.Number)
		cur.Signature.Code(c)
		cur.Keyed.CodeDevice(c)
		return
	}
	if c.Reading() {
		cur.Position.Number = number
	}
	cur.Position.Hash.Code(c)
	cur.Signature.Code(c)
	wire.List(c, &cur.Places, mail.MaxDevices)
	wire.Small(c, &cur.Index, mail.MaxDevices)
	c.Require(int(cur.Index) < len(cur.Places), "there is no such device")
	c.Bool(&cur.Versioned)
}

// Signed reports whether a stream's recipient has signed the cursor for the device at its place.
func (cur *Cursor) Signed(n *chain.Network, name mail.Stream) bool {
	if cur.isKeyed() {
		return cur.keyedAck(name, cur.Position).CheckDevice(n) == nil
	}
	ack := mail.Ack{Stream: name, Position: cur.Position, Recipient: cur.Recipient, Signature: cur.Signature}
	ack.Device = mail.Device{Number: cur.Index + 1, Of: uint8(len(cur.Places))}
	if cur.Versioned {
		ack.Device.List = mail.ListVersion(n, cur.Places)
	}
	return ack.Device.Shared() && ack.CheckDevice(n) == nil
}

// keyedAck returns the acknowledgement that a keyed cursor stands for. Its place in the list is not signed.
func (cur *Cursor) keyedAck(name mail.Stream, position mail.Position) *mail.Ack {
	terms := cur.Keyed
	terms.Identity = cur.Recipient
	return &mail.Ack{
		Stream: name, Position: position, Recipient: terms.Device, Signature: cur.Signature,
		Grant: terms.Grant(), Device: mail.Device{Number: 1, Of: 2},
	}
}

// compareCursors puts the furthest first.
func compareCursors(a, b Cursor) int {
	first, second := a.Place(), b.Place()
	return cmp.Or(cmp.Compare(b.Position.Number, a.Position.Number), bytes.Compare(first[:], second[:]))
}

// Cursors are an inbox's, one for each place, the furthest first. Only their numbers count, as for a reader. So one
// may lie beyond a head that was rolled back.
type Cursors []Cursor

// codeLast ends the encoding of an entry or a record. It adds nothing if there are no cursors.
func (cs *Cursors) codeLast(c *wire.Coder) {
	if c.Reading() && c.Remaining() > 0 || !c.Reading() && len(*cs) > 0 {
		cs.code(c)
	}
}

// Code implements the canonical encoding, of at least one cursor.
func (cs *Cursors) Code(c *wire.Coder) {
	cs.code(c)
	c.Require(cs.wellFormed(), "they are no cursors")
}

func (cs *Cursors) code(c *wire.Coder) {
	var recipient quorum.PublicKey
	if len(*cs) > 0 {
		recipient = (*cs)[0].Recipient
	}
	recipient.Code(c)
	wire.List(c, (*[]Cursor)(cs), MaxCursors)
	if !c.Reading() {
		return
	}
	for i := range *cs {
		(*cs)[i].Recipient = recipient
	}
	c.Require(cs.wellFormed(), "the cursors are not one for each place, in order")
}

func (cs Cursors) wellFormed() bool {
	for i, cur := range cs {
		if !cur.isKeyed() && int(cur.Index) >= len(cur.Places) || cs[:i].index(cur.Place()) >= 0 {
			return false
		}
	}
	return len(cs) > 0 && slices.IsSortedFunc(cs, compareCursors)
}

func (cs Cursors) index(place mail.DeviceKey) int {
	return slices.IndexFunc(cs, func(cur Cursor) bool { return cur.Place() == place })
}

// Has reports whether one of the cursors is the same as another in every byte.
func (cs Cursors) Has(other Cursor) bool {
	i := cs.index(other.Place())
	return i >= 0 && cs[i].Recipient == other.Recipient && bytes.Equal(wire.Encode(&cs[i]), wire.Encode(&other))
}

// JoinCursors has a record's cursors cover those of some others too.
func (r *Record) JoinCursors(others ...*Record) {
	all := slices.Clone(r.Cursors)
	for _, other := range others {
		all = append(all, other.Cursors...)
	}
	slices.SortFunc(all, func(a, b Cursor) int {
		return cmp.Or(compareCursors(a, b), bytes.Compare(a.Signature[:], b.Signature[:]))
	})
	r.Cursors = nil
	for _, cur := range all {
		if !r.coversCursor(cur) {
			r.Cursors = append(r.Cursors, cur)
		}
	}
}

// coversCursor reports whether a cursor would add nothing to a record. Only a captured sibling's root can have one
// that is not in the recipient's name.
func (r *Record) coversCursor(cur Cursor) bool {
	if cur.Position.Number <= r.Released.Number || mail.AddressOf(cur.Recipient) != r.Stream.Recipient {
		return true
	}
	if i := r.Cursors.index(cur.Place()); i >= 0 {
		return r.Cursors[i].Position.Number >= cur.Position.Number
	}
	return len(r.Cursors) == MaxCursors && compareCursors(r.Cursors[MaxCursors-1], cur) < 0
}

func (r *Record) coversCursors(old *Record) bool {
	return !slices.ContainsFunc(old.Cursors, func(cur Cursor) bool { return !r.coversCursor(cur) })
}

// Passed returns the number up to which the device at a place is done with an inbox, under any list.
func (e *Entry) Passed(place mail.DeviceKey) uint64 {
	if i := e.Cursors.index(place); i >= 0 {
		return max(min(e.Cursors[i].Position.Number, e.Head.Number), e.Released.Number)
	}
	return e.Released.Number
}

// MoveCursor takes the checked acknowledgement of one of several devices, whose list has some places.
func (l *Ledger) MoveCursor(part *mail.Ack, places []mail.DeviceKey) {
	cur := Cursor{
		Position: part.Position, Recipient: part.Recipient, Signature: part.Signature,
		Places: places, Index: part.Device.Number - 1, Versioned: part.Device.List != quorum.Hash{},
	}
	joinCursor(l, part.Stream, cur)
}

// Keyed keeps the cursors of devices that have keys of their own.
type Keyed struct{ Ledger *Ledger }

// Pass takes the checked acknowledgement of a device that has a key of its own.
func (l Keyed) Pass(ack *mail.Ack) { joinCursor(l.Ledger, ack.Stream, KeyedCursor(ack)) }

// KeyedCursor returns the cursor for such an acknowledgement.
func KeyedCursor(ack *mail.Ack) Cursor {
	terms := ack.Grant.Terms()
	cur := Cursor{Position: mail.Position{Number: ack.Position.Number}, Recipient: terms.Identity, Signature: ack.Signature}
	cur.Keyed, cur.Keyed.Identity = terms, quorum.PublicKey{}
	return cur
}

// Passing is Entry.Acknowledged for the place of such a device.
func (l Keyed) Passing(e *Entry, place mail.DeviceKey) (*mail.Ack, uint64) {
	i, number := e.Cursors.index(place), e.Passed(place)
	if number == e.Released.Number || !e.Cursors[i].isKeyed() {
		return e.Ack, e.Released.Number
	}
	position, _ := l.Ledger.Bodies.position(e, number)
	return e.Cursors[i].keyedAck(e.Stream, position), number
}

func joinCursor(l *Ledger, name mail.Stream, cur Cursor) {
	before := l.entries.get(mail.Inbox, name)
	record := before.Record()
	if record.coversCursor(cur) {
		return
	}
	record.JoinCursors(&Record{Cursors: Cursors{cur}})
	e := l.Versions.edit(before)
	e.Cursors = record.Cursors
	l.save(e.Slot(), before, e)
}
