package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A session keeps the ledger of package sent as package client does. A record's salt names its letter.

func (l *userLetter) name() sent.Letter { return sent.Letter{To: l.to.address, Number: l.number} }

// record has a change reach the disk with the next turn's records.
func (sd *sessionSender) record(change sent.Change) {
	w := sd.s.w
	sd.s.disk.attached = append(sd.s.disk.attached, func(store *clientStore) {
		if err := sent.Commit(store.ledger, []sent.Change{change}, w.Now()); err != nil {
			w.fail(Durable, "the ledger of %s has failed: %v", sd.s.device.name, err)
		}
	})
}

func (sd *sessionSender) recordBegin(o *sessionStream, l *userLetter) {
	l.number = o.core.Count() + uint64(l.parts())
	r := sent.Record{Number: l.number, Opening: &sent.Opening{Salt: uint64(l.id)}, Envelope: l.envelope}
	r.SetRecipient(l.to.secret.Public())
	sd.record(sent.Begin{Record: r, Time: sd.s.w.Now()})
}

func (sd *sessionSender) recordReceipts(covered []*queuedPart, r *clientcore.Delivered) {
	var hashes []quorum.Hash
	for _, q := range covered {
		hashes = append(hashes, q.Message.Content())
	}
	hashes = append(hashes, r.Beyond...)
	for i, q := range covered {
		if q.index == q.letter.parts()-1 {
			receipt := &mail.Receipt{Message: q.Position, Later: hashes[i+1:], Attestation: *r.Attestation}
			proof := &dossier.Dossier{Receipt: receipt, Key: r.Key, Made: sd.s.w.Now()}
			sd.record(sent.Deliver{Letter: q.letter.name(), Proof: proof})
		}
	}
}

func (sd *sessionSender) recordFailure(l *userLetter, err error) {
	if errors.Is(err, errWithdrawn) {
		sd.record(sent.Withdraw{Letter: l.name(), Time: sd.s.w.Now()})
	} else if err != nil {
		sd.record(sent.GiveUp{Letter: l.name(), Reason: err, Time: sd.s.w.Now()})
	}
}

func (us *users) noteShown(calls []clientcore.Call) {
	for _, c := range calls {
		request, _ := c.Request.(call.Send)
		for i := range request.Messages {
			if m := &request.Messages[i]; !m.Stream.IsRule() {
				us.letterIn(m).shown = true
			}
		}
	}
}

// regretSoon now and then has an application try to withdraw its last letters to a recipient, which it has not held.
func (sd *sessionSender) regretSoon(to *user) {
	s, dice := sd.s, sd.s.device.dice
	if !dice.chance(0.1) {
		return
	}
	s.w.after(dice.between(0, pick(dice, []time.Duration{5 * time.Millisecond, time.Second})), func() {
		s.do(func() {
			if o := sd.latest[to.address]; o != nil && len(o.queue) > 0 {
				sd.withdrawUnseen(o, 1+dice.IntN(len(o.queue)))
			}
		})
	})
}

func (sd *sessionSender) withdrawUnseen(o *sessionStream, count int) {
	s, kept := sd.s, len(o.queue)-count
	withdrawal := clientcore.Withdraw{Stream: o.core, Count: count}
	if begun := o.file != nil && o.queue[len(o.queue)-1].index > 0; begun || !withdrawal.Unseen() {
		return
	}
	s.w.note("unseen letters withdrawn", "device", s.device.name)
	for _, q := range o.queue[kept:] {
		// A letter that has moved was shown in a place where it can never arrive.
		if q.letter.released = false; q.letter.shown && !s.device.restored && s.device.disasters == 0 {
			s.w.fail(Durable, "%v was withdrawn, though a node had seen it", q.letter)
		}
		sd.end(o, q.letter, errWithdrawn)
	}
	o.queue, o.restored = o.queue[:kept], true
	s.step(withdrawal)
}

// eachRecord visits the records on a device's disk.
func (d *userDevice) eachRecord(visit func(*sent.Ledger, *sent.Record)) {
	err := sent.With(d.store.ledger, func(l *sent.Ledger) error {
		for q, more := (sent.Query{Limit: 20}), true; more; more = q.Before > 0 {
			var page []*sent.Record
			page, q.Before = l.List(q)
			for _, r := range page {
				visit(l, r)
			}
		}
		return nil
	})
	if err != nil {
		d.w.fail(Durable, "the ledger of %s has failed: %v", d.name, err)
	}
}

// checkRestored demands that, whatever has become of the disk, exactly the letters that go on have pending records.
func (sd *sessionSender) checkRestored() {
	d, restored := sd.s.device, map[*userLetter]bool{}
	for _, o := range sd.streams {
		for _, q := range o.queue {
			restored[q.letter] = true
		}
		if o.file != nil {
			restored[o.file.letter] = true
		}
	}
	for l := range restored {
		l.released = l.released || !d.holds // its withdrawal may not have reached this disk
	}
	d.eachRecord(func(_ *sent.Ledger, r *sent.Record) {
		if r.State != sent.Pending {
			return
		}
		if r.Opening == nil {
			d.w.fail(Durable, "%s has a pending record without a message", d.name)
			return
		}
		if l := d.letters[r.Opening.Salt]; !restored[l] || r.Number != l.number {
			d.w.fail(Durable, "%v has a pending record, and does not go on", l)
		}
		delete(restored, d.letters[r.Opening.Salt])
	})
	for _, l := range slices.SortedFunc(maps.Keys(restored), func(a, b *userLetter) int { return a.id - b.id }) {
		if l.given == nil { // or else these are the last parts of a file that has failed
			d.w.fail(Durable, "%v goes on, and has no pending record", l)
		}
	}
}

// checkRecords demands, once all mail has ended, that each record says what its application was told.
func (d *userDevice) checkRecords() {
	recorded := map[*userLetter]bool{}
	d.eachRecord(func(ledger *sent.Ledger, r *sent.Record) {
		if r.Opening == nil {
			if r.State != sent.Withdrawn {
				d.w.fail(Durable, "%s has a record without a message, which says %v", d.name, r.State)
			}
			return
		}
		l := d.letters[r.Opening.Salt]
		switch proof := ledger.Proof(r); {
		case recorded[l], r.State == sent.Pending, r.State == sent.Delivered && !l.receipt, r.State != sent.Delivered && l.given == nil:
			d.w.fail(Durable, "%v has a further or a false record, which says %v", l, r.State)
		case r.State == sent.Delivered && proof.Receipt.Connects(d.w.Network) != nil:
			d.w.fail(Genuine, "the record of %v has a receipt for something else", l)
		case r.State == sent.Delivered && l.hash != quorum.Hash{} && l.hash != r.Receipt.ID:
			d.w.fail(Genuine, "the record of %v has another ID than its reader", l)
		}
		recorded[l] = true
	})
	for _, l := range d.letters {
		if l.from == d && l.saved && l.given == nil && !d.restored && !recorded[l] {
			d.w.fail(Durable, "%v was saved, and has no record", l)
		}
	}
	d.w.note("records checked")
}
