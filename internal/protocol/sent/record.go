// Package sent keeps one record for each message that a client has sent, from its saving until its retention ends.
//
// A Ledger changes an ordered map, and does no I/O. Its driver commits each change together with the machine's records
// of the same turn. So on any disk, old or new, a record is pending and signed exactly while its stream has its message.
//
// A record with a key belongs to an application, which gives it up or erases it. Only the others are dropped.
package sent

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// State is how far a message has come.
type State uint8

// The states. Their numbers are stored.
const (
	Pending   State = iota // saved, and on its way
	Delivered              // its receipt is verified
	Unknown                // signed, but given up: it may have arrived
	Refused                // it will never arrive
	Withdrawn              // it was taken back before it left
	states
)

var stateNames = [states]string{"pending", "delivered", "unknown", "refused", "withdrawn"}

func (s State) String() string { return stateNames[s] }

// ParseState reads what String writes.
func ParseState(name string) (State, error) {
	for s := range states {
		if s.String() == name {
			return s, nil
		}
	}
	return 0, errors.New("a state is one of pending, delivered, unknown, refused and withdrawn")
}

// Record is all that is kept of a message. It holds no content.
type Record struct {
	// Serial names the record. It is the time of its making in microseconds since 1970, or a little later.
	Serial uint64
	Place  uint64 // grows with each record, whatever the clock does
	Key    string
	// To is zero if only the Address is known, as of a message from before there were records.
	To      quorum.PublicKey
	Address address.Address
	// Number counts through all streams to the recipient. It is zero while no message is signed for the record.
	Number          uint64
	State           State
	Reason          string
	Accepted, Ended time.Time // either may be zero
	Opening         *Opening  // nil if the content was never seen
	Envelope        *mail.Envelope
	Receipt         *Summary
	Confirmation    *mail.Confirmation
	Note            []byte // the application's own

	proof  *proof
	Former []byte // the receipt file before a renewal, whose stamp has ended without a seal
	queue  Queue
	queued uint64 // its place in that
}

// Opening is client.Opening without the envelope.
type Opening struct {
	After mail.Position
	Seed  *quorum.Hash
	Salt  uint64
}

// Code implements the canonical encoding.
func (o *Opening) Code(c *wire.Coder) {
	o.After.Code(c)
	wire.Optional(c, &o.Seed)
	c.Uint(&o.Salt)
}

// Summary is what a verified receipt says.
type Summary struct {
	ID       quorum.Hash
	Number   uint64 // in its stream
	Key      string // that signed
	Signers  int
	Members  int
	Verified time.Time
}

// Code implements the canonical encoding.
func (s *Summary) Code(c *wire.Coder) {
	s.ID.Code(c)
	c.Uint(&s.Number)
	c.String(&s.Key, math.MaxUint16)
	wire.Small(c, &s.Signers, math.MaxUint16)
	wire.Small(c, &s.Members, math.MaxUint16)
	c.Time(&s.Verified)
}

// Time returns when the record was made.
func (r *Record) Time() time.Time { return time.UnixMicro(int64(r.Serial)).UTC() }

// SetRecipient gives the record a recipient and its address.
func (r *Record) SetRecipient(to quorum.PublicKey) { r.To, r.Address = to, mail.AddressOf(to) }

// IsSigned reports whether the record is pending, and a stream has its message.
func (r *Record) IsSigned() bool { return r.State == Pending && r.Number > 0 }

// droppable reports whether retention applies to the record.
func (r *Record) droppable() bool { return r.State != Pending && r.Key == "" }

// Code implements the canonical encoding, but for the serial.
func (r *Record) Code(c *wire.Coder) {
	c.Uint(&r.Place)
	c.String(&r.Key, math.MaxUint16)
	c.Fixed(r.To[:])
	c.Fixed(r.Address[:])
	c.Uint(&r.Number)
	wire.Small(c, &r.State, states-1)
	c.String(&r.Reason, math.MaxInt32)
	codeTimeOrZero(c, &r.Accepted)
	codeTimeOrZero(c, &r.Ended)
	wire.Optional(c, &r.Opening)
	wire.Optional(c, &r.Envelope)
	wire.Optional(c, &r.Receipt)
	wire.Optional(c, &r.Confirmation)
	c.Bytes(&r.Note, math.MaxInt32)
	wire.Optional(c, &r.proof)
	c.Bytes(&r.Former, math.MaxInt32)
	wire.Small(c, &r.queue, ToRenew)
	c.Uint(&r.queued)
}

func codeTimeOrZero(c *wire.Coder, t *time.Time) {
	c.Time(t)
	if c.Reading() && t.UnixMilli() == 0 {
		*t = time.Time{}
	}
}

// ErrDamaged is a record that is not as it was written.
var ErrDamaged = errors.New("a record of a sent message is damaged")

// A record has a checksum of its own, so that a page can be listed without a check of the whole file.
func (r *Record) checksum(encoded []byte) uint32 {
	return crc32.ChecksumIEEE(encoded) ^ uint32(r.Serial)
}

func (r *Record) encode() []byte {
	encoded := wire.Encode(r)
	return binary.BigEndian.AppendUint32(encoded, r.checksum(encoded))
}

func decode(serial uint64, value []byte) (*Record, error) {
	r, end := &Record{Serial: serial}, len(value)-crc32.Size
	if end < 0 || r.checksum(value[:end]) != binary.BigEndian.Uint32(value[end:]) || wire.Decode(value[:end], r) != nil {
		return nil, ErrDamaged
	}
	return r, nil
}
