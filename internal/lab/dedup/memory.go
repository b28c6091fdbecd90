package dedup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"
)

// pageEntries is where a page is split. Longer pages make an insertion dearer, and shorter ones the list of pages.
const pageEntries = 128

// Memory is a kv.Store whose keys and values are in a pool. It is not safe for concurrent use, but its clones are independent.
type Memory struct {
	*Pool
	frozen layer // shared with its clones
	own    layer // what differs from that; an entry without a value hides the frozen one
	// picked are the entries of a catalogue that it holds, if it has one. Neither other layer has their keys.
	catalogue layer
	picked    picks
}

// layer is entries in the order of their keys.
type layer []page

type page struct {
	first   entry // of its entries, as they were when it was made
	entries []entry
}

type entry struct {
	start      uint64 // the first bytes of the key, which decide most comparisons
	key, value handle
}

// probe is a key that is looked for.
type probe struct {
	*Pool
	start uint64
	key   []byte
}

// NewMemory returns an empty store.
func (p *Pool) NewMemory() *Memory { return &Memory{Pool: p} }

func (p *Pool) probe(key []byte) probe {
	var start [8]byte
	copy(start[:], key)
	return probe{p, binary.BigEndian.Uint64(start[:]), key}
}

// compare is negative if an entry comes before the key, and positive if after.
func (k *probe) compare(e *entry) int {
	switch {
	case e.start < k.start:
		return -1
	case e.start > k.start:
		return 1
	}
	return bytes.Compare(k.bytes(e.key), k.key)
}

// cursor is a place in a layer.
type cursor struct {
	layer
	page, index int
	only        picks // unless nil, it passes over the other entries
}

// seek returns the place of a key, or where it would go, and reports whether it is there.
func (l layer) seek(k *probe) (c cursor, found bool) {
	if c.layer = l; len(l) == 0 {
		return c, false
	}
	for end := len(l); end-c.page > 1; {
		if middle := (c.page + end) / 2; k.compare(&l[middle].first) <= 0 {
			c.page = middle
		} else {
			end = middle
		}
	}
	entries := l[c.page].entries
	for end := len(entries); c.index < end; {
		middle := (c.index + end) / 2
		switch order := k.compare(&entries[middle]); {
		case order < 0:
			c.index = middle + 1
		case order > 0:
			end = middle
		default:
			c.index = middle
			return c, true
		}
	}
	return c, false
}

// entry returns the first entry from the cursor on, or nil at the end.
func (c *cursor) entry() *entry {
	for ; c.page < len(c.layer); c.page, c.index = c.page+1, 0 {
		if c.only != nil {
			c.index = c.only.next(c.page, c.index)
		}
		if entries := c.layer[c.page].entries; c.index < len(entries) {
			return &entries[c.index]
		}
	}
	return nil
}

func (l layer) value(k *probe) (value handle, found bool) {
	if c, found := l.seek(k); found {
		return c.entry().value, true
	}
	return 0, false
}

func (l *layer) insert(c cursor, e entry) {
	if len(*l) == 0 {
		*l = append(*l, page{first: e})
	}
	p := &(*l)[c.page]
	if len(p.entries) == cap(p.entries) { // append would double it, and most of a large run's memory is here
		p.entries = append(make([]entry, 0, len(p.entries)+pageEntries/8), p.entries...)
	}
	if p.entries = slices.Insert(p.entries, c.index, e); len(p.entries) == pageEntries {
		low, high := slices.Clone(p.entries[:pageEntries/2]), slices.Clone(p.entries[pageEntries/2:])
		p.entries = low
		*l = slices.Insert(*l, c.page+1, page{high[0], high})
	}
}

func (l *layer) remove(c cursor) {
	p := &(*l)[c.page]
	if p.entries = slices.Delete(p.entries, c.index, c.index+1); len(p.entries) == 0 {
		*l = slices.Delete(*l, c.page, c.page+1)
	}
}

func (m *Memory) result(value handle) ([]byte, bool) {
	if value == 0 {
		return nil, false
	}
	return m.bytes(value), true
}

// Get implements kv.Store.
func (m *Memory) Get(key []byte) ([]byte, bool) {
	k := m.probe(key)
	value, found := m.own.value(&k)
	if !found {
		value, found = m.frozen.value(&k)
	}
	if !found && m.picked != nil {
		if c, listed := m.catalogue.seek(&k); listed && m.picked.has(c) {
			value = c.entry().value
		}
	}
	return m.result(value)
}

// Put implements kv.Store.
func (m *Memory) Put(key, value []byte) { m.Replace(key, value) }

// Replace is Put, and returns the pool's copy of the value, and the value that was there, or else nil.
func (m *Memory) Replace(key, value []byte) (kept, old []byte) {
	k, fresh := m.probe(key), m.intern(value)
	old, _ = m.result(m.replace(&k, fresh))
	return m.bytes(fresh), old
}

func (m *Memory) replace(k *probe, fresh handle) (was handle) {
	c, found := m.own.seek(k)
	if found {
		e := c.entry()
		was, e.value = e.value, fresh
		return was
	}
	was, frozen := m.frozen.value(k)
	picked := false
	if !frozen {
		was, picked = m.pick(k, fresh)
	}
	if was != fresh && !picked {
		m.own.insert(c, entry{k.start, m.intern(k.key), fresh})
	}
	return was
}

// Delete implements kv.Store.
func (m *Memory) Delete(key []byte) {
	k := m.probe(key)
	c, found := m.own.seek(&k)
	under, hides := m.frozen.seek(&k)
	switch {
	case found && hides:
		c.entry().value = 0
	case found:
		m.own.remove(c)
	case hides:
		m.own.insert(c, entry{k.start, under.entry().key, 0})
	default:
		m.pick(&k, 0)
	}
}

// Scan implements kv.Store.
func (m *Memory) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	from, to := m.probe(lo), m.probe(hi)
	var cursors [3]cursor
	for i, l := range m.layers() {
		cursors[i], _ = l.seek(&from)
	}
	cursors[2].only = m.picked
	for e := m.next(&cursors); e != nil && to.compare(e) < 0; e = m.next(&cursors) {
		if e.value != 0 && !visit(m.bytes(e.key), m.bytes(e.value)) {
			return
		}
	}
}

func (m *Memory) layers() [3]layer {
	if m.picked == nil {
		return [3]layer{m.own, m.frozen}
	}
	return [3]layer{m.own, m.frozen, m.catalogue}
}

// next takes the least key from any of the layers, with the entry of the first that has it.
func (m *Memory) next(cursors *[3]cursor) (least *entry) {
	var heads [3]*entry
	for i := range cursors {
		heads[i] = cursors[i].entry()
		if heads[i] != nil && (least == nil || m.order(*heads[i], *least) < 0) {
			least = heads[i]
		}
	}
	for i, head := range heads {
		if head != nil && head.key == least.key {
			cursors[i].index++
		}
	}
	return least
}

func (p *Pool) order(a, b entry) int {
	if a.start != b.start {
		return cmp.Compare(a.start, b.start)
	}
	return bytes.Compare(p.bytes(a.key), p.bytes(b.key))
}

// Clone returns an independent copy. It costs memory only for what was written since Freeze.
func (m *Memory) Clone() *Memory {
	clone := &Memory{Pool: m.Pool, frozen: m.frozen, own: slices.Clone(m.own), catalogue: m.catalogue, picked: slices.Clone(m.picked)}
	for i := range clone.own {
		clone.own[i].entries = slices.Clone(clone.own[i].entries)
	}
	return clone
}

// Freeze lets later clones share all that the store now holds.
func (m *Memory) Freeze() {
	var all []entry
	layers := m.layers()
	cursors := [3]cursor{{layer: layers[0]}, {layer: layers[1]}, {layer: layers[2], only: m.picked}}
	for e := m.next(&cursors); e != nil; e = m.next(&cursors) {
		if e.value != 0 {
			all = append(all, *e)
		}
	}
	m.own, m.frozen, m.picked = nil, paged(all), nil
}

// paged makes a layer that will never change of some sorted entries.
func paged(all []entry) (l layer) {
	for entries := range slices.Chunk(slices.Clone(all), pageEntries) {
		l = append(l, page{entries[0], entries})
	}
	return l
}

// Bytes returns how much memory the store takes beside its pool, and beside what it shares with its clones.
func (m *Memory) Bytes() (size int) {
	for _, p := range m.own {
		size += int(unsafe.Sizeof(p)) + cap(p.entries)*int(unsafe.Sizeof(entry{}))
	}
	return size + len(m.picked)*pageEntries/8
}
