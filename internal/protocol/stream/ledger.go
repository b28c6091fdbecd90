package stream

import (
	"bytes"
	"fmt"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// remembered is how many delivered messages of an outbox leave their hash and their content's behind, so that a late
// resend can be told from a reused number, and an old copy of their sender can learn what became of its messages.
const remembered = 256

// batch is how many keys Drop and Sweep deal with in one call, so that a turn stays short.
const batch = 512

// Ledger is every box that a node holds. Only its own methods change a box. Its parts do not call back into it.
type Ledger struct {
	net   *chain.Network
	store kv.Store

	entries    entries
	Bodies     Bodies
	Records    Records
	Versions   Versions
	Totals     Totals
	Closure    Closure
	Signatures Signatures
	Sequels    Sequels
	Retained   Retained
	Guesses    Guesses

	unverified map[Slot]mail.Box
	trimAt     []byte // the key at which Trim goes on

	// Changed is told of each change to an entry. It must not change the ledger.
	Changed func(slot Slot, before, after *Entry)
}

// Open reads the totals of the ledger in a store.
func Open(n *chain.Network, store kv.Store) *Ledger {
	l := &Ledger{
		net: n, store: store, unverified: map[Slot]mail.Box{}, Changed: func(Slot, *Entry, *Entry) {},
		entries: entries{store: store, recent: map[Slot]*Entry{}},
		Totals:  Totals{mailboxes: map[address.Address]int64{}, senders: map[mail.Writer]*sender{}},
	}
	l.Versions.open(store, &l.entries, &l.Bodies)
	l.Closure, l.Bodies = openClosure(n, store, l.Versions.Trees()), openBodies(store)
	l.Retained, l.Guesses = openRetained(store), Guesses{l}
	l.Records = Records{store, &l.entries, &l.Bodies}
	l.Signatures = Signatures{net: n, entries: &l.entries}
	l.Sequels = Sequels{&l.entries, &l.Bodies, map[mail.Stream][]mail.Position{}}
	l.Each(address.Prefix{}, func(slot Slot, e *Entry) bool {
		l.Totals.account(e, e.Bytes)
		l.Totals.noteSender(&Entry{}, e)
		l.noteUnverified(slot, e)
		l.Closure.note(slot, e)
		l.Sequels.note(e)
		if e.commit == l.Versions.commits {
			l.Versions.changed[slot] = nil
		}
		return true
	})
	return l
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

// Boxes is how many there were at the last commit.
func (v *Versions) Boxes() int { return v.Trees().Count(v.root) }

// Get returns a box, which is empty if it was never written.
func (l *Ledger) Get(box mail.Box, stream mail.Stream) *Entry { return l.entries.get(box, stream) }

// At returns the box in a slot. Entries are shared, and must not be modified.
func (l *Ledger) At(slot Slot) (*Entry, bool) { return l.entries.at(slot) }

// Shed forgets the entries that were lately used. Most are not used again after their round.
func (l *Ledger) Shed() { clear(l.entries.recent) }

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
	if a := before.Attestation; a != nil && a != after.Attestation && l.Versions.pins(after, a.Position.Number) {
		l.Records.KeepEvidence(slot, Evidence{Attestation: a})
	}
	if a := before.Certificate; a != nil && a.Position != after.Certifies() && l.Versions.pins(after, a.Position.Number) {
		l.Records.KeepEvidence(slot, Evidence{Certificate: a})
	}
	data, kept := wire.Encode(after), after
	if after.Attestation != before.Attestation || after.Certificate != before.Certificate || after.Ack != before.Ack || after.Forked != before.Forked {
		// Decoded afresh, since new evidence may be a small part of a large frame.
		kept = new(Entry)
		decode(data, kept)
	}
	l.entries.write(slot, data, kept)
	l.Totals.account(after, after.Bytes-before.Bytes)
	notePast(l.store, before, after)
	l.Totals.noteSender(before, after)
	l.noteUnverified(slot, after)
	l.Closure.note(slot, after)
	l.Sequels.note(after)
	l.Versions.noteChange(slot, after)
	l.Changed(slot, before, after)
}

// Position returns the position of a number up to the head, if it is still known.
func (l *Ledger) Position(e *Entry, number uint64) (mail.Position, bool) {
	return l.Bodies.position(e, number)
}

// Content returns the content hash of one of an outbox's messages, if it is still known.
func (l *Ledger) Content(e *Entry, number uint64) (quorum.Hash, bool) {
	record, _ := l.store.Get(bodyKey(e.Slot(), number))
	if len(record) == 2*hashSize {
		return quorum.Hash(record[hashSize:]), true
	}
	m, _, ok := l.Bodies.get(e.Slot(), number)
	return m.Content(), ok
}

// Holds reports whether a position is known to be on a box's chain.
func (l *Ledger) Holds(e *Entry, position mail.Position) bool { return l.Bodies.holds(e, position) }

// First returns the earliest held messages numbered above after and up to
// last, stopping once they pass a size. It returns at least one if there is any.
func (l *Ledger) First(e *Entry, after, last uint64, size int) (run []mail.Message) {
	slot := e.Slot()
	for number := max(after, e.Released.Number); number < min(last, e.Head.Number) && size > 0 && len(run) < MaxRun; number++ {
		m, _, ok := l.Bodies.get(slot, number+1)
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
		} else if e, ok := l.entries.at(Slot(key[1:])); ok {
			l.save(Slot(key[1:]), e, &Entry{Summary: Summary{Box: e.Box, Stream: e.Stream}, commit: l.Versions.commits})
		}
	}
	_, err := l.Versions.Commit() // which deletes the entries that are empty
	return err != nil || len(keys) < batch
}
