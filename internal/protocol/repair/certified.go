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
	mark := w.to.Certified
	if mark.Number == 0 || slices.ContainsFunc(known, func(k *stream.Record) bool { return k.Certified == mark }) {
		return false
	}
	passed := mark.Number <= live.Released.Number || mark.Number <= live.Certified.Number && ec.ledger.Holds(live, mark)
	return !c.joins() || !passed
}

func (ec *evidenceChecker) lacksCertificate(w *want) bool {
	if !w.needsCertificate {
		return false
	}
	a := ec.ledger.Records.Certificate(w.slot, w.to.Certified)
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

// joinable returns a box's record for a join. At a new root it loses a mark from before, which nobody
// could copy. If a quorum had said that it kept that mark, then the root has it.
func (im *importer) joinable(c *Copy, live *stream.Entry) *stream.Record {
	record := live.Record()
	if a := live.Certificate; c.Purpose == Adopt && (a == nil || a.Key != im.atlas.Table.Closing()) {
		record.Certified = mail.Position{}
	}
	return record
}
