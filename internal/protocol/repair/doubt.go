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

// settleDoubt takes the doubt off a record that is about to enter the ledger, if its release has a final receipt.
func (im *importer) settleDoubt(record *stream.Record) {
	if record.Doubt != stream.Sure && im.settles(im.evidenceFor(record)) {
		record.Doubt = stream.Sure
	}
}

// scan looks through a member's tree once, if the key has expired. A survey ends before it has copied all who answer,
// and the last are those that differ, which may remember what all the others have forgotten. Nothing waits for this.
func (ss *Surveys) scan(member quorum.PublicKey, root quorum.Hash) {
	own := ss.atlas.Own()
	seat := own.Roster.Seat(member)
	if seat < 0 || ss.scanned.Has(seat) || ss.atlas.Live(own.Key) || !ss.based() {
		return
	}
	ss.scanned = ss.scanned.With(seat)
	ss.copies.Start(&Copy{Purpose: Scan, Root: root, Scope: own.Prefix, Sources: []chain.Contact{{Key: member}}})
}

// passOver is for a record that a member which is catching up cannot take. The member may have signed for its mail.
func (im *importer) passOver(w *want) {
	if w.entry != nil || w.to.Box != mail.Outbox {
		return
	}
	live := im.live(w)
	forgotten := w.to.Released.Number > live.Released.Number && !im.ledger.Holds(live, w.to.Released)
	if forgotten || w.to.Doubt != stream.Sure {
		im.ledger.Suspect(w.to.Stream)
	}
}
