package gateway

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

// blockID names a block. Among ten million blocks, two have the same ID with odds of 1 in 10^15.
type blockID [12]byte

// locate returns a key's block, and its number there.
func locate(key string) (blockID, int) {
	stem := key[:max(len(strings.TrimRight(key, "0123456789")), len(key)-blockDigits)]
	number, _ := strconv.Atoi(key[len(stem):]) // 0 if there are no digits
	sum := sha256.Sum256(append([]byte(stem), byte(len(key)-len(stem))))
	return blockID(sum[:]), number
}

// span is a range of numbers, with both ends.
type span struct{ First, Last int }

// Code implements the canonical encoding.
func (s *span) Code(c *wire.Coder) {
	wire.Small(c, &s.First, blockSize-1)
	wire.Small(c, &s.Last, blockSize-1)
}

// spans are a set of numbers. They are in order, and no two touch.
type spans []span

// Code implements the canonical encoding.
func (s *spans) Code(c *wire.Coder) { wire.List(c, (*[]span)(s), blockSize) }

func (s spans) has(number int) bool {
	return slices.ContainsFunc(s, func(in span) bool { return in.First <= number && number <= in.Last })
}

func (s spans) union(other spans) (both spans) {
	all := slices.Concat(s, other)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.First, b.First) })
	for _, next := range all {
		if end := len(both) - 1; end >= 0 && next.First <= both[end].Last+1 {
			both[end].Last = max(both[end].Last, next.Last)
		} else {
			both = append(both, next)
		}
	}
	return both
}

// block is some spent keys of one block.
type block struct {
	ID      blockID
	Numbers spans
}

// Code implements the canonical encoding.
func (b *block) Code(c *wire.Coder) {
	c.Fixed(b.ID[:])
	b.Numbers.Code(c)
}

// blocksOf returns the blocks that say of some keys that they are spent.
func blocksOf(keys []string) (blocks []block) {
	places := map[blockID]int{}
	for _, key := range keys {
		id, number := locate(key)
		if _, ok := places[id]; !ok {
			places[id], blocks = len(blocks), append(blocks, block{ID: id})
		}
		b := &blocks[places[id]]
		b.Numbers = b.Numbers.union(spans{{number, number}})
	}
	return blocks
}
