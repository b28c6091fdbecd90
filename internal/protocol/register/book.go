package register

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/register/entry"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// The kinds of row in the table kv.Register.
const (
	recordRow = 'r' // by prefix
	votesRow  = 'v' // of a hearing's agreement, by prefix, generation and ID
)

// stage is how far a record has come.
type stage uint8

const (
	// held was signed while the parent was live. It may have no entry, so the anchors may yet decide another.
	held stage = iota
	// final is the parent's one successor: the anchors have decided it, or this one has seen its entry.
	final
)

// record is what an anchor knows of one key's successor.
type record struct {
	entry.Claim
	stage       stage
	certificate *quorum.Certificate // of the entry, if the anchor has been shown that
	// before is the last entry at the prefix, for as long as this record has no certificate. Other anchors take only
	// entries, so without it those with old disks could not learn that earlier keys have been replaced.
	before *entry.Entry
}

// lastEntry returns the latest entry at the record's prefix. It returns nil if there is none, or no record.
func (r *record) lastEntry() *entry.Entry {
	switch {
	case r == nil:
		return nil
	case r.certificate == nil:
		return r.before
	}
	return &entry.Entry{Succession: r.Succession, Certificate: *r.certificate}
}

// Code implements the canonical encoding.
func (r *record) Code(c *wire.Coder) {
	r.Claim.Code(c)
	wire.Small(c, &r.stage, final)
	wire.Optional(c, &r.certificate)
	wire.Optional(c, &r.before)
}

// book is an anchor's register on its disk. It has one record for each prefix that a section has ever had.
//
// A record gives way only to one of a later key. That loses nothing, since a key is refused once any later key
// that overlaps it has a record.
type book struct{ env *env.Env }

// place sorts the prefixes under one right after it.
func place(row byte, p address.Prefix) []byte {
	at := chain.TablePlace(p)
	return kv.Key(kv.Register, []byte{row}, at[1:2+chain.MaxDepth/8])
}

func votesPlace(key chain.Ref) []byte {
	return slices.Concat(place(votesRow, key.Prefix), binary.BigEndian.AppendUint64(nil, key.Generation), key.ID[:])
}

// at returns the record at a prefix, or nil.
func (b book) at(p address.Prefix) *record {
	if r := new(record); kv.Load(b.env.Store, place(recordRow, p), r) {
		return r
	}
	return nil
}

// of returns the record of a key's successor, or nil.
func (b book) of(key chain.Ref) *record {
	if r := b.at(key.Prefix); r != nil && r.Statement.Parent == key.ID {
		return r
	}
	return nil
}

// put replaces the record at a prefix, and deletes the votes on earlier keys there.
func (b book) put(r *record) {
	prefix := r.Parent.Prefix
	if r.certificate == nil {
		r.before = b.at(prefix).lastEntry()
	}
	b.env.Store.Put(place(recordRow, prefix), wire.Encode(r))
	var stale [][]byte
	earliestKept := votesPlace(chain.Ref{Prefix: prefix, Generation: r.Parent.Generation})
	b.env.Store.Scan(place(votesRow, prefix), earliestKept, func(key, _ []byte) bool {
		stale = append(stale, bytes.Clone(key))
		return true
	})
	for _, key := range stale {
		b.env.Store.Delete(key)
	}
}

// notBefore reports whether a key is no earlier than another, of which only the Ref may be known.
// Birth counts first, as it does for every verifier: after a fork the abandoned branch may have the higher generation.
func notBefore(key *chain.Key, other chain.Trusted) bool {
	if other.Key == nil {
		return key.Generation >= other.Ref.Generation
	}
	return !key.Before(other.Key)
}

// later returns a record of some other key that overlaps one, and is no earlier. It returns nil if there is none.
func (b book) later(than chain.Trusted) (found *record) {
	key := than.Ref
	passes := func(r *record) bool { return notBefore(&r.Parent, than) && r.Statement.Parent != key.ID }
	for length := range key.Prefix.Len() {
		if r := b.at(key.Prefix.Shorten(length)); r != nil && passes(r) {
			return r
		}
	}
	deepest := key.Prefix.Last().Prefix(chain.MaxDepth)
	b.env.Store.Scan(place(recordRow, key.Prefix), kv.Beyond(place(recordRow, deepest)), func(_, value []byte) bool {
		if r := new(record); wire.Decode(bytes.Clone(value), r) == nil && passes(r) {
			found = r
		}
		return found == nil
	})
	return found
}

// newest returns the latest key at an address whose successor has a record, or nil.
func (b book) newest(a address.Address) (key *chain.Key) {
	for length := range chain.MaxDepth + 1 {
		if r := b.at(a.Prefix(length)); r != nil && (key == nil || key.Before(&r.Parent)) {
			key = &r.Parent
		}
	}
	return key
}

// maker returns the record that makes a key, and the key. It returns nil if there is none.
func (b book) maker(ref chain.Ref) (*record, *chain.Key) {
	near := []address.Prefix{ref.Prefix}
	if ref.Prefix.Len() > 0 {
		near = append(near, ref.Prefix.Parent())
	}
	if ref.Prefix.Len() < chain.MaxDepth {
		near = append(near, ref.Prefix.Child(0), ref.Prefix.Child(1))
	}
	for _, prefix := range near {
		r := b.at(prefix)
		if r == nil {
			continue
		}
		children, _ := r.Children(b.env.Net) // A record is checked before it is put.
		if i := slices.IndexFunc(children, func(key *chain.Key) bool { return key.Ref(b.env.Net) == ref }); i >= 0 {
			return r, children[i]
		}
	}
	return nil, nil
}

func (b book) votes(key chain.Ref) []byte {
	votes, _ := b.env.Store.Get(votesPlace(key))
	return votes
}

func (b book) putVotes(key chain.Ref, votes []byte) { b.env.Store.Put(votesPlace(key), votes) }
