package stream

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/merkle"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A commit turns the ledger into a tree, which peers may then fetch at their own
// pace while the ledger moves on. So a body or an attestation that some tree may
// name is not deleted when its box has no more use for it. It moves to the table
// kv.Kept, or is noted there, and stays until a sweep finds that no tree worth keeping names it.
// What comes and goes between two commits is deleted at once.

// versions is the ledger's last commit.
type versions struct {
	commits uint64 // counted from 1, so that an entry that was never written is not taken for a changed one
	root    quorum.Hash
}

var versionsKey = kv.Key(kv.Self, []byte("ledger"))

// Code implements the canonical encoding.
func (v *versions) Code(c *wire.Coder) {
	c.Uint(&v.commits)
	v.root.Code(c)
}

// Trees returns the store of the ledger's trees.
func (l *Ledger) Trees() merkle.Store { return merkle.Open(l.nodes) }

// litter counts the nodes of trees that have been written since the last sweep. It is saved, or a node that keeps restarting would never sweep.
type litter uint64

var litterKey = kv.Key(kv.Self, []byte("litter"))

// Code implements the canonical encoding.
func (n *litter) Code(c *wire.Coder) { c.Uint((*uint64)(n)) }

// littering is a store that counts what is put in it.
type littering struct {
	kv.Store
	count *litter
}

func (s littering) Put(key, value []byte) {
	*s.count++
	s.Store.Put(key, value)
}

// Littered reports whether old versions take up several times the room of the ledger's tree, which has
// about one node for every four boxes. A sweep then costs little beside the writing, however large the ledger is.
func (l *Ledger) Littered() bool {
	return l.litter > batch && int(l.litter) > batch+2*l.Trees().Count(l.root)
}

// maxNoted bounds the values that wait in memory for a commit, at about 200 bytes each.
const maxNoted = 4096

// noteChange marks a box for the next commit. Its value is kept, since to read it back takes half of a commit's time.
func (l *Ledger) noteChange(slot Slot, e *Entry) {
	var value []byte
	if len(l.changed) < maxNoted {
		value = e.Record().value()
	}
	l.changed[slot] = value
}

// CommitCanWait reports whether a commit would be costly now, and would cost less for each change later.
// Changes share the tree's nodes, so that holds until their values no longer fit in memory.
func (l *Ledger) CommitCanWait() bool {
	const few = 64
	return len(l.changed) > few && len(l.changed) < maxNoted*3/4
}

// Commit returns the tree of all the boxes as they are now. It fails only if the disk has.
func (l *Ledger) Commit() (quorum.Hash, error) {
	if len(l.changed) == 0 {
		return l.root, nil
	}
	slots := slices.SortedFunc(maps.Keys(l.changed), func(a, b Slot) int { return bytes.Compare(a[:], b[:]) })
	changes := make([]merkle.Record, len(slots))
	for i, slot := range slots {
		changes[i] = merkle.Record{Key: KeyOf(slot), Value: l.changed[slot]}
		if changes[i].Value != nil {
			continue
		}
		if e, _ := l.peek(slot); e != nil { // most are done with, and would only crowd out those in use
			changes[i].Value = e.Record().value()
		}
	}
	root, err := l.Trees().Update(l.root, changes)
	if err != nil {
		return root, err
	}
	for i, slot := range slots {
		if len(changes[i].Value) == 0 {
			l.store.Delete(entryKey(slot)) // it was there only to mark the change
			delete(l.recent, slot)
		}
	}
	l.versions, l.changed = versions{l.commits + 1, root}, map[Slot][]byte{}
	l.store.Put(versionsKey, wire.Encode(&l.versions))
	l.store.Put(litterKey, wire.Encode(&l.litter))
	return root, nil
}

// Retain says whether every body is to be treated as pinned. A sealed member
// holds trees that it did not commit itself, and must keep them whole.
func (l *Ledger) Retain(all bool) { l.retaining = all }

func (l *Ledger) pins(e *Entry, number uint64) bool { return l.retaining || number <= e.pinned }

// edit returns a copy of an entry to change. All that it held at the last commit is pinned.
func (l *Ledger) edit(e *Entry) *Entry {
	next := *e
	if next.commit != l.commits {
		next.commit, next.pinned = l.commits, max(e.pinned, e.Head.Number)
	}
	return &next
}

// The kinds of things in kv.Kept.
const (
	keptBody = iota
	keptAttestation
	keptRivals
	keptLoose
	keptCertificate
)

func keptKey(slot Slot, kind byte, at mail.Position) []byte {
	return kv.Key(kv.Kept, slot[:], []byte{kind}, binary.BigEndian.AppendUint64(nil, at.Number), at.Hash[:])
}

func (l *Ledger) keep(slot Slot, at mail.Position, m *mail.Message) {
	l.store.Put(keptKey(slot, keptBody, at), wire.Encode(m))
}

// loosen notes that an inbox's body lies in its place though the box does not hold it, so that a sweep finds it.
func (l *Ledger) loosen(slot Slot, at mail.Position) {
	l.store.Put(keptKey(slot, keptLoose, at), []byte{})
}

// restore puts a body in its box, and drops the copy that may have been kept aside. No sweep would, while a tree names it.
func (l *Ledger) restore(slot Slot, at mail.Position, m *mail.Message) {
	l.putBody(slot, at, m)
	if !l.setAside {
		return
	}
	kept := keptKey(slot, keptBody, at)
	if _, aside := l.store.Get(kept); aside {
		l.store.Delete(kept)
	}
}

// find returns the message at a position, and reports whether it is out of its box.
func (l *Ledger) find(slot Slot, at mail.Position) (m *mail.Message, aside bool) {
	if inBox, hash, ok := l.body(slot, at.Number); ok && hash == at.Hash {
		return &inBox, false
	}
	m = new(mail.Message)
	if !kv.Load(l.store, keptKey(slot, keptBody, at), m) {
		return nil, false
	}
	return m, true
}

// Page returns the messages that end at a position, latest first, down to a number or until they pass a size.
func (l *Ledger) Page(slot Slot, end mail.Position, after uint64, size int) (run []mail.Message) {
	for at := end; at.Number > after && size > 0 && len(run) < MaxRun; {
		m, _ := l.find(slot, at)
		if m == nil {
			break
		}
		run, at, size = append(run, *m), m.After, size-Size(m)
	}
	return run
}

// KeepBodies copies a record's bodies aside, where they outlast its box for as long as a tree names them.
func (l *Ledger) KeepBodies(r *Record) {
	slot := r.Slot()
	for at := r.Head; at.Number > r.Released.Number; {
		m, aside := l.find(slot, at)
		if m == nil {
			return
		}
		if !aside {
			l.keep(slot, at, m)
		}
		at = m.After
	}
}

// Earliest returns the first messages of a record that may be out of its box, until they pass a size, and how many bytes it had to read.
func (l *Ledger) Earliest(r *Record, size int) (run []mail.Message, read int) {
	slot, held := r.Slot(), 0
	for at := r.Head; at.Number > r.Released.Number; {
		m, _ := l.find(slot, at)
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

// KeepEvidence stores checked evidence until the next sweep.
func (l *Ledger) KeepEvidence(slot Slot, evidence Evidence) {
	if a := evidence.Attestation; a != nil {
		l.store.Put(keptKey(slot, keptAttestation, a.Position), wire.Encode(&Evidence{Attestation: a}))
	}
	if len(evidence.Rivals) > 0 {
		l.store.Put(keptKey(slot, keptRivals, mail.Position{}), wire.Encode(&Evidence{Rivals: evidence.Rivals}))
	}
	if a := evidence.Certificate; a != nil {
		l.store.Put(keptKey(slot, keptCertificate, a.Position), wire.Encode(a))
	}
}

// Certificate returns what the ledger has to show for an outbox's certified mark, or nil.
func (l *Ledger) Certificate(slot Slot, mark mail.Position) *mail.Attestation {
	if mark.Number == 0 {
		return nil
	}
	if e, ok := l.At(slot); ok && e.Certified == mark && e.Certificate != nil {
		return e.Certificate
	}
	if a := new(mail.Attestation); kv.Load(l.store, keptKey(slot, keptCertificate, mark), a) {
		return a
	}
	return nil
}

// Evidence returns what the ledger has to show for an attested mark of a box and, if asked, for its being forked.
func (l *Ledger) Evidence(slot Slot, mark mail.Position, forked bool) (evidence Evidence) {
	if mark.Number == 0 && !forked {
		return evidence
	}
	var attested, rivalled Evidence
	if e, ok := l.At(slot); ok {
		attested, rivalled = e.Evidence, e.Evidence
	}
	if a := attested.Attestation; mark.Number > 0 && (a == nil || a.Position != mark) {
		attested = Evidence{}
		kv.Load(l.store, keptKey(slot, keptAttestation, mark), &attested)
	}
	if forked && len(rivalled.Rivals) == 0 {
		rivalled = Evidence{}
		kv.Load(l.store, keptKey(slot, keptRivals, mail.Position{}), &rivalled)
	}
	if mark.Number > 0 {
		evidence.Attestation = attested.Attestation
	}
	if forked {
		evidence.Rivals = rivalled.Rivals
	}
	return evidence
}

// SweptEnough reports whether a sweep that has reached a cursor may end there. All that is left is to read every node,
// which is worth it only once more have been written than the ledger has boxes.
func (l *Ledger) SweptEnough(cursor []byte) bool {
	return bytes.Equal(cursor, kv.Key(kv.Nodes)) && int(l.litter) < l.Boxes()
}

// Sweep deletes the nodes and bodies that belong neither to the ledger nor to some trees, and all kept
// evidence. It does a limited amount from a cursor on, and returns the next cursor or nil at the end.
func (l *Ledger) Sweep(keep []quorum.Hash, cursor []byte) (next []byte) {
	if len(cursor) > 0 && cursor[0] == kv.Nodes {
		if next = l.Trees().Sweep(append(keep, l.root), cursor[1:], batch); next == nil {
			l.litter, l.setAside = 0, false
			l.store.Delete(litterKey)
			return nil
		}
		return kv.Key(kv.Nodes, next)
	}
	if cursor == nil {
		cursor = kv.Key(kv.Kept)
	}
	var keys [][]byte
	l.store.Scan(cursor, kv.Beyond(kv.Key(kv.Kept)), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) < batch
	})
	for _, key := range keys {
		l.sweep(keep, key)
	}
	if len(keys) < batch {
		return kv.Key(kv.Nodes)
	}
	return append(keys[batch-1], 0)
}

// sweep deletes what a key of kv.Kept stands for, unless that may be a body of one of some trees.
func (l *Ledger) sweep(keep []quorum.Hash, kept []byte) {
	slot, rest := Slot(kept[1:]), kept[1+len(Slot{}):]
	kind, at := rest[0], mail.Position{Number: binary.BigEndian.Uint64(rest[1:]), Hash: quorum.Hash(rest[9:])}
	named := func() bool {
		return slices.ContainsFunc(keep, func(root quorum.Hash) bool { return l.names(root, slot, at.Number) })
	}
	if kind == keptBody && named() {
		return
	}
	if kind == keptLoose {
		if e, _ := l.peek(slot); e == nil || !e.holdsNumber(at.Number) {
			if named() {
				return
			}
			if _, hash, _ := l.body(slot, at.Number); hash == at.Hash {
				l.store.Delete(bodyKey(slot, at.Number))
			}
		}
	}
	l.store.Delete(kept)
}

// names reports whether a tree has a body of some number in a slot.
func (l *Ledger) names(root quorum.Hash, slot Slot, number uint64) bool {
	value, _ := l.Trees().Get(root, KeyOf(slot))
	r, ok := ParseRecord(KeyOf(slot), value)
	return ok && r.holdsNumber(number)
}

func (s *Summary) holdsNumber(number uint64) bool {
	return s.Released.Number < number && number <= s.Head.Number
}
