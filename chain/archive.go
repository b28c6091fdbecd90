package chain

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Archive is where a verifier keeps what it has accepted. Writes are visible
// at once; making them durable is the owner's business. All keys start with 'c'.
type Archive interface {
	Get(key []byte) (value []byte, ok bool)
	Put(key, value []byte)
	Delete(key []byte)
	// Scan visits the keys from lo up to but not including hi, in order, until
	// visit returns false. Visit must not write, nor keep its arguments.
	Scan(lo, hi []byte, visit func(key, value []byte) bool)
}

// shelf is one kind of record in the archive.
type shelf byte

const (
	keyShelf        shelf = 'k' // key's ID -> Key
	linkShelf       shelf = 'l' // parent's ID -> its accepted Link
	originShelf     shelf = 'o' // origin of an accepted key -> parent's ID, or zero without the link
	halfShelf       shelf = 'm' // pledge -> ID of the key whose half of that merge is accepted
	supersededShelf shelf = 's' // key's ID -> birth of the first newer key known
	rootedShelf     shelf = 'r' // key's ID -> itself, if its history is known to be complete
	headShelf       shelf = 'h' // head's ID -> itself
	looseShelf      shelf = 'e' // key's ID -> its Ref, if it is no head and has no accepted child
	forkShelf       shelf = 'f' // key's ID -> Fork
	clockShelf      shelf = 't' // zero -> the latest time that Clock has saved
	rivalShelf      shelf = 'x' // hash of the held key's prefix -> Rival
	pastShelf       shelf = 'p' // key's ID -> Past
	leapShelf       shelf = 'j' // key's ID -> the IDs of ancestors, if the links between were not kept

	revisionShelf      shelf = 'v' // number -> the accepted Revision
	rivalRevisionShelf shelf = 'w' // number -> the first Revision that was refused as its rival
)

// records reads and writes an archive in the canonical encoding.
type records struct {
	Archive
	reads int
}

// Reads counts the records that v has looked up, in the archive or in memory. A short question can make it walk a long chain.
func (v *Verifier) Reads() int { return v.archive.reads }

func (r *records) get(key []byte) ([]byte, bool) {
	r.reads++
	return r.Get(key)
}

func (s shelf) at(id quorum.Hash) []byte {
	return append(append(make([]byte, 0, 2+len(id)), 'c', byte(s)), id[:]...)
}

func (r *records) has(s shelf, id quorum.Hash) bool {
	_, ok := r.get(s.at(id))
	return ok
}

// load takes a record that does not decode for a missing one. Noticing damage
// is the archive's job, and a verifier that knows less is still safe.
func (r *records) load(s shelf, id quorum.Hash, into wire.Value) bool {
	value, ok := r.get(s.at(id))
	return ok && wire.Decode(value, into) == nil
}

func (r *records) key(id quorum.Hash) (*Key, bool) {
	value, ok := r.get(keyShelf.at(id))
	if !ok {
		return nil, false
	}
	key := kv.Shared[Key](r.Archive, value)
	return key, key != nil
}

func (r *records) save(s shelf, id quorum.Hash, value wire.Value) {
	r.Put(s.at(id), wire.Encode(value))
}

func (r *records) drop(s shelf, id quorum.Hash) { r.Delete(s.at(id)) }

func (r *records) scan(s shelf, visit func(id quorum.Hash, value []byte)) {
	r.scanFrom(s, nil, math.MaxInt, func(id quorum.Hash, value []byte) bool {
		visit(id, value)
		return true
	})
}

// scanFrom visits up to limit records, from a cursor or the shelf's start, until visit returns false.
// It returns the cursor at which to go on, or nil at the end.
func (r *records) scanFrom(s shelf, cursor []byte, limit int, visit func(quorum.Hash, []byte) bool) (next []byte) {
	if cursor == nil {
		cursor = []byte{'c', byte(s)}
	}
	r.Scan(cursor, []byte{'c', byte(s) + 1}, func(key, value []byte) bool {
		var id quorum.Hash
		copy(id[:], key[2:])
		limit--
		if !visit(id, value) || limit == 0 {
			next = append(bytes.Clone(key), 0)
		}
		return next == nil
	})
	return next
}

func (r *records) list(s shelf) (ids []quorum.Hash) {
	r.scan(s, func(id quorum.Hash, _ []byte) { ids = append(ids, id) })
	return ids
}

func (r *records) superseded(id quorum.Hash) (at time.Time) {
	r.load(supersededShelf, id, timeValue(&at))
	return at
}

func timeValue(t *time.Time) wire.Value { return wire.Func(func(c *wire.Coder) { c.Time(t) }) }

// Lookup returns any accepted key that the archive still holds, however old.
func (v *Verifier) Lookup(id quorum.Hash) (Trusted, bool) { return v.archive.lookup(id) }

func (r *records) lookup(id quorum.Hash) (Trusted, bool) {
	key, ok := r.key(id)
	if !ok {
		return Trusted{}, false
	}
	return Trusted{key, Ref{key.Prefix, key.Generation, id}}, true
}

// Successor returns the accepted link from a key. Half of a merge is accepted before the merged key is.
func (v *Verifier) Successor(id quorum.Hash) (*Link, bool) { return v.archive.successor(id) }

func (r *records) successor(id quorum.Hash) (*Link, bool) {
	link := new(Link)
	if !r.load(linkShelf, id, link) {
		return nil, false
	}
	return link, true
}

// Parents returns the keys whose links made key, if the archive holds them all.
func (v *Verifier) Parents(key *Key) ([]Trusted, bool) { return v.archive.parents(key) }

func (r *records) parents(key *Key) ([]Trusted, bool) {
	var parents []Trusted
	for _, origin := range key.Origins {
		parent, ok := r.keyVia(originShelf, origin)
		if !ok {
			return nil, false
		}
		parents = append(parents, parent)
	}
	return parents, true
}

// linked reports whether the archive has had all the links that made a key.
func (r *records) linked(key *Key) bool {
	return !slices.ContainsFunc(key.Origins, func(origin quorum.Hash) bool {
		var parent quorum.Hash
		return !r.load(originShelf, origin, &parent) || parent == quorum.Hash{}
	})
}

// keyVia returns the key that an index names.
func (r *records) keyVia(index shelf, entry quorum.Hash) (Trusted, bool) {
	var id quorum.Hash
	if !r.load(index, entry, &id) {
		return Trusted{}, false
	}
	return r.lookup(id)
}
