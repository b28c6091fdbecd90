package mail

import (
	"encoding/binary"

	"github.com/lanternet/lanternet/quorum"
)

// An inbox takes nothing after a gap, and an outbox drops what has a receipt. So if a section loses mail for which it
// has given receipts, the source cannot fill the gap. Two claims speak of that, and neither attests a message.

const (
	// lostNumber is beyond any message's, so the claim takes the place of a receipt for all of the stream.
	lostNumber = 1 << 52
	// gapMark is the first byte of a hash whose next eight are a message's number, and whose others are zero.
	gapMark = 2
)

// ReleasedPosition is that of an outbox's claim that it has had the receipt for a number.
func ReleasedPosition(number uint64) Position { return Position{Hash: gapHash(number)} }

// LostPosition is that of an inbox's claim that it has lost its messages from a number on, which had receipts.
func LostPosition(first uint64) Position { return Position{lostNumber, gapHash(first)} }

// Released returns the number of a ReleasedPosition.
func (p Position) Released() (number uint64, ok bool) {
	number = binary.BigEndian.Uint64(p.Hash[1:])
	return number, number > 0 && p == ReleasedPosition(number)
}

// Lost returns the number of a LostPosition.
func (p Position) Lost() (first uint64, ok bool) {
	first = binary.BigEndian.Uint64(p.Hash[1:])
	return first, first > 0 && p == LostPosition(first)
}

// Advises reports whether a claim at a LostPosition is only for the sender to hear. No outbox drops mail for it.
func (m *Claim) Advises() bool {
	_, lost := m.Position.Lost()
	return lost && m.Full
}

// AboutLoss reports whether a box's claim at this position is one of the two.
func (p Position) AboutLoss(box Box) bool {
	if box == Outbox {
		_, released := p.Released()
		return released
	}
	_, lost := p.Lost()
	return lost
}

func gapHash(number uint64) quorum.Hash {
	hash := quorum.Hash{gapMark}
	binary.BigEndian.PutUint64(hash[1:], number)
	return hash
}
