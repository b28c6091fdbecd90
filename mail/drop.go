package mail

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// A member may not have heard that a device was removed. So no member drops or serves mail on a device's word alone.
// It first has its section sign one of two claims, for which each voter checks its own KeyLists.

// Each mark is the first byte of such a claim's hash.
const dropMark, listedMark = 6, 7

// DropPosition is that of an inbox's claim that its mail may be dropped up to a position.
func DropPosition(upTo Position) Position {
	hash := sha256.Sum256(wire.Join([]byte("lanternet/1/drop"), &upTo))
	hash[0] = dropMark
	return Position{Hash: hash}
}

// IsDrop reports whether p is a DropPosition.
func (p Position) IsDrop() bool { return p.Number == 0 && p.Hash[0] == dropMark }

// ListedPosition is that of an outbox's claim that its stream's device has not been removed. The asker draws the nonce.
func ListedPosition(nonce uint64) Position {
	hash := quorum.Hash{listedMark}
	binary.BigEndian.PutUint64(hash[1:], nonce)
	return Position{Hash: hash}
}

// IsListed reports whether p is a ListedPosition.
func (p Position) IsListed() bool { return p.Number == 0 && p.Hash[0] == listedMark }

// DroppedAck stands in a box for the section's claim at the DropPosition. It has no signature, and fails every check.
func DroppedAck(stream Stream, upTo Position) *Ack {
	return &Ack{Stream: stream, Position: upTo, Dropped: true}
}
