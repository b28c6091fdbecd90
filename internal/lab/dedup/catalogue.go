package dedup

import (
	"math/bits"
	"slices"
)

// Catalogue is entries that a store may come to hold very many of. Each then costs it one bit.
type Catalogue struct{ layer }

// picks has a bit for each entry of a catalogue, page by page.
type picks [][pageEntries / 64]uint64

// Catalogue lists what some stores held when they were frozen. Where they differ about a key, the first counts.
func (p *Pool) Catalogue(stores []*Memory) Catalogue {
	var all []entry
	seen := map[handle]bool{}
	for _, store := range stores {
		for c := (cursor{layer: store.frozen}); c.entry() != nil; c.index++ {
			if e := c.entry(); !seen[e.key] {
				seen[e.key], all = true, append(all, *e)
			}
		}
	}
	slices.SortFunc(all, p.order)
	return Catalogue{paged(all)}
}

// Expect gives a store its catalogue, which it can have only once. That makes it slower.
func (m *Memory) Expect(c Catalogue) { m.catalogue = c.layer }

// pick notes whether a key now has the value that the catalogue lists, and returns the one that it had from there.
func (m *Memory) pick(k *probe, value handle) (was handle, picked bool) {
	c, listed := m.catalogue.seek(k)
	if !listed {
		return 0, false
	}
	if m.picked == nil {
		m.picked = make(picks, len(m.catalogue))
	}
	if m.picked.has(c) {
		was = c.entry().value
	}
	word, bit := &m.picked[c.page][c.index/64], uint64(1)<<(c.index%64)
	if *word &^= bit; value == c.entry().value {
		*word |= bit
	}
	return was, *word&bit != 0
}

func (p picks) has(c cursor) bool { return p[c.page][c.index/64]>>(c.index%64)&1 != 0 }

// next returns the first index on a page, from one on, that is picked, or else the page's length.
func (p picks) next(page, index int) int {
	for ; index < pageEntries; index = (index/64 + 1) * 64 {
		if rest := p[page][index/64] >> (index % 64); rest != 0 {
			return index + bits.TrailingZeros64(rest)
		}
	}
	return pageEntries
}
