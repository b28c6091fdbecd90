package repair

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Only the destination judges which message has a number, whenever the source is in doubt (stream.Doubt).
// model/judge_test.go searches these rules:
//
//   - A member that is catching up, and passes over a receipt that has expired, doubts that outbox. So each honest
//     member that has signed for a message still holds it, has its receipt, or is in doubt.
//   - A closing state covers a report only if it keeps the report's doubts.
//   - A doubt ends with a final receipt: one that lies no earlier than the inbox's head in its key's root. That root
//     was made after the expired key had signed, so it has all the mail that the outbox may have forgotten.
//   - At the destination, mail with a provisional certificate takes the place of no other by itself.

// A key counts as expired a little sooner for each of these, in multiples of the skew, so that no clock undoes the
// order: whatever a leader doubts a voter does, and no receipt that a voter doubts ends a doubt.
const leadersMargin, votersMargin, finalMargin = 2, 4, 6

// Final reports whether an inbox may sign for a position without saying that more may follow.
func (r *Repair) Final(inbox *stream.Entry, position mail.Position) bool {
	return position.Number >= inbox.Head.Number ||
		position.Number >= r.recordIn(r.atlas.Own().Root, inbox.Slot()).Head.Number
}

// Confirm takes a receipt that the caller has checked and applied, and ends its outbox's doubt if it can.
func (r *Repair) Confirm(receipt *mail.Attestation) {
	if r.ledger.Get(mail.Outbox, receipt.Stream).Doubt != stream.Sure && r.settles(receipt) {
		r.ledger.Confirm(receipt)
	}
}

// settles reports whether a receipt, which may be nil, ends a doubt.
func (r *Repair) settles(receipt *mail.Attestation) bool {
	return receipt != nil && !receipt.Full && r.atlas.Table.Fresh(receipt.Key, r.after(finalMargin))
}

// settleDoubt takes the doubt off a record that is about to enter the ledger, if its release has a final receipt.
func (r *Repair) settleDoubt(record *stream.Record) {
	if record.Doubt != stream.Sure && r.settles(r.evidenceFor(record)) {
		record.Doubt = stream.Sure
	}
}

// scan looks through a member's tree once, if the key has expired. A survey ends before it has copied all who answer,
// and the last are those that differ, which may remember what all the others have forgotten. Nothing waits for this.
func (r *Repair) scan(member quorum.PublicKey, root quorum.Hash) {
	own := r.atlas.Own()
	seat := own.Roster.Seat(member)
	if seat < 0 || r.scanned.Has(seat) || r.atlas.Live(own.Key) || !r.based() {
		return
	}
	r.scanned = r.scanned.With(seat)
	r.Start(&Copy{Purpose: Scan, Root: root, Scope: own.Prefix, Sources: []chain.Contact{{Key: member}}})
}

// passOver is for a record that a member which is catching up cannot take. The member may have signed for its mail.
func (r *Repair) passOver(w *want) {
	if w.entry != nil || w.to.Box != mail.Outbox {
		return
	}
	live := r.live(w)
	forgotten := w.to.Released.Number > live.Released.Number && !r.ledger.Holds(live, w.to.Released)
	if forgotten || w.to.Doubt != stream.Sure {
		r.ledger.Suspect(w.to.Stream)
	}
}

// evidenceFor returns the far end's attestation of a record's attested mark, or nil.
func (r *Repair) evidenceFor(record *stream.Record) *mail.Attestation {
	return r.ledger.Records.Evidence(record.Slot(), record.Attested(), false).Attestation
}

// provisional reports whether an inbox's head rests on a provisional certificate, and on no root.
func (r *Repair) provisional(record *stream.Record) bool {
	if record.Box != mail.Inbox {
		return false
	}
	a := r.evidenceFor(record)
	return a != nil && a.Provisional && record.Head != r.recordIn(r.atlas.Own().Root, record.Slot()).Head
}
