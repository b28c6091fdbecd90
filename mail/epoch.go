package mail

import (
	"encoding/binary"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Epoch dates a stream. It counts sixths of a key's lifetime, which are hours by default, from 1 at the
// network's founding. The zero Epoch is no date.
type Epoch uint32

const (
	// MaxEpoch is the last that a nonce can hold.
	MaxEpoch Epoch = 1<<24 - 1
	// WritableEpochs is for how long a client signs messages in a stream.
	WritableEpochs Epoch = 12
	// KeptEpochs is for how long a section keeps the stream after that.
	KeptEpochs Epoch = 48

	epochsPerLifetime = 6
	// datedNonce is the first byte of a nonce whose next three are its epoch.
	datedNonce = 0xd0
)

// ErrClosed refuses a message of a stream that its section may have forgotten.
// It matches ErrConflict, which also means that the message may have arrived.
var ErrClosed error = closedError{}

type closedError struct{}

func (closedError) Error() string { return "the stream is so old that its section may have closed it" }
func (closedError) Unwrap() error { return ErrConflict }

// Code implements the canonical encoding.
func (e *Epoch) Code(c *wire.Coder) { wire.Small(c, e, MaxEpoch) }

func epochLength(n *chain.Network) int64 {
	return max(n.Params.Lifetime.Milliseconds()/epochsPerLifetime, 1)
}

// RankLeeway is how far below its sender's clock a message may be ranked. The longer it is, the slower may be the clock
// of another client that sends next. But the rank must stay above those of the streams that a section has forgotten,
// which were last written KeptEpochs ago.
func RankLeeway(n *chain.Network) time.Duration {
	return min(time.Hour, time.Duration(KeptEpochs/4)*time.Duration(epochLength(n))*time.Millisecond)
}

// EpochAt returns the epoch of a time.
func EpochAt(n *chain.Network, t time.Time) Epoch {
	elapsed := max(t.UnixMilli()-n.Founded.UnixMilli(), 0)
	return Epoch(min(1+elapsed/epochLength(n), int64(MaxEpoch)))
}

// Start returns when an epoch begins, or the zero time for no date.
func (e Epoch) Start(n *chain.Network) time.Time {
	if e == 0 {
		return time.Time{}
	}
	return time.UnixMilli(n.Founded.UnixMilli() + int64(e-1)*epochLength(n)).UTC()
}

// OldestKept returns the epoch from which no stream may be closed at some time, by any honest clock.
func OldestKept(n *chain.Network, now time.Time) Epoch {
	epoch := EpochAt(n, now.Add(-n.Params.Skew))
	return epoch - min(epoch, WritableEpochs+KeptEpochs-1)
}

// Dated returns a nonce that has an epoch in its first half. With no date it returns the nonce as it is.
func Dated(nonce [8]byte, epoch Epoch) [8]byte {
	if epoch > 0 {
		binary.BigEndian.PutUint32(nonce[:], datedNonce<<24|uint32(epoch))
	}
	return nonce
}

// Epoch returns the stream's date. A stream that has none, as a sequel has not, is never closed.
func (s *Stream) Epoch() Epoch {
	if s.Nonce[0] != datedNonce || s.IsSequel() {
		return 0
	}
	return Epoch(binary.BigEndian.Uint32(s.Nonce[:])) & MaxEpoch
}

// Before reports whether the stream has a date, and that is before an epoch.
func (s *Stream) Before(epoch Epoch) bool { return 0 < s.Epoch() && s.Epoch() < epoch }

// Writable reports whether a message that is signed in the stream now would be remembered for KeptEpochs.
func (s *Stream) Writable(n *chain.Network, now time.Time) bool {
	return s.Epoch() == 0 || EpochAt(n, now) < s.Epoch()+WritableEpochs
}

// ClosedPosition is that of an outbox's claim that its stream is closed, and will never be certified again.
var ClosedPosition = Position{Hash: quorum.Hash{1}}

// ClosingPosition is that of an inbox's claim that asks to close the streams with some digest. Its first byte is fixed,
// or a liar could try streams until the claim read as an AbsentPosition, which members sign for anyone.
func ClosingPosition(streams quorum.Hash) Position {
	const closingMark = 5
	streams[0] = closingMark
	return Position{Hash: streams}
}

// Closing reports whether a claim at this position is about closing or giving up streams, and so attests no message.
func (p Position) Closing() bool { return p.Number == 0 && p != Position{} }
