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
	// leastTurn leaves a turn the time for its polls and its certificate, however short a network's keys live.
	leastTurn = 10 * time.Second
	// A turn reads a part of the table with about 2^refreshBits entries, which takes a few milliseconds.
	refreshBits = 10
)

// planRefresh sets the timer for this member's next turn.
func (t *Trust) planRefresh() {
	own, serving := t.atlas.Serving()
	if !serving || t.refreshing.Running() {
		return
	}
	turn := max(t.env.Net.Params.Renewal/turnsPerRenewal, leastTurn)
	cycle := turn * time.Duration(len(own.Roster))
	// By its key's birth and not by the hour, so that the sections do not all poll at once.
	start := own.Birth.Add(turn * time.Duration(1+(own.Roster.Seat(t.env.Self.Key)+int(own.Ref.ID[0]))%len(own.Roster)))
	wait := cycle - (t.env.Now.Sub(start)%cycle+cycle)%cycle
	if t.env.Now.Add(wait).Sub(t.started) < cycle {
		wait += cycle // a section that comes back from an outage has mail to deliver first
	}
	t.env.Set(&t.refreshing, wait, t.refresh)
}

// due reports whether an entry will soon expire, or soon be too many links behind its section.
func (t *Trust) due(e chain.TableEntry, head chain.Trusted) bool {
	params := &t.env.Net.Params
	return t.env.Now.Sub(e.Birth) > max(params.Lifetime-2*params.Renewal, params.Lifetime/2) || head.Generation > e.Generation+table.MaxLinks/2
}

// refresh polls the sections whose entries are due, unless mail has just brought their keys, and then has those certified.
func (t *Trust) refresh() {
	defer t.planRefresh()
	if _, serving := t.atlas.Serving(); !serving || t.env.Busy() {
		return
	}
	places := t.duePlaces()
	if len(places) == 0 {
		return
	}
	for _, place := range places {
		if t.atlas.Overdue(t.atlas.Head(place).Key) {
			t.Poll(place, nil)
		}
	}
	t.env.Set(new(env.Timer), 2*t.patience(), func() {
		var heads []chain.Trusted
		for _, place := range places {
			if head := t.atlas.Head(place); t.atlas.Counts(head.Ref) {
				heads = append(heads, head)
			}
		}
		t.env.Log.Debug("renewing entries of the table", "count", len(heads))
		t.renewAll(heads)
	})
}

// duePlaces returns an address in each of some sections whose entries are due. They
// are drawn by lot, so that sections which do not answer cannot use up every turn.
func (t *Trust) duePlaces() (places []address.Address) {
	var lot address.Address
	binary.BigEndian.PutUint64(lot[:], t.env.Rand.Uint64())
	entries, _ := t.atlas.Table.Live().Overlapping(lot.Prefix(max(t.atlas.Own().Prefix.Len()-refreshBits, 0)))
	for _, i := range t.env.Rand.Perm(len(entries)) {
		e := entries[i]
		for _, head := range t.atlas.Heads(e.Prefix) {
			if len(places) == refreshBatch || !t.due(e, head) {
				continue
			}
			place, ok := t.place(head)
			if held, _ := t.atlas.Table.At(place); ok && held.Equal(e) {
				places = append(places, place)
			}
		}
	}
	return places
}

// renewAll asks for one certificate for some keys. If that fails it asks for
// each alone, since one key that the others cannot confirm must not hold up the rest.
func (t *Trust) renewAll(keys []chain.Trusted) {
	batch := &petition{keys: keys}
	t.canvass(batch)
	t.env.Set(&batch.timer, 2*t.patience(), func() {
		_, unfinished := t.vouching[batch.digest]
		delete(t.vouching, batch.digest)
		for i := 0; unfinished && len(keys) > 1 && i < len(keys); i++ {
			t.renewAll(keys[i : i+1])
		}
	})
}
