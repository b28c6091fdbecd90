package dedup

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"weak"
)

// leastCollected is the size below which a pool is left alone. Beyond it, it is collected whenever it has grown by a quarter.
const leastCollected = 32 << 20

// Each calls do for every number below n, perhaps in parallel.
type Each func(n int, do func(i int))

// collection is one run of a mark-and-compact collector. It empties the chunks that have much
// garbage and lets go of them. Nothing is overwritten, so what a store has lent out stays good.
type collection struct {
	*Pool
	each   Each
	layers []layer
	marks  [][chunkSize / align / 64]atomic.Uint64 // by chunk, a bit for each handle
	// moved has, for each chunk that is emptied, where its marked strings have gone.
	moved []map[handle]handle
}

// Collect frees the strings that no store holds, if the pool has grown enough
// since the last time, and reports whether it did. Nothing else may use the pool or its stores meanwhile.
// A value that was lent out before keeps its whole chunk in memory, so whoever holds many for long should then copy them.
func (p *Pool) Collect(each Each) bool {
	const tables = 16 // each starts a new chunk in each shard
	due := p.size > max(leastCollected, p.kept+p.kept/4+tables*len(p.shards)*chunkSize)
	if due {
		p.collect(each)
	}
	return due
}

func (p *Pool) collect(each Each) {
	chunks := len(*p.chunks.Load())
	c := &collection{Pool: p, each: each, layers: p.layers(), moved: make([]map[handle]handle, chunks)}
	c.marks = slices.Grow(c.marks, chunks)[:chunks]
	c.eachHandle(c.mark)
	for name := range p.decoded.Range {
		c.mark(new(name.(handle)))
	}
	c.evacuate()
	c.eachHandle(c.follow)
	c.followNames()
	each(len(p.shards), func(i int) { c.sweep(&p.shards[i]) })
	for number, moved := range c.moved {
		if all := *p.chunks.Load(); moved != nil {
			p.size -= len(all[number])
			all[number], p.vacant = nil, append(p.vacant, number)
		}
	}
	p.kept = p.size
}

// layers returns those of all stores that are still in use, each once.
func (p *Pool) layers() (all []layer) {
	frozen := map[*page]bool{}
	p.stores = slices.DeleteFunc(p.stores, func(store weak.Pointer[Memory]) bool {
		m := store.Value()
		if m == nil {
			return true
		}
		if all = append(all, m.own); len(m.frozen) > 0 && !frozen[&m.frozen[0]] {
			all, frozen[&m.frozen[0]] = append(all, m.frozen), true
		}
		return false
	})
	return all
}

func (c *collection) eachHandle(visit func(*handle)) {
	c.each(len(c.layers), func(i int) {
		for j := range c.layers[i] {
			p := &c.layers[i][j]
			visit(&p.first.key)
			for k := range p.entries {
				visit(&p.entries[k].key)
				visit(&p.entries[k].left)
			}
		}
	})
}

func (c *collection) mark(h *handle) {
	word, bit := &c.marks[*h>>offsetBits][*h%(1<<offsetBits)/64], uint64(1)<<(*h%64)
	if word.Load()&bit == 0 {
		word.Or(bit)
	}
}

func (c *collection) marked(number int) (live []handle) {
	for i := range c.marks[number] {
		for word := c.marks[number][i].Load(); word != 0; word &= word - 1 {
			live = append(live, handle(number<<offsetBits|i*64|bits.TrailingZeros64(word)))
		}
	}
	return live
}

// evacuate copies what is live out of the chunks that are less than three quarters so.
func (c *collection) evacuate() {
	const survivors = 0xff                   // a table of their own
	chunks := slices.Clone(*c.chunks.Load()) // without those that the copies fill
	for i := range c.shards {
		clear(c.shards[i].open)
	}
	c.each(len(c.shards), func(i int) {
		for number := 1 + i; number < len(chunks); number += len(c.shards) {
			live, size := c.marked(number), 0
			for _, h := range live {
				size += footprint(c.bytes(h))
			}
			if 4*size >= 3*len(chunks[number]) {
				continue
			}
			c.moved[number] = map[handle]handle{}
			for _, h := range live {
				c.moved[number][h] = c.store(&c.shards[i], c.bytes(h), survivors)
			}
		}
	})
}

// follow changes a handle to where its string has gone, or to zero if that was freed.
func (c *collection) follow(h *handle) {
	if moved := c.moved[*h>>offsetBits]; moved != nil {
		*h = moved[*h]
	}
}

func (c *collection) followNames() {
	renamed := map[handle]any{}
	for name, made := range c.decoded.Range {
		h := name.(handle)
		if c.follow(&h); h != name {
			renamed[h] = made
			c.decoded.Delete(name)
		}
	}
	for name, made := range renamed {
		c.decoded.Store(name, made)
	}
}

func (c *collection) sweep(s *shard) {
	s.used = 0
	for i := range s.slots {
		if c.follow(&s.slots[i].at); s.slots[i].at != 0 {
			s.used++
		}
	}
	s.rehash(len(s.slots))
}
