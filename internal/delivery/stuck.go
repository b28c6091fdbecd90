package delivery

import (
	"maps"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// When a receipt is late, its sender goes from member to member, and the members
// take over in turn. Each would run a round and try every width, all to learn what
// the coordinator knows already. So it tells them, and gives them its certificate.
// They believe no more than that it is worth scouting before they send the rest.

const (
	// maxStuck reports are a minute's of a section at several times the target's load. Beyond that members run their own rounds.
	maxStuck = 4096
	stuckFor = time.Minute
	// So many receipts are remembered, each for litFor, as signs of which regions answer.
	maxLit = 256
	litFor = 25 * time.Second
	// Receipts that were on their way when an outage began come within this.
	afterglow = time.Second
)

// outlook is what a member knows of where its section's mail gets through.
type outlook struct {
	stuck map[stream.Slot]sighted[*mail.Attestation] // unchecked until they are used
	swept time.Time
	lit   []sighted[address.Prefix] // oldest first
}

type sighted[T any] struct {
	what T
	at   time.Time
}

// report tells the members that an errand is stuck, once for each of its certificates.
func (d *Desk) report(e *errand) {
	a := e.accepted
	if a == nil || a == e.reported || a.Key != d.Atlas.Own().Ref {
		return
	}
	e.reported = a
	d.noteStuck(e.slot, a)
	d.Env.Mention(d.Atlas.Own().Members, &peer.Stuck{Attestation: *a})
}

// Stuck takes a member's word that an outbox has had no receipt.
func (d *Desk) Stuck(from quorum.PublicKey, m *peer.Stuck) {
	a, own := &m.Attestation, d.Atlas.Own()
	slot := stream.SlotOf(mail.Outbox, a.Stream)
	if a.Box != mail.Outbox || a.Key != own.Ref || !own.Roster.Has(from) || d.serves(slot) != nil ||
		a.Position.Number <= d.Ledger.Get(mail.Outbox, a.Stream).Released.Number {
		return
	}
	d.noteStuck(slot, a)
	// It joins a lane now, so as to be there for its turn. Only once, since to leave one starts its wait again.
	if e, ok := d.errands[slot]; ok && e.reported == nil && !e.carrying && !e.queued && e.lane == nil {
		e.reported = a
		d.waitInLane(e)
	}
}

func (d *Desk) noteStuck(slot stream.Slot, a *mail.Attestation) {
	o, now := &d.outlook, d.Env.Now
	if now.Sub(o.swept) >= stuckFor {
		o.swept = now
		maps.DeleteFunc(o.stuck, func(slot stream.Slot, s sighted[*mail.Attestation]) bool {
			return now.Sub(s.at) >= stuckFor && d.errands[slot] == nil
		})
	}
	if _, known := o.stuck[slot]; known || len(o.stuck) < maxStuck {
		o.stuck[slot] = sighted[*mail.Attestation]{a, now}
	}
}

// borrow takes up another member's certificate for a position, if it has given one that is good.
func (d *Desk) borrow(e *errand, position mail.Position) bool {
	a := d.outlook.stuck[e.slot].what
	if a == nil || a.Position != position || a.Key != d.Atlas.Own().Ref || d.Atlas.Attested(a) != nil {
		return false
	}
	d.accept(e, a)
	e.reported = e.accepted
	return true
}

// stuckWithin counts the recent reports about a region, up to a crowd.
func (d *Desk) stuckWithin(region address.Prefix) (n int) {
	for _, s := range d.outlook.stuck {
		if region.Contains(s.what.Stream.Recipient) && d.Env.Now.Sub(s.at) < stuckFor {
			if n++; n == crowd {
				break
			}
		}
	}
	return n
}

// lighten notes a receipt.
func (d *Desk) lighten(slot stream.Slot, from address.Prefix) sign {
	o := &d.outlook
	o.lit = append(o.lit[max(0, len(o.lit)-maxLit+1):], sighted[address.Prefix]{from, d.Env.Now})
	if _, stuck := o.stuck[slot]; !stuck {
		return drawnTooWide
	}
	delete(o.stuck, slot)
	return cleared
}

// darkRegion returns the largest region round another section from which no receipt has come since some time.
func (d *Desk) darkRegion(section address.Prefix, since time.Time) (region address.Prefix, dark bool) {
	bits := 0
	exclude := func(other address.Prefix) {
		for bits <= section.Len() && section.Shorten(bits).Overlaps(other) {
			bits++
		}
	}
	exclude(d.Atlas.Own().Prefix)
	for _, s := range d.outlook.lit {
		if s.at.Sub(since) > afterglow && d.Env.Now.Sub(s.at) < litFor {
			exclude(s.what)
		}
	}
	if bits > section.Len() {
		return region, false
	}
	return section.Shorten(bits), true
}
