package report

import (
	"encoding/base64"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Link is as much of a link as it takes to count it once, and to notice a rival.
type Link struct {
	Digest [2]byte
	Window int
	Split  bool
	Merge  bool // set on one of the two halves
}

// Parent is the first 40 bits of a key's ID, which tell apart the keys of one run.
type Parent uint64

// ParentOf shortens an ID.
func ParentOf(id quorum.Hash) Parent { return Parent(binary.BigEndian.Uint64(id[:]) >> 24) }

// LinkSet holds links by their parents. A host of a large run sees thousands,
// so they are written in order and packed, which takes two thirds of the room of JSON.
type LinkSet map[Parent]Link

// Code implements the canonical encoding.
func (s LinkSet) Code(c *wire.Coder) {
	parents, n := slices.Sorted(maps.Keys(s)), len(s)
	wire.Small(c, &n, math.MaxInt32)
	for i, at := 0, Parent(0); i < n && (!c.Reading() || c.Remaining() > 0); i++ {
		var step uint64
		if !c.Reading() {
			step = uint64(parents[i] - at)
		}
		c.Uint(&step)
		at += Parent(step)
		link := s[at]
		c.Fixed(link.Digest[:])
		rest := link.Window<<2 | one(link.Split)<<1 | one(link.Merge)
		if wire.Small(c, &rest, math.MaxInt32); c.Reading() {
			s[at] = Link{link.Digest, rest >> 2, rest&2 != 0, rest&1 != 0}
		}
	}
}

// MarshalText implements encoding.TextMarshaler.
func (s LinkSet) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, wire.Encode(s)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *LinkSet) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if *s = (LinkSet{}); err != nil {
		return err
	}
	return wire.Decode(data, *s)
}
