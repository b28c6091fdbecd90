package sim

import (
	"slices"

	"github.com/lanternet/lanternet/internal/lab/dedup"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

// chainTable starts every key of a verifier's archive. The checker watches these shelves in it.
const chainTable, keyShelf, linkShelf, headShelf, rivalShelf = 'c', 'k', 'l', 'h', 'x'

func shelved(shelf byte, id quorum.Hash) []byte { return append([]byte{chainTable, shelf}, id[:]...) }

// disk is a kv.Store that can lose what was not synced. It is as harsh as the
// contract allows: nothing is synced until a durable frame asks for it.
type disk struct {
	*dedup.Memory
	open     []write   // of the turn in progress
	unsynced [][]write // of each committed turn since the last sync
	synced   int       // how many turns came before those
	// The checker clears these: whether it has yet to see the verifier's archive, and the writes to it since it has.
	unwatched bool
	archived  []write
	// finishTurn, unless nil, computes the rest of the turn in progress.
	finishTurn func()
}

// newPool makes the pool of a world's disks. Members' copies of a box differ only in the
// counters of their own at its end, and a simulated payload is nearly all zeros. Trails have most of their vouches in common.
func newPool(threads int) *dedup.Pool {
	pool := dedup.NewPool(threads)
	pool.SetTrim(kv.Entries, dedup.Tail)
	pool.SetTrim(kv.Bodies, dedup.Zeros)
	pool.SetTrim(kv.Retained, dedup.Zeros)
	pool.SetTrim(kv.Kept, dedup.Zeros)
	pool.SetTrim(kv.Warrants, dedup.Pieces)
	return pool
}

// write is a Put or a Delete, with what it takes to undo it. Its values are as the pool has trimmed them.
type write struct {
	key, value, old []byte
	cut             dedup.Cut // from old
	existed         bool
}

func (d *disk) Put(key, value []byte) {
	kept, old, cut := d.Replace(key, value)
	d.note(write{key, kept, old, cut, old != nil})
}

func (d *disk) Delete(key []byte) {
	old, cut := d.Remove(key)
	d.note(write{append([]byte(nil), key...), nil, old, cut, old != nil})
}

func (d *disk) note(w write) {
	if d.open = append(d.open, w); w.key[0] == chainTable {
		d.archived = append(d.archived, w)
	}
}

// commit ends a turn, and returns its writes.
func (d *disk) commit() []write {
	writes := d.open
	d.finishTurn = nil
	if len(writes) > 0 {
		d.open, d.unsynced = nil, append(d.unsynced, writes)
	}
	return writes
}

// turns counts the committed turns that wrote.
func (d *disk) turns() int { return d.synced + len(d.unsynced) }

// sync makes so many turns from the first safe, and returns those that were not yet.
func (d *disk) sync(turns int) [][]write {
	fresh := d.unsynced[:turns-d.synced]
	d.unsynced, d.synced = slices.Clone(d.unsynced[len(fresh):]), turns // a copy, so that the fresh ones can be freed
	return fresh
}

// letGo makes the unsynced writes hold nothing of the pool's.
func (d *disk) letGo() {
	for _, writes := range d.unsynced {
		for i := range writes {
			writes[i].value, writes[i].old = slices.Clone(writes[i].value), slices.Clone(writes[i].old)
		}
	}
}

// fallBack undoes all but the first turns, and the one in progress.
func (d *disk) fallBack(turns int) {
	d.commit()
	for d.turns() > turns {
		writes := d.unsynced[len(d.unsynced)-1]
		d.unsynced = d.unsynced[:len(d.unsynced)-1]
		for i := len(writes) - 1; i >= 0; i-- {
			if w := writes[i]; w.existed {
				d.Restore(w.key, w.old, w.cut)
			} else {
				d.Memory.Delete(w.key)
			}
		}
	}
}

// abandon undoes the turn in progress.
func (d *disk) abandon() { d.fallBack(d.turns()) }
