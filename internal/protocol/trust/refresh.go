package trust

import (
	"encoding/binary"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/table"
)

// A section renews the entries of its table before they expire, whether or not mail needs them. While an
// entry is live, no vouch can lead the section onto another branch, and no mail waits for a certificate.
// Members take turns by the clock, and each turn makes at most one certificate.

const (
	// turnsPerRenewal turns of refreshBatch entries renew three times the target's table in the time that they have.
	turnsPerRenewal = 120
	refreshBatch    = chain.MaxTableEntries / 2
	// leastTurn leaves a turn the time for its polls and its certificate. If keys live for only minutes, turns overlap
	// instead, so that an entry still meets several between falling due and expiring.
	leastTurn             = 10 * time.Second
	leastTurnsPerLifetime = 24
	// A turn reads a part of the table with about 2^refreshBits entries, which takes a few milliseconds.
	refreshBits = 10
)

// refresher takes this member's turns at renewing the table.
type refresher struct {
	view
	fetcher *fetcher
	table   *Table

	timer   env.Timer
	started time.Time // the node
}

// plan sets the timer for this member's next turn.
func (r *refresher) plan() {
	own, serving := r.atlas.Serving()
	if !serving || r.timer.Running() {
		return
	}
	params := &r.env.Net.Params
	turn := min(max(params.Renewal/turnsPerRenewal, leastTurn), params.Lifetime/leastTurnsPerLifetime)
	cycle := turn * time.Duration(len(own.Roster))
	// By its key's birth and not by the hour, so that the sections do not all poll at once.
	start := own.Birth.Add(turn * time.Duration(1+(own.Roster.Seat(r.env.Self.Key)+int(own.Ref.ID[0]))%len(own.Roster)))
	wait := cycle - (r.env.Now.Sub(start)%cycle+cycle)%cycle
	if r.env.Now.Add(wait).Sub(r.started) < cycle {
		wait += cycle // a section that comes back from an outage has mail to deliver first
	}
	r.env.Set(&r.timer, wait, r.refresh)
}

// due reports whether an entry will soon expire, or soon be too many links behind its section.
func (r *refresher) due(e chain.TableEntry, head chain.Trusted) bool {
	params := &r.env.Net.Params
	margin := min(max(2*params.Renewal, params.Lifetime/3), params.Lifetime/2)
	return r.env.Now.Sub(e.Birth) > params.Lifetime-margin || head.Generation > e.Generation+table.MaxLinks/2
}

// refresh polls the sections whose entries are due, unless mail has just brought their keys, and then has those
// certified.
func (r *refresher) refresh() {
	defer r.plan()
	if _, serving := r.atlas.Serving(); !serving || r.env.Busy() {
		return
	}
	places := r.duePlaces()
	if len(places) == 0 {
		return
	}
	for _, place := range places {
		if r.atlas.Overdue(r.atlas.Head(place).Key) {
			r.fetcher.poll(place, nil)
		}
	}
	r.env.Set(new(env.Timer), 2*r.answerTimeout(), func() {
		var heads []chain.Trusted
		for _, place := range places {
			if head := r.atlas.Head(place); r.atlas.Counts(head.Ref) {
				heads = append(heads, head)
			}
		}
		r.env.Log.Debug("renewing entries of the table", "count", len(heads))
		r.table.renewAll(heads)
	})
}

// duePlaces returns an address in each of some sections whose entries are due. They
// are drawn by lot, so that sections which do not answer cannot use up every turn.
func (r *refresher) duePlaces() (places []address.Address) {
	var lot address.Address
	binary.BigEndian.PutUint64(lot[:], r.env.Rand.Uint64())
	entries, _ := r.atlas.Table.Live().Overlapping(lot.Prefix(max(r.atlas.Own().Prefix.Len()-refreshBits, 0)))
	for _, i := range r.env.Rand.Perm(len(entries)) {
		e := entries[i]
		for _, head := range r.atlas.Heads(e.Prefix) {
			if len(places) == refreshBatch || !r.due(e, head) {
				continue
			}
			place, ok := r.place(head)
			if held, _ := r.atlas.Table.At(place); ok && held.Equal(e) {
				places = append(places, place)
			}
		}
	}
	return places
}

// renewAll asks for one certificate for some keys. If that fails it asks for
// each alone, since one key that the others cannot confirm must not hold up the rest.
func (t *Table) renewAll(keys []chain.Trusted) {
	batch := &petition{keys: keys}
	t.collect(batch)
	t.env.Set(&batch.timer, 2*t.answerTimeout(), func() {
		_, unfinished := t.drafts[batch.digest]
		delete(t.drafts, batch.digest)
		for i := 0; unfinished && len(keys) > 1 && i < len(keys); i++ {
			t.renewAll(keys[i : i+1])
		}
	})
}
