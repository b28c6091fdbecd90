package report

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"maps"
	"math/bits"
	"slices"

	"github.com/lanternet/lanternet/quorum"
)

// Link is as much of a link as it takes to count it once, and to notice a rival.
type Link struct {
	Digest [2]byte
	Window int
	Split  bool
	Merge  bool // set on one of the two halves
}

// Parent is the first bits of a key's ID, which tell apart the keys of one run.
type Parent uint64

const parentBits = 40

// ParentOf shortens an ID.
func ParentOf(id quorum.Hash) Parent {
	return Parent(binary.BigEndian.Uint64(id[:]) >> (64 - parentBits))
}

// LinkSet holds links by their parents. A host of a large run sees thousands, and they are most of its summary.
// So they are written in order, in Rice codes, which takes under 7 bytes for each.
type LinkSet map[Parent]Link

// The bits of each field that are written plainly. What lies above them is written in unary.
const digestBits, windowBits = 16, 4

// stepBits is the same for the step from one parent to the next, among so many.
func stepBits(links int) int { return parentBits - bits.Len(uint(links)) }

// MarshalText implements encoding.TextMarshaler.
func (s LinkSet) MarshalText() ([]byte, error) {
	w, at := bitString{bytes: binary.AppendUvarint(nil, uint64(len(s)))}, Parent(0)
	w.at = 8 * len(w.bytes)
	for _, parent := range slices.Sorted(maps.Keys(s)) {
		link := s[parent]
		w.putRice(uint64(parent-at), stepBits(len(s)))
		w.put(uint64(binary.BigEndian.Uint16(link.Digest[:])), digestBits)
		w.putRice(uint64(link.Window), windowBits)
		w.putRice(uint64(one(link.Split)+2*one(link.Merge)), 0)
		at = parent
	}
	return base64.StdEncoding.AppendEncode(nil, w.bytes), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *LinkSet) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	count, length := binary.Uvarint(data)
	if err != nil || length <= 0 || count > uint64(len(data)) {
		return errLinks
	}
	r, at := bitString{data, 8 * length}, Parent(0)
	*s = LinkSet{}
	for range count {
		var link Link
		at += Parent(r.takeRice(stepBits(int(count))))
		binary.BigEndian.PutUint16(link.Digest[:], uint16(r.take(digestBits)))
		link.Window = int(r.takeRice(windowBits))
		kind := r.takeRice(0)
		link.Split, link.Merge = kind&1 != 0, kind&2 != 0
		(*s)[at] = link
	}
	if r.at > 8*len(data) {
		return errLinks
	}
	return nil
}

var errLinks = errors.New("its links cannot be read")

// bitString is bytes with a position in bits. Beyond their end all bits read as zeros.
type bitString struct {
	bytes []byte
	at    int
}

func (b *bitString) put(value uint64, width int) {
	for i := range width {
		if b.at%8 == 0 {
			b.bytes = append(b.bytes, 0)
		}
		b.bytes[b.at/8] |= byte(value>>i&1) << (b.at % 8)
		b.at++
	}
}

func (b *bitString) take(width int) (value uint64) {
	for i := range width {
		if b.at < 8*len(b.bytes) {
			value |= uint64(b.bytes[b.at/8]>>(b.at%8)&1) << i
		}
		b.at++
	}
	return value
}

func (b *bitString) putRice(value uint64, plain int) {
	b.put(value, plain)
	for range value >> plain {
		b.put(1, 1)
	}
	b.put(0, 1)
}

func (b *bitString) takeRice(plain int) uint64 {
	value := b.take(plain)
	for b.take(1) == 1 {
		value += 1 << plain
	}
	return value
}
