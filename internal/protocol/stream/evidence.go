package stream

import (
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// KeepEvidence stores checked evidence until the next sweep.
func (rs *Records) KeepEvidence(slot Slot, evidence Evidence) {
	if a := evidence.Attestation; a != nil {
		rs.store.Put(keptKey(slot, keptAttestation, a.Position), wire.Encode(&Evidence{Attestation: a}))
	}
	if len(evidence.Rivals) > 0 {
		rs.store.Put(keptKey(slot, keptRivals, mail.Position{}), wire.Encode(&Evidence{Rivals: evidence.Rivals}))
	}
	if a := evidence.Certificate; a != nil {
		rs.store.Put(keptKey(slot, keptCertificate, a.Position), wire.Encode(a))
	}
}

// Certificate returns what the ledger has to show for what a record Certifies, or nil.
func (rs *Records) Certificate(slot Slot, mark mail.Position) *mail.Attestation {
	if mark == (mail.Position{}) {
		return nil
	}
	if e, ok := rs.entries.at(slot); ok && e.Certifies() == mark && e.Certificate != nil {
		return e.Certificate
	}
	if a := new(mail.Attestation); kv.Load(rs.store, keptKey(slot, keptCertificate, mark), a) {
		return a
	}
	return nil
}

// Evidence returns what the ledger has to show for an attested mark of a box and, if asked, for its being forked.
func (rs *Records) Evidence(slot Slot, mark mail.Position, forked bool) (evidence Evidence) {
	if mark.Number == 0 && !forked {
		return evidence
	}
	var attested, rivalled Evidence
	if e, ok := rs.entries.at(slot); ok {
		attested, rivalled = e.Evidence, e.Evidence
	}
	if a := attested.Attestation; mark.Number > 0 && (a == nil || a.Position != mark) {
		attested = Evidence{}
		kv.Load(rs.store, keptKey(slot, keptAttestation, mark), &attested)
	}
	if forked && len(rivalled.Rivals) == 0 {
		rivalled = Evidence{}
		kv.Load(rs.store, keptKey(slot, keptRivals, mail.Position{}), &rivalled)
	}
	if mark.Number > 0 {
		evidence.Attestation = attested.Attestation
	}
	if forked {
		evidence.Rivals = rivalled.Rivals
	}
	return evidence
}
