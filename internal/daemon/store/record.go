package store

import (
	"crypto/subtle"
	"encoding/binary"
	"hash/crc32"
	"iter"
)

// One sync writes one record, as whole blocks that it shares with no other. Each block is
//
//	checksum (4)  epoch (8)  first turn (8)  last turn (8)  length of the batch (4)  index (4)  a piece of the batch
//
// After the pieces comes one more block, with their exclusive or. Without it, a
// last record that has rotted could not be told from one that a power cut tore.
// With it, any one block may be lost.
//
// The checksum is the CRC-32C of the rest of the block. The epoch is drawn at
// each start, so an earlier run's blocks cannot pass for this run's.
const (
	// blockBytes is the most that disks write, or lose, as a unit.
	blockBytes  = 4096
	epochBytes  = 8
	headerBytes = 36
	pieceBytes  = blockBytes - headerBytes
)

type epoch [epochBytes]byte

// header is what all the blocks of a record have in common.
type header struct {
	epoch       epoch
	first, last uint64
	length      int
}

// record is the writes of some consecutive turns, as a Pebble batch.
type record struct {
	header
	batch []byte
}

func (h header) pieces() int { return (h.length + pieceBytes - 1) / pieceBytes }

func checksum(data []byte) uint32 { return crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)) }

// blocks lays a record out in buf, and yields buf whenever it is full, and at the end.
func (r record) blocks(buf []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var parity [pieceBytes]byte
		used, rest := 0, r.batch
		for index := range r.pieces() + 1 {
			block := buf[used : used+blockBytes]
			piece := block[headerBytes:]
			if index < r.pieces() {
				n := copy(piece, rest)
				clear(piece[n:])
				subtle.XORBytes(parity[:], parity[:], piece)
				rest = rest[n:]
			} else {
				copy(piece, parity[:])
			}
			r.seal(block, index)
			if used += blockBytes; used == len(buf) || index == r.pieces() {
				if !yield(buf[:used]) {
					return
				}
				used = 0
			}
		}
	}
}

func (h header) seal(block []byte, index int) {
	copy(block[4:], h.epoch[:])
	binary.BigEndian.PutUint64(block[12:], h.first)
	binary.BigEndian.PutUint64(block[20:], h.last)
	binary.BigEndian.PutUint32(block[28:], uint32(h.length))
	binary.BigEndian.PutUint32(block[32:], uint32(index))
	binary.BigEndian.PutUint32(block, checksum(block[4:]))
}

func unseal(block []byte) (h header, index int, sound bool) {
	h = header{epoch(block[4:]), binary.BigEndian.Uint64(block[12:]), binary.BigEndian.Uint64(block[20:]), int(binary.BigEndian.Uint32(block[28:]))}
	index = int(binary.BigEndian.Uint32(block[32:]))
	return h, index, binary.BigEndian.Uint32(block) == checksum(block[4:]) && index <= h.pieces()
}

// remains is what has been found of a record.
type remains struct {
	record
	found  []bool // by index
	parity []byte // of all that was found, and so the piece that is missing, if only one is
}

func newRemains(h header) *remains {
	return &remains{record{h, make([]byte, h.length)}, make([]bool, h.pieces()+1), make([]byte, h.parityBytes())}
}

// parityBytes spares the many short records a whole block of memory each.
func (h header) parityBytes() int { return min(h.length, pieceBytes) }

func (r *remains) add(index int, piece []byte) {
	if !r.found[index] {
		r.found[index] = true
		subtle.XORBytes(r.parity, r.parity, piece)
		r.place(index, piece)
	}
}

func (r *remains) place(index int, piece []byte) {
	copy(r.batch[min(index*pieceBytes, r.length):], piece)
}

// mend fills in a missing block, and reports whether the record is whole.
func (r *remains) mend() bool {
	missing := 0
	for index, found := range r.found {
		if !found {
			r.place(index, r.parity)
			missing++
		}
	}
	return missing <= 1
}
