package sent

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// The tables of a ledger, by the first byte of their keys. The value in each index is a serial.
const (
	tableTotals = 'n'
	tableRecord = 'r' // by serial
	tableAnnex  = 'x' // by serial and kind
	tableShared = 'b' // by hash: what the proofs of several records have in common
	tableUsers  = 'u' // likewise: how many records need that
	tablePayers = 'v' // likewise: how many of those are droppable

	indexState     = 's' // by state, the newest first
	indexRecipient = 't' // by recipient and state, the newest first
	indexKey       = 'k'
	indexID        = 'i' // by ID and recipient: those that have a key, or have asked for a confirmation
	indexSigned    = 'p' // by recipient and number: those whose messages are in streams
	indexDroppable = 'd' // by the time of their end
	indexQueue     = 'q' // by queue and place
)

// indexBytes is about what the indexes take for one record.
const indexBytes = 128

// Annex names bytes that are kept beside a record, and that a listing does not read.
type Annex byte

// The annexes.
const (
	// Draft is what an application needs to sign a pending record's message. It goes when the record ends.
	Draft Annex = 'c'
	Reply Annex = 'r'
)

// Keep is for how long, and in how many bytes, the records are kept that have ended and have no key.
type Keep struct {
	For   time.Duration // negative for not at all
	Bytes int64
}

// DefaultKeep holds some tens of thousands of records.
var DefaultKeep = Keep{For: 30 * 24 * time.Hour, Bytes: 32 << 20}

// totals is the ledger's one record about itself.
type totals struct {
	serial, place uint64 // the latest
	bytes         uint64 // of the droppable records, and of the shared parts that they need
	keepFor       uint64 // in milliseconds, plus one. It and keepBytes are zero until they are set
	keepBytes     uint64
	reviewed      []byte // the mark by which the receipts of keys are judged
	reviewFrom    []byte // the index entry that is next in that, or empty
	overcounts    bool   // bytes still has all shared parts, as before there was a tablePayers
}

func (t *totals) Code(c *wire.Coder) {
	for _, number := range []*uint64{&t.serial, &t.place, &t.bytes, &t.keepFor, &t.keepBytes} {
		c.Uint(number)
	}
	c.Bytes(&t.reviewed, math.MaxInt32)
	c.Bytes(&t.reviewFrom, math.MaxInt32)
	if c.Reading() {
		t.overcounts = c.Remaining() == 0
	}
	if !t.overcounts {
		c.Fixed([]byte{0})
	}
}

// Ledger is one transaction's view of the records.
type Ledger struct {
	store  kv.Store
	totals totals
	err    error
}

// With lends out the ledger in a store. If it fails, nothing that was read can be relied on, and nothing may be committed.
func With(store kv.Store, use func(*Ledger) error) error {
	l := &Ledger{store: store}
	if value, found := store.Get([]byte{tableTotals}); found && wire.Decode(value, &l.totals) != nil {
		return ErrDamaged
	}
	before := wire.Encode(&l.totals)
	err := use(l)
	if after := wire.Encode(&l.totals); !bytes.Equal(after, before) {
		store.Put([]byte{tableTotals}, after)
	}
	return cmp.Or(l.err, err)
}

func number(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

func annexKey(r *Record, kind Annex) []byte {
	return kv.Key(tableAnnex, number(r.Serial), []byte{byte(kind)})
}

func signedKey(to address.Address, count uint64) []byte {
	return kv.Key(indexSigned, to[:], number(count))
}

// recipientPrefix has half the address, which no two recipients share.
func recipientPrefix(to address.Address, s State) []byte {
	return kv.Key(indexRecipient, to[:len(to)/2], []byte{byte(s)})
}

func (r *Record) droppableKey() []byte {
	return kv.Key(indexDroppable, number(uint64(max(r.Ended.UnixMilli(), 0))), number(r.Serial))
}

// indexKeys returns the record's entries in the indexes.
func (r *Record) indexKeys() (keys [][]byte) {
	if r == nil {
		return nil
	}
	age := number(^r.Serial)
	keys = append(keys, kv.Key(indexState, []byte{byte(r.State)}, age), append(recipientPrefix(r.Address, r.State), age...))
	if r.Key != "" {
		keys = append(keys, kv.Key(indexKey, []byte(r.Key)))
	}
	if confirms := r.Envelope != nil && r.Envelope.Confirm; r.Receipt != nil && (r.Key != "" || confirms) {
		keys = append(keys, kv.Key(indexID, r.Receipt.ID[:], r.Address[:]))
	}
	if r.IsSigned() {
		keys = append(keys, signedKey(r.Address, r.Number))
	}
	if r.droppable() {
		keys = append(keys, r.droppableKey())
	}
	if r.queue != NotQueued {
		keys = append(keys, kv.Key(indexQueue, []byte{byte(r.queue)}, number(r.queued)))
	}
	return keys
}

// Get returns a copy of a record, or nil.
func (l *Ledger) Get(serial uint64) *Record {
	r, _ := l.read(serial)
	return r
}

// read also returns how many bytes the record adds to the totals.
func (l *Ledger) read(serial uint64) (*Record, uint64) {
	value, found := l.store.Get(kv.Key(tableRecord, number(serial)))
	if !found {
		return nil, 0
	}
	r, err := decode(serial, value)
	l.err = cmp.Or(l.err, err)
	return r, r.charge(value)
}

func (r *Record) charge(encoded []byte) uint64 {
	if r == nil || !r.droppable() {
		return 0
	}
	return uint64(len(encoded) + indexBytes)
}

// at returns the record that an index entry names, or nil if there is no such entry.
func (l *Ledger) at(key []byte) *Record {
	value, found := l.store.Get(key)
	if !found {
		return nil
	}
	return l.named(value)
}

func (l *Ledger) named(serial []byte) (r *Record) {
	if len(serial) == 8 {
		r = l.Get(binary.BigEndian.Uint64(serial))
	}
	if r == nil {
		l.err = ErrDamaged
	}
	return r
}

// between returns the first records that a range of an index names.
func (l *Ledger) between(lo, hi []byte, limit int) (records []*Record) {
	l.store.Scan(lo, hi, func(_, serial []byte) bool {
		if r := l.named(serial); r != nil {
			records = append(records, r)
		}
		return l.err == nil && len(records) < limit
	})
	return records
}

func (l *Ledger) under(prefix []byte, limit int) []*Record {
	return l.between(prefix, kv.Beyond(prefix), limit)
}

// WithKey returns the record that has a key, or nil.
func (l *Ledger) WithKey(key string) *Record { return l.at(kv.Key(indexKey, []byte(key))) }

// WithID returns the delivered record of a letter, if that has a key or has asked for a confirmation, and else nil.
func (l *Ledger) WithID(id quorum.Hash, to address.Address) *Record {
	return l.at(kv.Key(indexID, id[:], to[:]))
}

// Signed returns the record of a message that a stream has, or nil.
func (l *Ledger) Signed(to address.Address, count uint64) *Record { return l.at(signedKey(to, count)) }

// Keyed returns all records that have keys, in the order of those.
func (l *Ledger) Keyed() []*Record { return l.under([]byte{indexKey}, math.MaxInt) }

// Pending returns the pending records to a recipient, or with nil to all, in the order of their making.
func (l *Ledger) Pending(to *address.Address) []*Record {
	prefix := []byte{indexState, byte(Pending)}
	if to != nil {
		prefix = recipientPrefix(*to, Pending)
	}
	records := l.under(prefix, math.MaxInt)
	slices.SortFunc(records, func(a, b *Record) int { return cmp.Compare(a.Place, b.Place) })
	return records
}

// Add gives a new record its serial and its place, and saves it.
func (l *Ledger) Add(r *Record, now time.Time) {
	// Records of one moment keep their order. But a clock that was far ahead must not date all later ones.
	const sameMoment = uint64(time.Second / time.Microsecond)
	r.Serial = uint64(max(now.UnixMicro(), 1))
	if r.Serial <= l.totals.serial && l.totals.serial-r.Serial < sameMoment {
		r.Serial = l.totals.serial + 1
	}
	for l.Get(r.Serial) != nil {
		r.Serial++
	}
	l.totals.serial, l.totals.place = r.Serial, l.totals.place+1
	r.Place = l.totals.place
	l.Put(r)
}

// Put saves a record that Add has had. Any other record with the same key loses that.
func (l *Ledger) Put(r *Record) {
	old, charged := l.read(r.Serial)
	if r.Key != "" && (old == nil || old.Key != r.Key) {
		if other := l.WithKey(r.Key); other != nil {
			other.Key = ""
			l.Put(other)
		}
	}
	if r.State != Pending && old != nil && old.State == Pending {
		l.SetAnnex(r, Draft, nil)
	}
	value := r.encode()
	l.store.Put(kv.Key(tableRecord, number(r.Serial)), value)
	l.totals.bytes += r.charge(value) - charged
	l.reindex(r.Serial, old, r)
}

// Erase drops a record, with its annexes and its part in what is shared.
func (l *Ledger) Erase(serial uint64) {
	old, charged := l.read(serial)
	if old == nil {
		return
	}
	l.SetAnnex(old, Draft, nil)
	l.SetAnnex(old, Reply, nil)
	l.store.Delete(kv.Key(tableRecord, number(serial)))
	l.totals.bytes -= charged
	l.reindex(serial, old, nil)
}

// reindex follows a change of a record, of which either version may be nil.
func (l *Ledger) reindex(serial uint64, old, r *Record) {
	had, has, value := old.indexKeys(), r.indexKeys(), number(serial)
	among := func(keys [][]byte, key []byte) bool {
		return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(other, key) })
	}
	for _, key := range had {
		if among(has, key) {
			continue
		}
		if named, _ := l.store.Get(key); bytes.Equal(named, value) { // or another record has taken the entry
			l.store.Delete(key)
		}
	}
	for _, key := range has {
		if !among(had, key) {
			l.store.Put(key, value)
		}
	}
	l.reshare(old, r)
}

// Annex returns nil if the record has none of that kind.
func (l *Ledger) Annex(r *Record, kind Annex) []byte {
	value, _ := l.store.Get(annexKey(r, kind))
	return value
}

// SetAnnex deletes the annex if the value is empty. Only a record with a key may have one.
func (l *Ledger) SetAnnex(r *Record, kind Annex, value []byte) {
	if len(value) > 0 {
		l.store.Put(annexKey(r, kind), value)
	} else if l.Annex(r, kind) != nil {
		l.store.Delete(annexKey(r, kind))
	}
}

// Keep returns the retention that holds.
func (l *Ledger) Keep() Keep {
	keep := DefaultKeep
	if l.totals.keepFor > 0 {
		keep.For = cmp.Or(time.Duration(l.totals.keepFor-1)*time.Millisecond, -1)
	}
	keep.Bytes = cmp.Or(int64(l.totals.keepBytes), keep.Bytes)
	return keep
}

// SetKeep changes the retention, but for the fields that are zero.
func (l *Ledger) SetKeep(keep Keep) {
	if keep.For != 0 {
		l.totals.keepFor = uint64(max(keep.For.Milliseconds(), 0)) + 1
	}
	if keep.Bytes > 0 {
		l.totals.keepBytes = uint64(keep.Bytes)
	}
}

// IsOverdue reports whether Trim has anything to do.
func (l *Ledger) IsOverdue(now time.Time) bool {
	oldest := l.under([]byte{indexDroppable}, 1)
	return len(oldest) > 0 && !l.keeps(oldest[0], now)
}

func (l *Ledger) keeps(r *Record, now time.Time) bool {
	keep := l.Keep()
	return keep.For > 0 && now.Sub(r.Ended) <= keep.For && l.totals.bytes <= uint64(keep.Bytes)
}

// Trim drops the records whose retention is over, in the order in which they ended. The time must rest on more
// than the machine's clock. With the zero time no record is too old.
func (l *Ledger) Trim(now time.Time) {
	if l.totals.overcounts {
		l.recount()
	}
	from := []byte{indexDroppable}
	for step := 1; l.err == nil; step = min(2*step, 1024) {
		oldest := l.between(from, []byte{indexDroppable + 1}, step)
		for _, r := range oldest {
			if l.keeps(r, now) {
				return
			}
			l.Erase(r.Serial)
			from = r.droppableKey()
		}
		if len(oldest) < step {
			return
		}
	}
}
