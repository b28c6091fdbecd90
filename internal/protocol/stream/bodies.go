package stream

import (
	"encoding/binary"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Bodies holds the messages themselves. A body lies in its box, by number, or is kept aside, by position, for a
// tree that may name it.
type Bodies struct {
	store kv.Store
	// setAside says that since the last sweep some inbox's body has been kept aside that may yet go in its box. Looking
	// for one costs a read.
	setAside bool
}

func openBodies(store kv.Store) Bodies {
	b := Bodies{store: store}
	store.Scan(kv.Key(kv.Kept), kv.Beyond(kv.Key(kv.Kept)), func(_, _ []byte) bool {
		b.setAside = true // whatever was kept before a restart may have been such a body
		return false
	})
	return b
}

// A body record is the message's hash and then the message. In an outbox the
// hash stays for a while after the release, with that of the content.
const hashSize = len(quorum.Hash{})

func bodyKey(slot Slot, number uint64) []byte {
	return kv.Key(kv.Bodies, slot[:], binary.BigEndian.AppendUint64(nil, number))
}

func (b *Bodies) put(slot Slot, position mail.Position, m *mail.Message) {
	b.store.Put(bodyKey(slot, position.Number), wire.Join(position.Hash[:], m))
}

func (b *Bodies) get(slot Slot, number uint64) (m mail.Message, hash quorum.Hash, ok bool) {
	record, _ := b.store.Get(bodyKey(slot, number))
	if len(record) <= 2*hashSize {
		return m, hash, false
	}
	decode(record[hashSize:], &m)
	return m, quorum.Hash(record), true
}

func (b *Bodies) position(e *Entry, number uint64) (mail.Position, bool) {
	switch {
	case number == e.Head.Number:
		return e.Head, true
	case number == e.Released.Number:
		return e.Released, true
	case number > e.Head.Number, number < e.Released.Number && e.Box == mail.Inbox: // a loose body may be of another branch
		return mail.Position{}, false
	}
	record, ok := b.store.Get(bodyKey(e.Slot(), number))
	if !ok {
		return mail.Position{}, false
	}
	return mail.Position{Number: number, Hash: quorum.Hash(record)}, true
}

func (b *Bodies) holds(e *Entry, position mail.Position) bool {
	held, ok := b.position(e, position.Number)
	return ok && held == position
}

// within reports whether a position is on a box's chain, from its release to its head.
func (b *Bodies) within(e *Entry, at mail.Position) bool {
	return at.Number >= e.Released.Number && b.holds(e, at)
}

// find returns the message at a position, and reports whether it is out of its box.
func (b *Bodies) find(slot Slot, at mail.Position) (m *mail.Message, aside bool) {
	if inBox, hash, ok := b.get(slot, at.Number); ok && hash == at.Hash {
		return &inBox, false
	}
	m = new(mail.Message)
	if !kv.Load(b.store, keptKey(slot, keptBody, at), m) {
		return nil, false
	}
	return m, true
}

// Page returns the messages that end at a position, latest first, down to a number or until they pass a size.
func (b *Bodies) Page(slot Slot, end mail.Position, after uint64, size int) (run []mail.Message) {
	for at := end; at.Number > after && size > 0 && len(run) < MaxRun; {
		m, _ := b.find(slot, at)
		if m == nil {
			break
		}
		run, at, size = append(run, *m), m.After, size-Size(m)
	}
	return run
}

// Earliest returns the first messages of a record that may be out of its box, until they pass a size, and how many
// bytes it had to read.
func (b *Bodies) Earliest(r *Record, size int) (run []mail.Message, read int) {
	slot, held := r.Slot(), 0
	for at := r.Head; at.Number > r.Released.Number; {
		m, _ := b.find(slot, at)
		if m == nil {
			break
		}
		run, at, held, read = append(run, *m), m.After, held+Size(m), read+Size(m)
		for len(run) > MaxRun || held-Size(&run[0]) >= size {
			run, held = run[1:], held-Size(&run[0])
		}
	}
	slices.Reverse(run)
	return run, read
}

func (b *Bodies) keep(slot Slot, at mail.Position, m *mail.Message) {
	b.store.Put(keptKey(slot, keptBody, at), wire.Encode(m))
}

// Keep copies a record's bodies aside, where they outlast its box for as long as a tree names them.
func (b *Bodies) Keep(r *Record) {
	slot := r.Slot()
	for at := r.Head; at.Number > r.Released.Number; {
		m, aside := b.find(slot, at)
		if m == nil {
			return
		}
		if !aside {
			b.keep(slot, at, m)
		}
		at = m.After
	}
}

// loosen notes that an inbox's body lies in its place though the box does not hold it, so that a sweep finds it.
func (b *Bodies) loosen(slot Slot, at mail.Position) {
	b.store.Put(keptKey(slot, keptLoose, at), []byte{})
}

// restore puts a body in its box, and drops the copy that may have been kept aside. No sweep would, while a tree names
// it.
func (b *Bodies) restore(slot Slot, at mail.Position, m *mail.Message) {
	b.put(slot, at, m)
	if !b.setAside {
		return
	}
	kept := keptKey(slot, keptBody, at)
	if _, aside := b.store.Get(kept); aside {
		b.store.Delete(kept)
	}
}

// evict moves aside the body that has a number, if there is one, and returns its size.
func (b *Bodies) evict(slot Slot, number uint64) int {
	m, hash, ok := b.get(slot, number)
	if !ok {
		return 0
	}
	b.keep(slot, mail.Position{Number: number, Hash: hash}, &m)
	b.store.Delete(bodyKey(slot, number))
	b.setAside = true
	return Size(&m)
}

// meet follows a chain down to the last position that it shares with a box.
func (b *Bodies) meet(slot Slot, e *Entry, at mail.Position) (mail.Position, bool) {
	for !b.within(e, at) {
		m, _ := b.find(slot, at)
		if m == nil {
			return at, false
		}
		at = m.After
	}
	return at, true
}

// extend moves a box's head up a chain that passes through it, and whose bodies are all on the disk.
func (b *Bodies) extend(slot Slot, e *Entry, head mail.Position) {
	for at := head; at.Number > e.Head.Number; {
		m, aside := b.find(slot, at)
		if m == nil {
			return // the store has failed, and the node is about to stop
		}
		if aside {
			b.evict(slot, at.Number)
			b.put(slot, at, m)
			b.store.Delete(keptKey(slot, keptBody, at)) // whatever put it there: a release does not set setAside
		}
		at, e.Bytes = m.After, e.Bytes+int64(Size(m))
		e.noteGuess(m)
	}
	e.Head = head
}

// truncate moves a box's head down its chain.
func (b *Bodies) truncate(slot Slot, e *Entry, head mail.Position) {
	for number := e.Head.Number; number > head.Number; number-- {
		e.Bytes -= int64(b.evict(slot, number))
	}
	e.Head = head
	e.prune()
}
