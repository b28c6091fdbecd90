package dedup

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unsafe"
	"weak"
)

// pageEntries is where a page is split. Longer pages make an insertion dearer, and shorter ones the list of pages.
const pageEntries = 128

// Memory is a kv.Store whose keys and values are in a pool. It is not safe for concurrent use, but its clones are independent.
type Memory struct {
	*Pool
	frozen layer // shared with its clones
	own    layer // what differs from that; an entry without a value hides the frozen one
}

// layer is entries in the order of their keys.
type layer []page

type page struct {
	first   entry // of its entries, as they were when it was made
	entries []entry
}

type entry struct {
	start uint32 // the first bytes of the key, which decide most comparisons
	key   handle
	value
}

// value is a string in the pool and what was cut out of it. The zero value stands for none.
type value struct {
	left handle
	cut  Cut
}

// probe is a key that is looked for.
type probe struct {
	*Pool
	start uint32
	key   []byte
}

// NewMemory returns an empty store.
func (p *Pool) NewMemory() *Memory {
	m := &Memory{Pool: p}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stores = append(p.stores, weak.Make(m))
	return m
}

func tableOf(key []byte) byte {
	if len(key) == 0 {
		return 0
	}
	return key[0]
}

func (p *Pool) probe(key []byte) probe {
	var start [4]byte
	copy(start[:], key)
	return probe{p, binary.BigEndian.Uint32(start[:]), key}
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
		if entries := c.layer[c.page].entries; c.index < len(entries) {
			return &entries[c.index]
		}
	}
	return nil
}

func (l layer) value(k *probe) (v value, found bool) {
	if c, found := l.seek(k); found {
		return c.entry().value, true
	}
	return v, false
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

// left returns the pool's part of a value, or nil for none.
func (m *Memory) left(v value) []byte {
	if v.left == 0 {
		return nil
	}
	return m.bytes(v.left)
}

// Get implements kv.Store.
func (m *Memory) Get(key []byte) ([]byte, bool) {
	k := m.probe(key)
	v, found := m.own.value(&k)
	if !found {
		v, _ = m.frozen.value(&k)
	}
	return m.mend(nil, key, m.left(v), v.cut), v.left != 0
}

// Put implements kv.Store.
func (m *Memory) Put(key, value []byte) { m.Replace(key, value) }

// Replace is Put, and returns the pool's copies of the value, and of the one that was there or else nil.
// Both are as the table's Trim leaves them, and cut is what it took out of the old one.
func (m *Memory) Replace(key, whole []byte) (kept, old []byte, cut Cut) {
	var buffer [512]byte
	left, cut := m.cut(buffer[:0], key, whole)
	k, fresh := m.probe(key), value{m.intern(left, tableOf(key)), cut}
	was := m.replace(&k, fresh)
	return m.left(fresh), m.left(was), was.cut
}

// Restore puts back a value that Replace or Remove has returned.
func (m *Memory) Restore(key, old []byte, cut Cut) {
	k := m.probe(key)
	m.replace(&k, value{m.intern(old, tableOf(key)), cut})
}

func (m *Memory) replace(k *probe, fresh value) (was value) {
	c, found := m.own.seek(k)
	if found {
		e := c.entry()
		was, e.value = e.value, fresh
		return was
	}
	was, _ = m.frozen.value(k)
	if was != fresh {
		m.own.insert(c, entry{k.start, m.intern(k.key, tableOf(k.key)), fresh})
	}
	return was
}

// Delete implements kv.Store.
func (m *Memory) Delete(key []byte) { m.Remove(key) }

// Remove is Delete, and returns the value that was there as Replace does.
func (m *Memory) Remove(key []byte) (old []byte, cut Cut) {
	k := m.probe(key)
	c, found := m.own.seek(&k)
	under, hides := m.frozen.seek(&k)
	var was value
	switch {
	case found && hides:
		was, c.entry().value = c.entry().value, value{}
	case found:
		was = c.entry().value
		m.own.remove(c)
	case hides:
		was = under.entry().value
		m.own.insert(c, entry{k.start, under.entry().key, value{}})
	}
	return m.left(was), was.cut
}

// Scan implements kv.Store.
func (m *Memory) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	from, to := m.probe(lo), m.probe(hi)
	own, _ := m.own.seek(&from)
	frozen, _ := m.frozen.seek(&from)
	var buffer []byte
	for {
		e := m.next(&own, &frozen)
		if e == nil || to.compare(e) >= 0 {
			return
		}
		if e.left == 0 {
			continue
		}
		key := m.bytes(e.key)
		whole := m.mend(buffer, key, m.bytes(e.left), e.cut)
		if e.cut != 0 {
			buffer = whole
		}
		if !visit(key, whole) {
			return
		}
	}
}

// next takes the first entry from either of two cursors, and own's if both have its key.
func (m *Memory) next(own, frozen *cursor) *entry {
	mine, theirs := own.entry(), frozen.entry()
	order := -1
	if mine == nil {
		order = 1
	} else if theirs != nil {
		k := probe{m.Pool, theirs.start, nil}
		if mine.start == theirs.start {
			k.key = m.bytes(theirs.key)
		}
		order = k.compare(mine)
	}
	if order >= 0 {
		frozen.index++
	}
	if order > 0 {
		return theirs
	}
	own.index++
	return mine
}

// Clone returns an independent copy. It costs memory only for what was written since Freeze.
func (m *Memory) Clone() *Memory {
	clone := m.NewMemory()
	clone.frozen, clone.own = m.frozen, slices.Clone(m.own)
	for i := range clone.own {
		clone.own[i].entries = slices.Clone(clone.own[i].entries)
	}
	return clone
}

// Freeze lets later clones share all that the store now holds.
func (m *Memory) Freeze() {
	var all []entry
	own, frozen := cursor{layer: m.own}, cursor{layer: m.frozen}
	for e := m.next(&own, &frozen); e != nil; e = m.next(&own, &frozen) {
		if e.left != 0 {
			all = append(all, *e)
		}
	}
	m.own, m.frozen = nil, nil
	for entries := range slices.Chunk(slices.Clone(all), pageEntries) {
		m.frozen = append(m.frozen, page{entries[0], entries})
	}
}

// Bytes returns how much memory the store takes beside its pool, and beside what it shares with its clones.
func (m *Memory) Bytes() (size int) {
	for _, p := range m.own {
		size += int(unsafe.Sizeof(p)) + cap(p.entries)*int(unsafe.Sizeof(entry{}))
	}
	return size
}
