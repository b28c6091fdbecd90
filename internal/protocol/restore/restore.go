// Package restore keeps what a node knows of restores from backups: whose mail may be missing, and since when.
//
// A member learns from its keepers that its own disk was restored (package recovery). That alone would end with the
// member's seat, so the members tell their section and its sibling. A node makes a notice its own once over half of one
// roster give it. That is the count by which a reader fails a drain, and a hostile third cannot reach it.
//
// The invariant: a node that holds a restored section's mail tells that mail's readers of the restore, for as long as
// call.RestoredFor, whichever section it was in at the time.
package restore

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

var (
	noticesKey = kv.Key(kv.Self, []byte("restored sections"))
	// timeKey is where a store may have the time of a restore without its prefix.
	timeKey = kv.Key(kv.Self, []byte("restored at"))
)

// Record is one node's knowledge.
type Record struct {
	env   *env.Env
	atlas *atlas.Atlas

	held  peer.Restored
	heard map[quorum.PublicKey][]peer.Restore // the latest word of each member of the rosters
	doubt time.Time                           // when it began, or zero
}

// Open reads the record.
func Open(e *env.Env, a *atlas.Atlas) *Record {
	r := &Record{env: e, atlas: a, heard: map[quorum.PublicKey][]peer.Restore{}}
	kv.Load(e.Store, noticesKey, &r.held)
	var everywhere peer.Restore
	if kv.Load(e.Store, timeKey, wire.Func(func(c *wire.Coder) { c.Time(&everywhere.At) })) {
		r.keep(everywhere)
		e.Store.Delete(timeKey)
	}
	return r
}

func (r *Record) recent(at time.Time) bool {
	return r.env.Now.Sub(at).Abs() < call.RestoredFor(r.env.Net)
}

// Doubt says that the node can neither show a restore nor rule one out, from some time on. The zero time ends that.
func (r *Record) Doubt(since time.Time) { r.doubt = since }

// InDoubt reports whether no drain may be complete. A doubt lasts no longer than the notice of a restore would.
func (r *Record) InDoubt() bool { return r.recent(r.doubt) }

// Latest returns the time of the latest recent restore under a prefix, or zero.
func (r *Record) Latest(under address.Prefix) (at time.Time) {
	for _, notice := range r.held.Notices {
		if notice.Prefix.Overlaps(under) && r.recent(notice.At) {
			at = timer.Later(at, notice.At)
		}
	}
	return at
}

// Found notes that the node's own disk has been restored.
func (r *Record) Found() {
	r.keep(peer.Restore{Prefix: r.atlas.Own().Prefix, At: chain.Millis(r.env.Now)})
	r.Tell()
}

// keep adds a notice. If there are too many, one of another section's goes first, and otherwise the oldest.
func (r *Record) keep(added peer.Restore) {
	held := slices.DeleteFunc(r.held.Notices, func(old peer.Restore) bool {
		return !r.recent(old.At) || added.Prefix.Covers(old.Prefix) && !old.At.After(added.At)
	})
	if held = append(held, added); len(held) > peer.MaxRestores {
		own := r.atlas.Own().Prefix
		i := max(slices.IndexFunc(held, func(old peer.Restore) bool { return !old.Prefix.Overlaps(own) }), 0)
		held = slices.Delete(held, i, i+1)
	}
	r.held.Notices = held
	r.env.Store.Put(noticesKey, wire.Encode(&r.held))
}

// Tell gives a member's notices to all who may come to hold its mail. The sibling hears of them before any merge.
func (r *Record) Tell() {
	own, word := r.atlas.Own(), new(peer.Restored)
	for _, notice := range r.held.Notices {
		if notice.Prefix.Covers(own.Prefix) {
			notice.Prefix = own.Prefix
		}
		if own.Prefix.Covers(notice.Prefix) && r.recent(notice.At) {
			word.Notices = append(word.Notices, notice)
		}
	}
	if len(word.Notices) == 0 || own.Census == nil || !own.Roster.Has(r.env.Self.Key) {
		return
	}
	audience := slices.Clone(own.Nodes())
	for _, neighbour := range r.atlas.Neighbours() {
		if neighbour.Prefix.Overlaps(own.Prefix.Sibling()) {
			audience = append(audience, neighbour.Members...)
		}
	}
	r.env.SendAll(audience, word)
}

// Hear counts a member's word.
func (r *Record) Hear(from quorum.PublicKey, word *peer.Restored) {
	keys := r.keys()
	r.heard[from] = word.Notices
	maps.DeleteFunc(r.heard, func(node quorum.PublicKey, _ []peer.Restore) bool {
		return !slices.ContainsFunc(keys, func(key *chain.Key) bool { return key.Roster.Has(node) })
	})
	for _, key := range keys {
		for _, notice := range word.Notices {
			if key.Roster.Has(from) && key.Prefix.Covers(notice.Prefix) {
				r.count(key.Roster, notice.Prefix)
			}
		}
	}
}

// keys returns those whose members may speak for mail that the node holds, or may come to hold.
func (r *Record) keys() []*chain.Key {
	own := r.atlas.Own()
	keys := []*chain.Key{own.Key}
	parents, _ := r.atlas.Parents(own.Key)
	for _, parent := range parents {
		if r.atlas.Live(parent.Key) {
			keys = append(keys, parent.Key)
		}
	}
	for _, neighbour := range r.atlas.Neighbours() {
		if neighbour.Prefix.Overlaps(own.Prefix.Sibling()) {
			keys = append(keys, neighbour.Key)
		}
	}
	return keys
}

// count keeps the notice for a prefix, if over half of a roster give one. Its time is no later than an honest member's.
func (r *Record) count(roster quorum.Roster, prefix address.Prefix) {
	var times []time.Time
	gives := func(notice peer.Restore) bool { return notice.Prefix == prefix && r.recent(notice.At) }
	for _, member := range roster {
		if i := slices.IndexFunc(r.heard[member], gives); i >= 0 {
			times = append(times, r.heard[member][i].At)
		}
	}
	if len(times) <= len(roster)/2 {
		return
	}
	slices.SortFunc(times, time.Time.Compare)
	at := times[len(times)-roster.Witnesses()]
	known := func(held peer.Restore) bool { return held.Prefix.Covers(prefix) && !held.At.Before(at) }
	if !slices.ContainsFunc(r.held.Notices, known) {
		r.keep(peer.Restore{Prefix: prefix, At: at})
	}
}
