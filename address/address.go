// Package address defines Lanternet's address space and the prefixes that
// divide it into sections.
package address

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"strings"

	"github.com/lanternet/lanternet/internal/wire"
)

// Address is the place of an application or a node. Bit 0 is the highest bit
// of the first byte.
type Address [32]byte

// Code implements the canonical encoding.
func (a *Address) Code(c *wire.Coder) { c.Fixed(a[:]) }

func (a Address) String() string { return hex.EncodeToString(a[:]) }

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Address) UnmarshalText(text []byte) error {
	b, err := hex.DecodeString(string(text))
	if err != nil || len(b) != len(a) {
		return fmt.Errorf("address %q: want %d hexadecimal digits", text, 2*len(a))
	}
	*a = Address(b)
	return nil
}

// Prefix returns the first n bits of a, for n up to MaxLen.
func (a Address) Prefix(n int) Prefix {
	return Prefix{bits: binary.BigEndian.Uint64(a[:]) & mask(n), len: uint8(n)}
}

// MaxLen is the length of the longest prefix.
const MaxLen = 64

// Prefix is the set of addresses that start with some bits. The zero Prefix
// holds every address. Prefixes can be compared with == and used as map keys.
type Prefix struct {
	bits uint64 // aligned left, and zero beyond len
	len  uint8
}

func mask(n int) uint64 { return ^(^uint64(0) >> n) }

// ParsePrefix reads the form that String writes, such as "0110", or "*" for
// the empty prefix.
func ParsePrefix(s string) (Prefix, error) {
	var p Prefix
	if s == "*" {
		return p, nil
	}
	if len(s) > MaxLen || strings.Trim(s, "01") != "" {
		return p, fmt.Errorf("prefix %q: want up to %d binary digits, or *", s, MaxLen)
	}
	for _, digit := range s {
		p = p.Child(int(digit - '0'))
	}
	return p, nil
}

func (p Prefix) String() string {
	if p.len == 0 {
		return "*"
	}
	return fmt.Sprintf("%064b", p.bits)[:p.len]
}

// MarshalText implements encoding.TextMarshaler.
func (p Prefix) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Prefix) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePrefix(string(text))
	return err
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (p Prefix) MarshalBinary() ([]byte, error) { return wire.Encode(&p), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (p *Prefix) UnmarshalBinary(data []byte) error {
	*p = Prefix{}
	return wire.Decode(data, p)
}

// Code implements the canonical encoding: the length, then as many bytes as
// the bits need, padded with zeros.
func (p *Prefix) Code(c *wire.Coder) {
	wire.Small(c, &p.len, MaxLen)
	var b [8]byte
	binary.BigEndian.PutUint64(b[:], p.bits)
	c.Fixed(b[:(p.len+7)/8])
	if c.Reading() {
		p.bits = binary.BigEndian.Uint64(b[:])
		c.Require(p.bits&^mask(p.Len()) == 0, "bits set beyond a prefix")
	}
}

// Len is the number of bits in p.
func (p Prefix) Len() int { return int(p.len) }

// Bit returns bit i of p, which is 0 beyond its length.
func (p Prefix) Bit(i int) int { return int(p.bits << i >> 63) }

// Child returns the half of p whose next bit is bit.
func (p Prefix) Child(bit int) Prefix {
	return Prefix{bits: p.bits | uint64(bit)<<63>>p.len, len: p.len + 1}
}

// Shorten returns p cut to at most n bits.
func (p Prefix) Shorten(n int) Prefix {
	n = max(0, min(n, p.Len()))
	return Prefix{bits: p.bits & mask(n), len: uint8(n)}
}

// Parent drops the last bit. The empty prefix is its own parent.
func (p Prefix) Parent() Prefix { return p.Shorten(p.Len() - 1) }

// Sibling flips the last bit. The empty prefix is its own sibling.
func (p Prefix) Sibling() Prefix {
	return Prefix{bits: p.bits ^ 1<<(64-p.len), len: p.len}
}

// First returns the lowest address in p.
func (p Prefix) First() Address {
	var a Address
	binary.BigEndian.PutUint64(a[:], p.bits)
	return a
}

// Last returns the highest address in p.
func (p Prefix) Last() Address {
	var a Address
	for i := range a {
		a[i] = 0xff
	}
	binary.BigEndian.PutUint64(a[:], p.bits|^mask(p.Len()))
	return a
}

// Fill returns the address that starts with p, and goes on as rest does.
func (p Prefix) Fill(rest Address) Address {
	binary.BigEndian.PutUint64(rest[:], p.bits|binary.BigEndian.Uint64(rest[:])&^mask(p.Len()))
	return rest
}

// Contains reports whether a starts with p.
func (p Prefix) Contains(a Address) bool { return a.Prefix(p.Len()) == p }

// Covers reports whether every address in q is in p.
func (p Prefix) Covers(q Prefix) bool { return p.len <= q.len && p.Overlaps(q) }

// Overlaps reports whether p and q share an address, so that one covers the other.
func (p Prefix) Overlaps(q Prefix) bool { return p.Distance(q) == 0 }

// Neighbours reports whether p and q differ in exactly one of the bits that both define.
func (p Prefix) Neighbours(q Prefix) bool { return bits.OnesCount64(p.Distance(q)) == 1 }

// Distance is the XOR of the bits that both prefixes define. An earlier bit
// outweighs all later ones.
func (p Prefix) Distance(q Prefix) uint64 {
	return (p.bits ^ q.bits) & mask(int(min(p.len, q.len)))
}

// Compare orders prefixes as they appear in the tree, a parent before its children.
func (p Prefix) Compare(q Prefix) int {
	switch {
	case p.bits < q.bits:
		return -1
	case p.bits > q.bits:
		return 1
	}
	return p.Len() - q.Len()
}
