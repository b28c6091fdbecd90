package repair

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/table"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/mail"
)

// evidenceChecker checks the evidence for a record's marks, and keeps what is good.
type evidenceChecker struct {
	*view
	trust    *trust.Trust
	disputes *disputeLog
}

// prove checks the evidence for a record's marks. A mark needs none if the key's root has it, or if this node has
// checked it before.
func (ec *evidenceChecker) prove(c *Copy, w *want, live *stream.Entry) error {
	// A state may take a report's receipt back only if that has lapsed, so only then does a voter need to see it.
	takenBack := c.Thorough && w.to.Held() == 0 && w.to.Released.Number > w.from.Released.Number
	if c.trusted() || c.Purpose == Cover && w.to.Box == mail.Outbox && !takenBack {
		w.proved = true
		return nil
	}
	// A source can hold back the bodies until a sweep has taken the evidence, and a mark without that could not be
	// copied from here.
	w.proved = w.proved && ec.hasEvidence(w)
	if w.proved {
		return nil
	}
	root, err := ec.rooted(w)
	if err != nil {
		return err
	}
	known := []*stream.Record{root, w.from, live.Record()}
	mark := w.to.Attested()
	w.needsMark = mark.Number > 0 && !slices.ContainsFunc(known, func(k *stream.Record) bool { return k.Attested() == mark })
	w.needsMark = w.needsMark && (!c.joins() || w.to.Beyond(&live.Summary))
	w.needsRivals = w.to.Forked && !slices.ContainsFunc(known, func(k *stream.Record) bool { return k.Forked })
	w.needsCertificate = ec.needsCertificate(c, w, live, known)
	if err := ec.proveCertified(c, w); err != nil {
		return err
	}
	if ec.lacksRivals(w) || w.needsMark && !ec.atHand(c, w) {
		if err := ec.judge(c, w); err != nil {
			return err
		}
	}
	if err := ec.checkAck(w, live); err != nil {
		return err
	}
	w.proved = true
	return nil
}

// hasEvidence reports whether the ledger has all the evidence that a want needs.
func (ec *evidenceChecker) hasEvidence(w *want) bool {
	if ec.lacksCertificate(w) {
		return false
	}
	if !w.needsMark && !w.needsRivals {
		return true
	}
	kept := ec.ledger.Records.Evidence(w.slot, w.to.Attested(), w.to.Forked)
	return (kept.Attestation != nil || !w.needsMark) && (len(kept.Rivals) > 0 || !w.needsRivals)
}

// rooted returns what the root of the section's key has in a want's slot.
func (ec *evidenceChecker) rooted(w *want) (*stream.Record, error) {
	value, err := ec.trees.Get(ec.atlas.Own().Root, stream.KeyOf(w.slot))
	root, _ := stream.ParseRecord(stream.KeyOf(w.slot), value)
	return root, err
}

// checkAck checks a record's acknowledgement. One that the root has counts even if a captured sibling forged it.
// A drop has a certificate instead.
func (ec *evidenceChecker) checkAck(w *want, live *stream.Entry) error {
	if ack := w.to.Ack; ack == nil || ack.Dropped || sameAck(ack, live.Ack) || ack.Check(ec.env.Net) == nil {
		return nil
	}
	if root, _ := ec.rooted(w); !sameAck(w.to.Ack, root.Ack) {
		return errUnproved
	}
	return nil
}

// topSigned reports whether a record's top rank is its sender's. One that the root has counts, as an acknowledgement
// does.
func (ec *evidenceChecker) topSigned(w *want, live *stream.Entry) bool {
	w.ranked = w.ranked || w.to.Top == live.Top || ec.ledger.Signatures.TopSigned(w.to.Stream, w.to.Top)
	if w.ranked {
		return true
	}
	root, _ := ec.rooted(w)
	return w.to.Top == root.Top
}

// liftSigned is topSigned for a record's lift.
func (ec *evidenceChecker) liftSigned(w *want, live *stream.Entry) bool {
	if ec.ledger.Signatures.LiftSigned(live, w.to.Lift) {
		return true
	}
	root, _ := ec.rooted(w)
	return w.to.Lift == root.Lift
}

// cursorsSigned is topSigned for a record's cursors, which must be its recipient's.
func (ec *evidenceChecker) cursorsSigned(w *want, live *stream.Entry) bool {
	if w.cursorsChecked || len(w.to.Cursors) == 0 {
		return true
	}
	root, _ := ec.rooted(w)
	w.cursorsChecked = signedOrKnown(ec.env.Net, w.to, live.Cursors, root.Cursors)
	return w.cursorsChecked
}

// signedOrKnown reports whether each of a record's cursors is genuine, or is among some that need no check.
func signedOrKnown(n *chain.Network, record *stream.Record, known ...stream.Cursors) bool {
	for _, cursor := range record.Cursors {
		isKnown := slices.ContainsFunc(known, func(some stream.Cursors) bool { return some.Has(cursor) })
		if !isKnown && !cursor.Signed(n, record.Stream) {
			return false
		}
	}
	return true
}

func sameAck(a, b *mail.Ack) bool { return a != nil && b != nil && a.Equal(b) }

// atHand reports whether a mark is proved without a Fetch, by what came unasked or what an earlier
// copy has kept. If that does not count, it says nothing against the source, which may have better.
func (ec *evidenceChecker) atHand(c *Copy, w *want) bool {
	if w.sought {
		return false
	}
	w.sought = true
	a := cmp.Or(w.given.Attestation, ec.ledger.Records.Evidence(w.slot, w.to.Attested(), false).Attestation)
	if a == nil || ec.admit(c, w, a) != nil {
		return false
	}
	ec.ledger.Records.KeepEvidence(w.slot, stream.Evidence{Attestation: a})
	return true
}

// lacksRivals reports whether a fork has yet to be proved, by this copy or an earlier one.
func (ec *evidenceChecker) lacksRivals(w *want) bool {
	return w.needsRivals && len(ec.ledger.Records.Evidence(w.slot, mail.Position{}, true).Rivals) == 0
}

// judge checks and keeps the evidence that the source has shown.
func (ec *evidenceChecker) judge(c *Copy, w *want) error {
	if w.shown == nil {
		return errLacking
	}
	if ec.lacksRivals(w) {
		if !stream.Rivals(ec.env.Net, w.to.Stream, w.shown.Rivals) {
			return errUnproved
		}
		ec.ledger.Records.KeepEvidence(w.slot, stream.Evidence{Rivals: w.shown.Rivals})
	}
	if !w.needsMark {
		return nil
	}
	evidence := stream.Evidence{Attestation: w.shown.Attestation}
	if err := ec.admit(c, w, evidence.Attestation); err != nil {
		w.shown = &peer.Piece{Evidence: evidence} // it may wait long for a key, and its messages would keep their whole frame in memory
		return err
	}
	ec.ledger.Records.KeepEvidence(w.slot, evidence)
	return nil
}

func (ec *evidenceChecker) admit(c *Copy, w *want, a *mail.Attestation) error {
	update := stream.Update{Box: w.to.Box, Stream: w.to.Stream, Evidence: stream.Evidence{Attestation: a}}
	if !update.FromFarEnd() || a.Position != w.to.Attested() || !w.to.Lift.Covers(a.Lift) {
		return errUnproved
	}
	err := ec.atlas.Admits(a)
	if errors.Is(err, table.ErrUnlisted) {
		if c.Stale && w.petitioned {
			return errLapsed // the key may have expired, and the copy will be made again in any case
		}
		if c.Stale {
			w.petitioned = true
			ec.trust.Readmit(a.Key, c.source().Key)
		}
		return errLacking
	}
	if err != nil || !ec.lapsed(c, a) {
		return err
	}
	return ec.disputes.weighLapsed(c, w)
}

// lapsed reports whether evidence is too old for a copy that changes the ledger. Only a promise justifies trusting a
// key that has expired: a node that is catching up may have signed for the mail, and will report it even if the
// section's own key has expired too. It takes an inbox's as unverified. A receipt would erase mail, and has to be
// weighed first.
func (ec *evidenceChecker) lapsed(c *Copy, evidence *mail.Attestation) bool {
	careful := c.bestEffort() || c.Purpose == CatchUp && evidence.Box == mail.Inbox
	return careful && !ec.atlas.Fresh(evidence, ec.env.Now)
}
