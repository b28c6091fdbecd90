package stream

import (
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
)

// maxRecent bounds the entries kept in memory.
const maxRecent = 512

// entries is the table of boxes, with a cache in front of it. One message looks at its box many times.
type entries struct {
	store    kv.Store
	recent   map[Slot]*Entry // nil for a slot that has none
	boxNames [32]boxName
}

// boxName is what follows from a box's name alone. One message asks for its box a dozen times.
type boxName struct {
	box    mail.Box
	stream mail.Stream
	slot   Slot
	empty  *Entry // made when it is first needed
}

func entryKey(slot Slot) []byte { return kv.Key(kv.Entries, slot[:]) }

func (es *entries) get(box mail.Box, stream mail.Stream) *Entry {
	name := es.name(box, stream)
	if e, ok := es.at(name.slot); ok {
		return e
	}
	if name.empty == nil {
		name.empty = &Entry{Summary: Summary{Box: box, Stream: stream}}
	}
	return name.empty
}

func (es *entries) name(box mail.Box, stream mail.Stream) *boxName {
	name := &es.boxNames[int(stream.Sender[0]^stream.Recipient[31]^stream.Nonce[7]^byte(box))%len(es.boxNames)]
	if name.box != box || name.stream != stream || name.slot == (Slot{}) {
		*name = boxName{box: box, stream: stream, slot: SlotOf(box, stream)}
	}
	return name
}

func (es *entries) load(slot Slot, box mail.Box, stream mail.Stream) *Entry {
	if e, ok := es.at(slot); ok {
		return e
	}
	return &Entry{Summary: Summary{Box: box, Stream: stream}}
}

func (es *entries) at(slot Slot) (*Entry, bool) {
	e, recent := es.peek(slot)
	if !recent {
		es.remember(slot, e)
	}
	return e, e != nil
}

// peek returns the box in a slot, or nil, and leaves the recent ones as they are.
func (es *entries) peek(slot Slot) (e *Entry, recent bool) {
	if e, recent = es.recent[slot]; recent {
		return e, true
	}
	if data, ok := es.store.Get(entryKey(slot)); ok {
		e = new(Entry)
		decode(data, e)
	}
	return e, false
}

// write stores an entry, whose encoding is given too.
func (es *entries) write(slot Slot, data []byte, e *Entry) {
	es.store.Put(entryKey(slot), data)
	es.remember(slot, e)
}

func (es *entries) remove(slot Slot) {
	es.store.Delete(entryKey(slot))
	delete(es.recent, slot)
}

func (es *entries) remember(slot Slot, e *Entry) {
	if len(es.recent) >= maxRecent {
		clear(es.recent)
	}
	es.recent[slot] = e
}
