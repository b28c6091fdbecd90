package stream

import (
	"bytes"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
)

// The hashes that delivered messages leave behind may take 28 times the room of their outbox. They are no part
// of the section's state, and a new member does without them, so they give way before a new stream is refused.

const (
	// hashRecord is about what one takes on the disk.
	hashRecord = 112
	// One Trim looks at so many boxes at most, so that a turn stays short.
	trimBoxes = 64
)

// hashes returns how many of an outbox's delivered messages may have left theirs.
func (e *Entry) hashes() uint64 {
	if e.Box != mail.Outbox {
		return 0
	}
	return min(e.Released.Number-min(e.trimmed, e.Released.Number), remembered)
}

// HashBytes is the part of Overhead that Trim can free.
func (e *Entry) HashBytes() int64 { return int64(e.hashes()) * hashRecord }

func (b *Bodies) dropHashes(slot Slot, e *Entry) {
	for back := range e.hashes() {
		b.store.Delete(bodyKey(slot, e.Released.Number-back))
	}
}

// Trim drops the hashes of the next few outboxes that hold no mail.
func (l *Ledger) Trim() {
	lo, hi := kv.Key(kv.Entries), kv.Beyond(kv.Key(kv.Entries))
	if l.trimAt != nil {
		lo, l.trimAt = l.trimAt, nil
	}
	var idle []*Entry
	looked, hashes := 0, uint64(0)
	l.store.Scan(lo, hi, func(key, value []byte) bool {
		e := new(Entry)
		if decode(bytes.Clone(value), e); e.hashes() > 0 && e.Held() == 0 {
			idle, hashes = append(idle, e), hashes+e.hashes()
		}
		if looked++; looked == trimBoxes || hashes >= batch {
			l.trimAt = append(bytes.Clone(key), 0)
		}
		return l.trimAt == nil
	})
	for _, before := range idle {
		slot, e := before.Slot(), l.Versions.edit(before)
		l.Bodies.dropHashes(slot, e)
		e.trimmed = e.Released.Number
		l.save(slot, before, e)
	}
}
