// Package spec is a second implementation of the encodings, digests and signatures in docs/protocol.md.
// The checker and the independent client in tools/outsider use it. It imports nothing of the product.
// When a format changes, port it from that page and not from the product's code, so that the page stays exact.
package spec

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
)

// Hash is any 32 bytes: a digest, a public key or an address.
type Hash [32]byte

// MarshalText spells a hash in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText is the inverse of MarshalText.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*len(h) {
		return fmt.Errorf("%q is not 32 bytes in hexadecimal", text)
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// Network is what verifying needs of a network file. Durations and times in this package are in milliseconds.
type Network struct {
	ID                    Hash
	Lifetime, Grace, Skew uint64
	MinSeats, MaxSeats    int
	Founders              []Hash `json:",omitempty"`

	// The ID of the first revision, its anchors' signers, and how many must sign. Later revisions are not taken.
	Revision  Hash   `json:",omitzero"`
	Anchors   []Hash `json:",omitempty"`
	Threshold int    `json:",omitempty"`
	Register  bool   `json:",omitempty"`
}

// Digest hashes encoded parts for a purpose.
func (n *Network) Digest(purpose string, parts ...[]byte) Hash {
	return sha256.Sum256(cat(Text("lanternet/1/"+purpose), n.ID[:], cat(parts...)))
}

// AddressOf returns the address of an application's public key.
func AddressOf(key Hash) Hash { return sha256.Sum256(cat([]byte("lanternet/1/address"), key[:])) }

func cat(parts ...[]byte) []byte { return slices.Concat(parts...) }

// Uint encodes a number.
func Uint(n uint64) []byte { return binary.AppendUvarint(nil, n) }

// Text encodes a string.
func Text(s string) []byte { return append(Uint(uint64(len(s))), s...) }

// List encodes a count, and then each item.
func List[T any](items []T, encode func(T) []byte) []byte {
	b := Uint(uint64(len(items)))
	for _, item := range items {
		b = append(b, encode(item)...)
	}
	return b
}

func hashes(list []Hash) []byte { return List(list, func(h Hash) []byte { return h[:] }) }

// Unlimited is the greatest uint.
const Unlimited = ^uint64(0)

// Decoder reads values, each with the method that has the name of its type. Only Decode makes one.
type Decoder struct {
	network *Network
	rest    []byte
}

// malformed is the panic by which a Decoder leaves a bad encoding. Decode returns it.
type malformed string

func (m malformed) Error() string { return "malformed: " + string(m) }

// Decode reads all of b as one value. If bytes are left over, it returns the value with the error.
func Decode[T any](n *Network, b []byte, read func(*Decoder) T) (v T, err error) {
	defer func() {
		switch r := recover().(type) {
		case nil:
		case malformed:
			err = r
		default:
			panic(r)
		}
	}()
	d := &Decoder{n, b}
	v = read(d)
	d.need(len(d.rest) == 0, "trailing bytes")
	return v, nil
}

func (d *Decoder) need(ok bool, why string) {
	if !ok {
		panic(malformed(why))
	}
}

func (d *Decoder) take(n int) []byte {
	d.need(len(d.rest) >= n, "short")
	taken := d.rest[:n:n]
	d.rest = d.rest[n:]
	return taken
}

func (d *Decoder) uint(most uint64) uint64 {
	v, n := binary.Uvarint(d.rest)
	d.need(n == len(Uint(v)) && v <= most, "number")
	d.take(n)
	return v
}

func (d *Decoder) bool() bool { return d.uint(1) == 1 }

// Time reads milliseconds since 1970.
func (d *Decoder) Time() uint64 { return d.uint(253402300799999) }

// Hash reads 32 bytes.
func (d *Decoder) Hash() Hash { return Hash(d.take(32)) }

// Bytes reads a length, and so many bytes.
func (d *Decoder) Bytes(most uint64) []byte { return d.take(int(d.uint(most))) }

// Many reads a count, and so many values.
func Many[T any](d *Decoder, most uint64, read func(*Decoder) T) (list []T) {
	for range d.uint(most) {
		list = append(list, read(d))
	}
	return list
}

// Prefix is the highest Len of Bits.
type Prefix struct {
	Len  int
	Bits uint64
}

// Prefix reads a prefix.
func (d *Decoder) Prefix() Prefix {
	n := int(d.uint(64))
	var b [8]byte
	copy(b[:], d.take((n+7)/8))
	p := Prefix{n, binary.BigEndian.Uint64(b[:])}
	d.need(p.Bits&^mask(n) == 0, "prefix")
	return p
}

func mask(n int) uint64 { return ^(Unlimited >> n) }

// Point returns the longest prefix of an address.
func Point(address Hash) Prefix { return Prefix{64, binary.BigEndian.Uint64(address[:])} }

// Encode is the inverse of Decoder.Prefix.
func (p Prefix) Encode() []byte {
	return cat(Uint(uint64(p.Len)), binary.BigEndian.AppendUint64(nil, p.Bits)[:(p.Len+7)/8])
}

// Distance is the XOR of the bits that both prefixes have.
func (p Prefix) Distance(q Prefix) uint64 { return (p.Bits ^ q.Bits) & mask(min(p.Len, q.Len)) }

// Overlaps reports whether some address has both prefixes.
func (p Prefix) Overlaps(q Prefix) bool { return p.Distance(q) == 0 }

// Contains reports whether an address has the prefix.
func (p Prefix) Contains(address Hash) bool { return p.Overlaps(Point(address)) }

// Cut drops up to n last bits.
func (p Prefix) Cut(n int) Prefix {
	kept := max(0, p.Len-n)
	return Prefix{kept, p.Bits & mask(kept)}
}

// Child adds a bit.
func (p Prefix) Child(side int) Prefix { return Prefix{p.Len + 1, p.Bits | uint64(side)<<(63-p.Len)} }

// Sibling flips the last bit.
func (p Prefix) Sibling() Prefix { return Prefix{p.Len, p.Bits ^ 1<<(64-p.Len)} }

// Side returns the last bit.
func (p Prefix) Side() int { return int(p.Bits >> (64 - p.Len) & 1) }

func (p Prefix) String() string {
	if p.Len == 0 {
		return "*"
	}
	return fmt.Sprintf("%064b", p.Bits)[:p.Len]
}
