package dedup

import (
	"bytes"
	"slices"
)

// Trim says what is cut out of a table's values before they go in the pool. The store's entry has it in place of the pool.
type Trim byte

const (
	// Whole cuts nothing.
	Whole Trim = iota
	// Tail cuts the last few bytes, for values that differ from store to store only there.
	Tail
	// Zeros cuts the first long run of zeros but for its margin, in which a number may end that can then still be read.
	Zeros
	// Pieces cuts all of it, for values that are made of few long parts in many combinations. The parts are never freed.
	Pieces
)

// Cut stands for what was cut out of a value, and is zero if nothing was. For Tail it
// is a 1 and then the bytes. For Zeros it is where the run starts, and then its length in lengthBits. For Pieces it is the size.
type Cut uint32

const (
	tailSize   = 3
	margin     = 8
	lengthBits = 20
)

var zeros [64]byte

// SetTrim applies to the keys that start with some byte. Call it before any of them is stored.
func (p *Pool) SetTrim(table byte, t Trim) {
	if p.trims[table] = t; t == Pieces && p.pieces == nil {
		p.pieces = NewPool(len(p.shards))
	}
}

// cut appends to a buffer what is left of a value, unless that is a part of the value itself.
func (p *Pool) cut(buffer, key, value []byte) (left []byte, cut Cut) {
	switch t, end := p.trims[tableOf(key)], len(value)-tailSize; {
	case t == Pieces:
		return p.pieces.split(buffer, value), Cut(len(value))
	case t == Tail && end >= 0:
		return value[:end], 1<<24 | Cut(value[end])<<16 | Cut(value[end+1])<<8 | Cut(value[end+2])
	case t == Zeros:
		if start, length := zerosIn(value); length > 0 {
			return append(append(buffer, value[:start]...), value[start+length:]...), Cut(start<<lengthBits | length)
		}
	}
	return value, 0
}

// zerosIn finds a run that a Cut can stand for.
func zerosIn(value []byte) (start, length int) {
	if start = bytes.Index(value, zeros[:]) + margin; start < margin || start >= 1<<(32-lengthBits) {
		return 0, 0
	}
	run := value[start:min(len(value), start+1<<lengthBits-1)]
	for bytes.HasPrefix(run[length:], zeros[:]) {
		length += len(zeros)
	}
	for length < len(run) && run[length] == 0 {
		length++
	}
	return start, length
}

// mend undoes cut. It uses the buffer only if something was cut, and makes a new one if that is too small.
func (p *Pool) mend(buffer, key, left []byte, cut Cut) []byte {
	if cut == 0 {
		return left
	}
	t := p.trims[tableOf(key)]
	if t == Pieces {
		return p.pieces.join(slices.Grow(buffer[:0], int(cut)), left)
	}
	start, length := len(left), tailSize
	if t == Zeros {
		start, length = int(cut>>lengthBits), int(cut%(1<<lengthBits))
	}
	size := len(left) + length
	if cap(buffer) < size {
		buffer = make([]byte, size)
	} else {
		buffer = buffer[:size]
		clear(buffer)
	}
	copy(buffer, left[:start])
	copy(buffer[start+length:], left[start:])
	if t == Tail {
		buffer[start], buffer[start+1], buffer[start+2] = byte(cut>>16), byte(cut>>8), byte(cut)
	}
	return buffer
}
