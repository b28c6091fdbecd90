package dedup

import (
	"encoding/binary"
	"math/rand/v2"
)

// A piece ends where a rolling hash of its last bytes has pieceBits zeros, so that equal stretches
// of different values are cut alike wherever they lie. That is content-defined chunking, with the Gear hash.
const (
	pieceBits  = 7
	leastPiece = 32
	handleSize = 4
)

var gear = func() (table [256]uint32) {
	random := rand.NewPCG(1, 1)
	for i := range table {
		table[i] = uint32(random.Uint64())
	}
	return table
}()

// split puts a value's pieces in the pool, and appends their handles to a buffer.
func (p *Pool) split(buffer, value []byte) []byte {
	start, hash := 0, uint32(0)
	for i, b := range value {
		if hash = hash<<1 + gear[b]; i+1 == len(value) || i+1-start >= leastPiece && hash>>(32-pieceBits) == 0 {
			buffer, start = binary.LittleEndian.AppendUint32(buffer, uint32(p.intern(value[start:i+1], 0))), i+1
		}
	}
	return buffer
}

// join undoes split.
func (p *Pool) join(buffer, handles []byte) []byte {
	for ; len(handles) > 0; handles = handles[handleSize:] {
		buffer = append(buffer, p.bytes(handle(binary.LittleEndian.Uint32(handles)))...)
	}
	return buffer
}
