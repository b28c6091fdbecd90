package keylog

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternet/lanternet/internal/wire"
)

// A deleted key is spent for good, so it must take little room. Keys that differ only in their last digits form a
// block, which is kept as a hash and ranges of numbers. So a lone key takes about 16 bytes, and so do 1,000 in a row.
const (
	blockDigits = 3
	blockSize   = 1000
)

// BlockID names a block. Among ten million blocks, two have the same ID with odds of 1 in 10^15.
type BlockID [12]byte

// Locate returns a key's block, and its number there.
func Locate(key string) (BlockID, int) {
	stem := key[:max(len(strings.TrimRight(key, "0123456789")), len(key)-blockDigits)]
	number, _ := strconv.Atoi(key[len(stem):]) // 0 if there are no digits
	sum := sha256.Sum256(append([]byte(stem), byte(len(key)-len(stem))))
	return BlockID(sum[:]), number
}

// Span is a range of numbers, with both ends.
type Span struct{ First, Last int }

// Code implements the canonical encoding.
func (s *Span) Code(c *wire.Coder) {
	wire.Small(c, &s.First, blockSize-1)
	wire.Small(c, &s.Last, blockSize-1)
}

// Spans are a set of numbers. They are in order, and no two touch.
type Spans []Span

// Code implements the canonical encoding.
func (s *Spans) Code(c *wire.Coder) { wire.List(c, (*[]Span)(s), blockSize) }

// Has reports whether the set has a number.
func (s Spans) Has(number int) bool {
	return slices.ContainsFunc(s, func(in Span) bool { return in.First <= number && number <= in.Last })
}

// Union returns the numbers that are in either set.
func (s Spans) Union(other Spans) (both Spans) {
	all := slices.Concat(s, other)
	slices.SortFunc(all, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	for _, next := range all {
		if end := len(both) - 1; end >= 0 && next.First <= both[end].Last+1 {
			both[end].Last = max(both[end].Last, next.Last)
		} else {
			both = append(both, next)
		}
	}
	return both
}

// Block is some spent keys of one block.
type Block struct {
	ID      BlockID
	Numbers Spans
}

// Code implements the canonical encoding.
func (b *Block) Code(c *wire.Coder) {
	c.Fixed(b.ID[:])
	b.Numbers.Code(c)
}

// BlocksOf returns the blocks that say of some keys that they are spent.
func BlocksOf(keys []string) (blocks []Block) {
	places := map[BlockID]int{}
	for _, key := range keys {
		id, number := Locate(key)
		if _, ok := places[id]; !ok {
			places[id], blocks = len(blocks), append(blocks, Block{ID: id})
		}
		b := &blocks[places[id]]
		b.Numbers = b.Numbers.Union(Spans{{number, number}})
	}
	return blocks
}
