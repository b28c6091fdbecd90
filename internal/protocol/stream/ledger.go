package stream

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// remembered is how many delivered messages of an outbox leave their hash and their content's behind, so that a late
// resend can be told from a reused number, and an old copy of their sender can learn what became of its messages.
const remembered = 256

// maxRecent bounds the entries kept in memory.
const maxRecent = 512

// batch is how many keys Drop and Sweep deal with in one call, so that a turn stays short.
const batch = 512

// Ledger is every box that a node holds.
type Ledger struct {
	net   *chain.Network
	store kv.Store
	nodes *merkle.Cache // in front of the store
	versions
	litter    litter
	closure   closure
	changed   map[Slot][]byte // since the last commit, each with its value in the tree, or nil to read that
	hearsay   map[Slot]mail.Box
	retaining bool
	// setAside says that since the last sweep some inbox's body has been kept aside that may yet go in its box. Looking for one costs a read.
	setAside bool
	// recent are the entries lately used, nil for none. One message looks at its box many times.
	recent       map[Slot]*Entry
	boxNames     [32]boxName
	vetted       map[*mail.Message]*vetted
	vettedAsides map[quorum.Signed]bool
	trimAt       []byte // the key at which Trim goes on

	bytes     int64
	mailboxes map[address.Address]int64 // bytes of unread mail
	senders   map[quorum.PublicKey]*sender
	// Changed is told of each change to an entry. It must not change the ledger.
	Changed func(slot Slot, before, after *Entry)
}

// Open reads the totals of the ledger in a store.
func Open(n *chain.Network, store kv.Store) *Ledger {
	l := &Ledger{
		net: n, store: store, changed: map[Slot][]byte{}, hearsay: map[Slot]mail.Box{}, senders: map[quorum.PublicKey]*sender{},
		recent: map[Slot]*Entry{}, mailboxes: map[address.Address]int64{}, Changed: func(Slot, *Entry, *Entry) {},
	}
	l.nodes = merkle.NewCache(littering{store, &l.litter})
	if !kv.Load(store, versionsKey, &l.versions) {
		l.commits = 1
	}
	kv.Load(store, litterKey, &l.litter)
	l.closure = openClosure(store)
	store.Scan(kv.Key(kv.Kept), kv.Beyond(kv.Key(kv.Kept)), func(_, _ []byte) bool {
		l.setAside = true // whatever was kept before a restart may have been such a body
		return false
	})
	l.Each(address.Prefix{}, func(slot Slot, e *Entry) bool {
		l.account(e, e.Bytes)
		l.noteSender(&Entry{}, e)
		l.noteHearsay(slot, e)
		l.closure.note(slot, e)
		if e.commit == l.commits {
			l.changed[slot] = nil
		}
		return true
	})
	return l
}

func entryKey(slot Slot) []byte { return kv.Key(kv.Entries, slot[:]) }

func bodyKey(slot Slot, number uint64) []byte {
	return kv.Key(kv.Bodies, slot[:], binary.BigEndian.AppendUint64(nil, number))
}

// span returns the bounds of a table's keys under a prefix.
func span(table byte, p address.Prefix) (lo, hi []byte) {
	first, last := p.First(), p.Last()
	return kv.Key(table, first[:]), kv.Beyond(kv.Key(table, last[:]))
}

// decode reads our own bytes, which the store has checksummed.
func decode(data []byte, v wire.Value) {
	if err := wire.Decode(data, v); err != nil {
		panic(fmt.Errorf("stream: stored record: %w", err))
	}
}

// Bytes is the size of all bodies held.
func (l *Ledger) Bytes() int64 { return l.bytes }

// Mailbox is the size of a recipient's unread mail.
func (l *Ledger) Mailbox(recipient address.Address) int64 { return l.mailboxes[recipient] }

// HasMail reports whether any box under a prefix holds mail that is yet to be delivered or read.
func (l *Ledger) HasMail(p address.Prefix) bool {
	for key, s := range l.senders {
		if len(s.pending) > 0 && p.Contains(mail.AddressOf(key)) {
			return true
		}
	}
	for recipient := range l.mailboxes {
		if p.Contains(recipient) {
			return true
		}
	}
	return false
}

// Boxes is how many there were at the last commit.
func (l *Ledger) Boxes() int { return l.Trees().Count(l.root) }

// Get returns a box, which is empty if it was never written.
func (l *Ledger) Get(box mail.Box, stream mail.Stream) *Entry {
	name := l.name(box, stream)
	if e, ok := l.At(name.slot); ok {
		return e
	}
	if name.empty == nil {
		name.empty = &Entry{Summary: Summary{Box: box, Stream: stream}}
	}
	return name.empty
}

// boxName is what follows from a box's name alone. One message asks for its box a dozen times.
type boxName struct {
	box    mail.Box
	stream mail.Stream
	slot   Slot
	empty  *Entry // made when it is first needed
}

func (l *Ledger) name(box mail.Box, stream mail.Stream) *boxName {
	name := &l.boxNames[int(stream.Sender[0]^stream.Recipient[31]^stream.Nonce[7]^byte(box))%len(l.boxNames)]
	if name.box != box || name.stream != stream || name.slot == (Slot{}) {
		*name = boxName{box: box, stream: stream, slot: SlotOf(box, stream)}
	}
	return name
}

func (l *Ledger) load(slot Slot, box mail.Box, stream mail.Stream) *Entry {
	if e, ok := l.At(slot); ok {
		return e
	}
	return &Entry{Summary: Summary{Box: box, Stream: stream}}
}

// At returns the box in a slot. Entries are shared, and must not be modified.
func (l *Ledger) At(slot Slot) (*Entry, bool) {
	e, recent := l.peek(slot)
	if !recent {
		l.remember(slot, e)
	}
	return e, e != nil
}

// peek returns the box in a slot, or nil, and leaves the recent ones as they are.
func (l *Ledger) peek(slot Slot) (e *Entry, recent bool) {
	if e, recent = l.recent[slot]; recent {
		return e, true
	}
	if data, ok := l.store.Get(entryKey(slot)); ok {
		e = new(Entry)
		decode(data, e)
	}
	return e, false
}

func (l *Ledger) remember(slot Slot, e *Entry) {
	if len(l.recent) >= maxRecent {
		clear(l.recent)
	}
	l.recent[slot] = e
}

// Shed forgets the entries that were lately used. Most are not used again after their round.
func (l *Ledger) Shed() { clear(l.recent) }

// Each visits the boxes under a prefix until visit, which must not write, returns false.
func (l *Ledger) Each(p address.Prefix, visit func(Slot, *Entry) bool) {
	lo, hi := span(kv.Entries, p)
	l.store.Scan(lo, hi, func(key, value []byte) bool {
		e := new(Entry)
		decode(bytes.Clone(value), e)
		return visit(Slot(key[1:]), e)
	})
}

func (l *Ledger) save(slot Slot, before, after *Entry) {
	if !after.Finished() {
		after.Ends = 0
	}
	if a := before.Attestation; a != nil && a != after.Attestation && l.pins(after, a.Position.Number) {
		l.KeepEvidence(slot, Evidence{Attestation: a})
	}
	if a := before.Certificate; a != nil && a.Position != after.Certified && l.pins(after, a.Position.Number) {
		l.KeepEvidence(slot, Evidence{Certificate: a})
	}
	data, kept := wire.Encode(after), after
	if after.Attestation != before.Attestation || after.Certificate != before.Certificate || after.Ack != before.Ack || after.Forked != before.Forked {
		// Decoded afresh, since new evidence may be a small part of a large frame.
		kept = new(Entry)
		decode(data, kept)
	}
	l.store.Put(entryKey(slot), data)
	l.remember(slot, kept)
	l.account(after, after.Bytes-before.Bytes)
	notePast(l.store, before, after)
	l.noteSender(before, after)
	l.noteHearsay(slot, after)
	l.closure.note(slot, after)
	l.noteChange(slot, after)
	l.Changed(slot, before, after)
}

func (l *Ledger) account(e *Entry, delta int64) {
	l.bytes += delta
	if e.Box == mail.Inbox {
		if l.mailboxes[e.Stream.Recipient] += delta; l.mailboxes[e.Stream.Recipient] == 0 {
			delete(l.mailboxes, e.Stream.Recipient)
		}
	}
}

// A body record is the message's hash and then the message. In an outbox the
// hash stays for a while after the release, with that of the content.
const hashSize = len(quorum.Hash{})

func (l *Ledger) putBody(slot Slot, position mail.Position, m *mail.Message) {
	l.store.Put(bodyKey(slot, position.Number), wire.Join(position.Hash[:], m))
}

func (l *Ledger) body(slot Slot, number uint64) (m mail.Message, hash quorum.Hash, ok bool) {
	record, _ := l.store.Get(bodyKey(slot, number))
	if len(record) <= 2*hashSize {
		return m, hash, false
	}
	decode(record[hashSize:], &m)
	return m, quorum.Hash(record), true
}

// Position returns the position of a number up to the head, if it is still known.
func (l *Ledger) Position(e *Entry, number uint64) (mail.Position, bool) {
	switch {
	case number == e.Head.Number:
		return e.Head, true
	case number == e.Released.Number:
		return e.Released, true
	case number > e.Head.Number, number < e.Released.Number && e.Box == mail.Inbox: // a loose body may be of another branch
		return mail.Position{}, false
	}
	record, ok := l.store.Get(bodyKey(e.Slot(), number))
	if !ok {
		return mail.Position{}, false
	}
	return mail.Position{Number: number, Hash: quorum.Hash(record)}, true
}

// Content returns the content hash of one of an outbox's messages, if it is still known.
func (l *Ledger) Content(e *Entry, number uint64) (quorum.Hash, bool) {
	record, _ := l.store.Get(bodyKey(e.Slot(), number))
	if len(record) == 2*hashSize {
		return quorum.Hash(record[hashSize:]), true
	}
	m, _, ok := l.body(e.Slot(), number)
	return m.Content(), ok
}

// Holds reports whether a position is known to be on a box's chain.
func (l *Ledger) Holds(e *Entry, position mail.Position) bool {
	held, ok := l.Position(e, position.Number)
	return ok && held == position
}

// First returns the earliest held messages numbered above after and up to
// last, stopping once they pass a size. It returns at least one if there is any.
func (l *Ledger) First(e *Entry, after, last uint64, size int) (run []mail.Message) {
	slot := e.Slot()
	for number := max(after, e.Released.Number); number < min(last, e.Head.Number) && size > 0 && len(run) < MaxRun; number++ {
		m, _, ok := l.body(slot, number+1)
		if !ok {
			break // the store has failed, and the node is about to stop
		}
		run, size = append(run, m), size-Size(&m)
	}
	return run
}

// Drop forgets some of the boxes outside a prefix, and reports whether none are left.
func (l *Ledger) Drop(keep address.Prefix) (done bool) {
	var keys [][]byte
	for p := keep; p.Len() > 0 && len(keys) < batch; p = p.Parent() {
		// Entries go first: one without its bodies would be a lie.
		for _, table := range []byte{kv.Entries, kv.Bodies} {
			lo, hi := span(table, p.Sibling())
			l.store.Scan(lo, hi, func(key, _ []byte) bool {
				keys = append(keys, bytes.Clone(key))
				return len(keys) < batch
			})
			if len(keys) >= batch {
				break
			}
		}
	}
	if len(keys) == 0 {
		return true // without a commit, which all members would make at the same moment
	}
	for _, key := range keys {
		if key[0] == kv.Bodies {
			l.store.Delete(key)
		} else if e, ok := l.At(Slot(key[1:])); ok {
			l.save(Slot(key[1:]), e, &Entry{Summary: Summary{Box: e.Box, Stream: e.Stream}, commit: l.commits})
		}
	}
	_, err := l.Commit() // which deletes the entries that are empty
	return err != nil || len(keys) < batch
}
