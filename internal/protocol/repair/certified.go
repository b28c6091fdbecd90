package repair

import (
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// An outbox's certified mark decides between rival branches, so like the other marks it is taken only on evidence.
// Either the root of the section's key has it, or there is a certificate for it under that very key.

// needsCertificate reports whether a want's certified mark must be proved. It need not be if one of some records that
// are, has it.
func (ec *evidenceChecker) needsCertificate(c *Copy, w *want, live *stream.Entry, known []*stream.Record) bool {
	mark := w.to.Certifies()
	has := func(k *stream.Record) bool { return k.Certifies() == mark }
	if mark == (mail.Position{}) || slices.ContainsFunc(known, has) {
		return false
	}
	if mark.IsDrop() {
		return true
	}
	passed := mark.Number <= live.Released.Number || mark.Number <= live.Certified.Number && ec.ledger.Holds(live, mark)
	return !c.joins() || !passed
}

func (ec *evidenceChecker) lacksCertificate(w *want) bool {
	if !w.needsCertificate {
		return false
	}
	a := ec.ledger.Records.Certificate(w.slot, w.to.Certifies())
	return a == nil || a.Key != ec.atlas.Table.Closing() || !w.to.Lift.Covers(a.Lift)
}

// proveCertified checks and keeps the certificate that came unasked, or else the one that the source has shown.
func (ec *evidenceChecker) proveCertified(c *Copy, w *want) error {
	if !ec.lacksCertificate(w) {
		return nil
	}
	given := w.given.Certificate
	if w.given.Certificate = nil; given != nil && ec.keepCertificate(c, w, given) == nil {
		return nil
	}
	if w.shown == nil {
		return errLacking
	}
	return ec.keepCertificate(c, w, w.shown.Certificate)
}

func (ec *evidenceChecker) keepCertificate(c *Copy, w *want, a *mail.Attestation) error {
	if w.to.Box == mail.Inbox {
		return ec.keepDrop(w, a)
	}
	fits := a != nil && a.Box == mail.Outbox && a.Stream == w.to.Stream && a.Position == w.to.Certified && !a.Provisional
	if !fits || !w.to.Lift.Covers(a.Lift) || a.Key != ec.atlas.Table.Closing() || ec.atlas.Admits(a) != nil {
		return errUnproved
	}
	if ec.lapsed(c, a) {
		return errLapsed
	}
	ec.ledger.Records.KeepEvidence(w.slot, stream.Evidence{Certificate: a})
	return nil
}

// keepDrop is keepCertificate for an inbox, whose section has dropped mail (mail/drop.go).
func (ec *evidenceChecker) keepDrop(w *want, a *mail.Attestation) error {
	u := stream.Update{Box: mail.Inbox, Stream: w.to.Stream, Evidence: stream.Evidence{Ack: w.to.Ack, Certificate: a}}
	if !u.ShowsDrop(ec.atlas.Table.Closing()) {
		return errUnproved
	}
	key, err := ec.atlas.Table.Admit(a.Key)
	if err != nil || a.Check(ec.env.Net, key, key.Roster.Quorum()) != nil {
		return errUnproved
	}
	ec.ledger.Records.KeepEvidence(w.slot, stream.Evidence{Certificate: a})
	return nil
}

// dropSurvives reports whether an inbox that has dropped mail can be joined with a new root's. The join must take the
// root's release, unless the drop is under the new key.
func (im *importer) dropSurvives(live *stream.Entry, root *stream.Record) bool {
	if a := live.Certificate; a != nil && a.Key == im.atlas.Own().Ref {
		return true
	}
	later := root.Released.Number > live.Released.Number
	return later && (root.Beyond(&live.Summary) || im.ledger.Records.Passes(live.Record(), root.Released))
}

// joinable returns a box's record for a join. At a new root it loses a mark from before, which nobody
// could copy. If a quorum had said that it kept that mark, then the root has it.
func (im *importer) joinable(c *Copy, live *stream.Entry) *stream.Record {
	record := live.Record()
	if a := live.Certificate; c.Purpose == Adopt && (a == nil || a.Key != im.atlas.Table.Closing()) {
		record.Certified = mail.Position{}
	}
	return record
}
