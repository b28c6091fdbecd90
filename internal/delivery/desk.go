// Package delivery does the main job: it takes a client's message, has the
// outbox accept it, carries it to the inbox, and brings back the receipt. It
// also hands mail to its recipients.
//
// The outbox is what never drops. Every member keeps an errand for each stream
// with messages that have no receipt, and takes over in turn if it sees none
// come. Everything else on the way may forget, because an errand tries again.
package delivery

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/allowance"
	"github.com/lanternet/lanternet/internal/atlas"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/internal/relay"
	"github.com/lanternet/lanternet/internal/repair"
	"github.com/lanternet/lanternet/internal/round"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/internal/trust"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Parts are what a desk works with.
type Parts struct {
	Env    *env.Env
	Atlas  *atlas.Atlas
	Relay  *relay.Relay
	Trust  *trust.Trust
	Repair *repair.Repair
	Rounds *round.Rounds
	Ledger *stream.Ledger
	Book   *allowance.Book
}

// Desk is one node's dealings with clients and with other sections' boxes.
type Desk struct {
	Parts
	entrance

	errands     map[stream.Slot]*errand
	sends       map[call.ID]*errand
	lanes       map[address.Prefix]*lane
	outlook     outlook
	throttle    throttle
	intake      intake
	gulled      time.Time // when a parcel last had its slowGrace in vain
	pace        pace
	servedAs    quorum.Hash
	servedSince time.Time
	recording   int // bytes of the parcels that await a receipt from this section

	reading
	hosts     hosts
	passes    passes
	earlyAcks *quota.Pool[quorum.PublicKey]
}

// New returns a desk that has picked up the errands on disk. It refuses new
// messages once the ledger holds diskBytes.
func New(parts Parts, diskBytes int64) *Desk {
	d := &Desk{
		Parts: parts, entrance: newEntrance(diskBytes), throttle: throttle{limit: maxCarried},
		errands: map[stream.Slot]*errand{}, sends: map[call.ID]*errand{}, lanes: map[address.Prefix]*lane{},
		outlook: outlook{stuck: map[stream.Slot]sighted[*mail.Attestation]{}},
		reading: newReading(), hosts: newHosts(), passes: newPasses(), earlyAcks: quota.NewPool[quorum.PublicKey](maxAcks, maxAcks, 0),
	}
	d.Ledger.Each(address.Prefix{}, func(slot stream.Slot, e *stream.Entry) bool {
		d.Touched(slot, &stream.Entry{}, e)
		return true
	})
	return d
}

// Touched tells the desk that a box has changed.
func (d *Desk) Touched(slot stream.Slot, before, after *stream.Entry) {
	switch {
	case after.Box == mail.Outbox:
		d.track(slot, before, after)
	case after.Head.Number > before.Head.Number:
		d.announce(slot, after.Stream.Recipient, before.Head.Number)
	case after.Head.Number < before.Head.Number:
		// Nothing records how far each reader was served, so it would get the messages twice when they return.
		for _, r := range slices.Clone(d.mailboxes[before.Stream.Recipient]) {
			d.expel(r, fmt.Errorf("%w: a handover has rolled back mail that had no receipt, so read again", mail.ErrUnavailable))
		}
	}
}

// Changed tells the desk that the atlas has.
func (d *Desk) Changed() {
	own, serving := d.Atlas.Serving()
	if serving && d.servedAs == own.Ref.ID {
		return
	}
	if serving {
		d.servedAs, d.servedSince = own.Ref.ID, d.Env.Now
	}
	d.reviewErrands()
	d.reviewReaders()
}

// serves returns nil if this node is the place to ask about an address.
func (d *Desk) serves(a address.Address) error {
	switch {
	case d.Atlas.Settled() && !d.Atlas.Own().Prefix.Contains(a):
		return mail.ErrElsewhere
	case !d.Atlas.Seated():
		return mail.ErrUnavailable
	}
	return nil
}

// Hangup forgets a client's call. Its messages go on.
func (d *Desk) Hangup(id call.ID) {
	if e, ok := d.sends[id]; ok {
		d.answer(e, func(s *send) bool { return s.id == id })
	}
	if r, ok := d.readers[id]; ok {
		d.dismiss(r)
	}
}

// Held returns how many messages await their receipts, and for how long the oldest has.
func (d *Desk) Held() (messages int, oldest time.Duration) {
	for _, e := range d.errands {
		if e.held > 0 && d.Atlas.Own().Prefix.Contains(e.slot) {
			messages, oldest = messages+e.held, max(oldest, d.Env.Now.Sub(e.since))
		}
	}
	return messages, oldest
}
