package stream

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// pageReads is about how often one Page seeks in the store, so that a turn stays short.
const pageReads = 4 * batch

// Retained is the log of the messages that other sections have lately given receipts for. A section that has been
// restored gets its lost mail back from there. The log is no part of the section's state, and no promise rests on it.
//
// A message lies under its cursor, which is about when it was released in nanoseconds, and its recipient.
type Retained struct {
	store kv.Store

	own         address.Prefix // whose mail is not kept, since it would be restored with the log
	size, limit int64
	first, next uint64 // no message has a cursor before the first
}

func retainedKey(cursor uint64) []byte {
	return kv.Key(kv.Retained, binary.BigEndian.AppendUint64(nil, cursor))
}

func parseRetained(key []byte) (cursor uint64, recipient address.Address) {
	return binary.BigEndian.Uint64(key[1:]), address.Address(key[1+8:])
}

// cursorAt returns the cursor of the first message that was released at some time, by the last call of Bound.
func cursorAt(at time.Time) uint64 { return uint64(max(at.UnixNano(), 0)) }

func openRetained(store kv.Store) Retained {
	r := Retained{store: store}
	r.scan(func(key, value []byte) bool {
		cursor, _ := parseRetained(key)
		r.size, r.next = r.size+int64(len(key)+len(value)), cursor+1
		return true
	})
	return r
}

func (r *Retained) scan(visit func(key, value []byte) bool) {
	r.store.Scan(retainedKey(r.first), kv.Beyond(kv.Key(kv.Retained)), visit)
}

// Bound sets the time, the node's section and the log's size, and drops some of the messages that are past an age.
// Until it is called, nothing is kept.
func (r *Retained) Bound(now time.Time, own address.Prefix, limit int64, age time.Duration) {
	r.next, r.own, r.limit = max(r.next, cursorAt(now)), own, limit
	r.drop(cursorAt(now.Add(-age)))
}

// drop deletes a batch of the oldest messages, as far as they are before a cursor or beyond the limit.
func (r *Retained) drop(before uint64) {
	if r.size == 0 || r.size <= r.limit && r.first >= before {
		return
	}
	var old [][]byte
	r.scan(func(key, value []byte) bool {
		r.first, _ = parseRetained(key)
		if r.size <= r.limit && r.first >= before {
			return false
		}
		old, r.size = append(old, bytes.Clone(key)), r.size-int64(len(key)+len(value))
		return len(old) < batch
	})
	for _, key := range old {
		r.store.Delete(key)
	}
}

func (r *Retained) keep(m *mail.Message) {
	if r.limit == 0 || r.own.Contains(m.Stream.Recipient) {
		return
	}
	key, value := append(retainedKey(r.next), m.Stream.Recipient[:]...), wire.Encode(m)
	r.store.Put(key, value)
	r.size, r.next = r.size+int64(len(key)+len(value)), r.next+1
	r.drop(0)
}

// Page returns the messages for a section that lie before a cursor, latest first, until they pass a size.
// It also returns the cursor before which to go on, or zero at the end.
func (r *Retained) Page(section address.Prefix, before uint64, size int) (page []mail.Message, next uint64) {
	for reads := 0; reads < pageReads && size > 0 && len(page) < MaxRun; {
		key, seeks := r.last(r.first, min(before, r.next))
		if key == nil {
			return page, 0
		}
		var recipient address.Address
		before, recipient = parseRetained(key)
		reads += seeks
		if section.Contains(recipient) {
			var m mail.Message
			kv.Load(r.store, key, &m)
			page, size = append(page, m), size-Size(&m)
		}
	}
	return page, before
}

// last returns the last key from one cursor up to before another, or nil. A store scans only forwards, so this is a
// binary search. Most cursors are consecutive, and are found at the first seek.
func (r *Retained) last(lo, hi uint64) (last []byte, seeks int) {
	for probe := hi - 1; lo < hi; probe = lo + (hi-lo)/2 {
		seeks++
		r.store.Scan(retainedKey(probe), retainedKey(hi), func(key, _ []byte) bool {
			cursor, _ := parseRetained(key)
			last, lo = bytes.Clone(key), cursor+1
			return false
		})
		if lo <= probe {
			hi = probe
		}
	}
	return last, seeks
}
