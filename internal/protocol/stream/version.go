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

// Versions makes those trees, and sweeps up after them.
type Versions struct {
	store   kv.Store
	nodes   *merkle.Cache // in front of the store
	entries *entries
	bodies  *Bodies

	lastCommit
	changed   map[Slot][]byte // since the last commit, each with its value in the tree, or nil to read that
	litter    litter
	retaining bool
	filling   map[Slot]bool // the inboxes that have a Backfill
}

func (v *Versions) open(store kv.Store, es *entries, b *Bodies) {
	*v = Versions{store: store, entries: es, bodies: b, changed: map[Slot][]byte{}, filling: map[Slot]bool{}}
	v.nodes = merkle.NewCache(littering{store, &v.litter})
	if !kv.Load(store, versionsKey, &v.lastCommit) {
		v.commits = 1
	}
	kv.Load(store, litterKey, &v.litter)
}

// lastCommit is what is stored of the ledger's last commit.
type lastCommit struct {
	commits uint64 // counted from 1, so that an entry that was never written is not taken for a changed one
	root    quorum.Hash
}

var versionsKey = kv.Key(kv.Self, []byte("ledger"))

// Code implements the canonical encoding.
func (v *lastCommit) Code(c *wire.Coder) {
	c.Uint(&v.commits)
	v.root.Code(c)
}

// Trees returns the store of the ledger's trees.
func (v *Versions) Trees() merkle.Store { return merkle.Open(v.nodes) }

// litter counts the nodes of trees that have been written since the last sweep. It is saved, or a node that keeps
// restarting would never sweep.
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
func (v *Versions) Littered() bool {
	return v.litter > batch && int(v.litter) > batch+2*v.Trees().Count(v.root)
}

// maxNoted bounds the values that wait in memory for a commit, at about 200 bytes each.
const maxNoted = 4096

// noteChange marks a box for the next commit. Its value is kept, since to read it back takes half of a commit's time.
func (v *Versions) noteChange(slot Slot, e *Entry) {
	var value []byte
	if len(v.changed) < maxNoted {
		value = e.Record().value()
	}
	v.changed[slot] = value
}

// CommitCanWait reports whether a commit would be costly now, and would cost less for each change later.
// Changes share the tree's nodes, so that holds until their values no longer fit in memory.
func (v *Versions) CommitCanWait() bool {
	const few = 64
	return len(v.changed) > few && len(v.changed) < maxNoted*3/4
}

// Commit returns the tree of all the boxes as they are now. It fails only if the disk has.
func (v *Versions) Commit() (quorum.Hash, error) {
	if len(v.changed) == 0 {
		return v.root, nil
	}
	slots := slices.SortedFunc(maps.Keys(v.changed), func(a, b Slot) int { return bytes.Compare(a[:], b[:]) })
	changes := make([]merkle.Record, len(slots))
	for i, slot := range slots {
		changes[i] = merkle.Record{Key: KeyOf(slot), Value: v.changed[slot]}
		if changes[i].Value != nil {
			continue
		}
		if e, _ := v.entries.peek(slot); e != nil { // most are done with, and would only crowd out those in use
			changes[i].Value = e.Record().value()
		}
	}
	root, err := v.Trees().Update(v.root, changes)
	if err != nil {
		return root, err
	}
	for i, slot := range slots {
		if len(changes[i].Value) == 0 {
			v.entries.remove(slot) // it was there only to mark the change
		}
	}
	v.lastCommit, v.changed = lastCommit{v.commits + 1, root}, map[Slot][]byte{}
	v.store.Put(versionsKey, wire.Encode(&v.lastCommit))
	v.store.Put(litterKey, wire.Encode(&v.litter))
	return root, nil
}

// Retain says whether every body is to be treated as pinned. A sealed member
// holds trees that it did not commit itself, and must keep them whole.
func (v *Versions) Retain(all bool) { v.retaining = all }

func (v *Versions) pins(e *Entry, number uint64) bool { return v.retaining || number <= e.pinned }

// edit returns a copy of an entry to change. All that it held at the last commit is pinned.
func (v *Versions) edit(e *Entry) *Entry {
	next := *e
	if e.Box == mail.Outbox {
		next.receipted = e.Receipted()
	}
	if next.commit != v.commits {
		next.commit, next.pinned = v.commits, max(e.pinned, e.Head.Number)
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

func parseKept(key []byte) (slot Slot, kind byte, at mail.Position) {
	slot, rest := Slot(key[1:]), key[1+len(Slot{}):]
	return slot, rest[0], mail.Position{Number: binary.BigEndian.Uint64(rest[1:]), Hash: quorum.Hash(rest[9:])}
}

// SweptEnough reports whether a sweep that has reached a cursor may end there. All that is left is to read every node,
// which is worth it only once more have been written than the ledger has boxes.
func (v *Versions) SweptEnough(cursor []byte) bool {
	return bytes.Equal(cursor, kv.Key(kv.Nodes)) && int(v.litter) < v.Boxes()
}

// Sweep deletes the nodes and bodies that belong neither to the ledger nor to some trees, and all kept
// evidence. It does a limited amount from a cursor on, and returns the next cursor or nil at the end.
func (v *Versions) Sweep(keep []quorum.Hash, cursor []byte) (next []byte) {
	if len(cursor) > 0 && cursor[0] == kv.Nodes {
		if next = v.Trees().Sweep(append(keep, v.root), cursor[1:], batch); next == nil {
			v.litter, v.bodies.setAside = 0, false
			v.store.Delete(litterKey)
			return nil
		}
		return kv.Key(kv.Nodes, next)
	}
	if cursor == nil {
		cursor = kv.Key(kv.Kept)
	}
	var keys [][]byte
	v.store.Scan(cursor, kv.Beyond(kv.Key(kv.Kept)), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) < batch
	})
	for _, key := range keys {
		v.sweep(keep, key)
	}
	if len(keys) < batch {
		return kv.Key(kv.Nodes)
	}
	return append(keys[batch-1], 0)
}

// sweep deletes what a key of kv.Kept stands for, unless that may be a body of one of some trees.
func (v *Versions) sweep(keep []quorum.Hash, kept []byte) {
	slot, kind, at := parseKept(kept)
	named := func() bool {
		return slices.ContainsFunc(keep, func(root quorum.Hash) bool { return v.names(root, slot, at.Number) })
	}
	if kind == keptBody && named() {
		return
	}
	if kind == keptLoose {
		if e, _ := v.entries.peek(slot); e == nil || !e.holdsNumber(at.Number) {
			if v.filling[slot] || named() {
				return
			}
			if _, hash, _ := v.bodies.get(slot, at.Number); hash == at.Hash {
				v.store.Delete(bodyKey(slot, at.Number))
			}
		}
	}
	v.store.Delete(kept)
}

// names reports whether a tree has a body of some number in a slot.
func (v *Versions) names(root quorum.Hash, slot Slot, number uint64) bool {
	value, _ := v.Trees().Get(root, KeyOf(slot))
	r, ok := ParseRecord(KeyOf(slot), value)
	return ok && r.holdsNumber(number)
}

func (s *Summary) holdsNumber(number uint64) bool {
	return s.Released.Number < number && number <= s.Head.Number
}
