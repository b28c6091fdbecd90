package inbox

import (
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// RepeatReceipt signs for an inbox's head again, for a source that has forgotten its last receipts. A sender that
// is about to lift a guess gets that receipt too, or else the claim that its message is absent.
// Anyone may ask, as anyone could offer the inbox a certificate again.
func (in *Inbox) RepeatReceipt(m *peer.Recertify) {
	if in.Serves(m.Stream.Recipient) != nil {
		return
	}
	in.Env.Cause.Wasted += delivery.ResendWork
	if number, asksAbsence := m.Position.Absent(); asksAbsence {
		if in.reached(m.Stream) < number {
			in.SignAgain(m, &round.Request{Box: mail.Inbox, Stream: m.Stream, Position: m.Position, Everyone: true, Takeover: true})
			return
		}
		m.Position = mail.Position{Number: number}
	}
	inbox := in.Ledger.Get(mail.Inbox, m.Stream)
	head := inbox.Vouched() // if unverified mail follows, this much lets those who have witnessed the rest hand it back
	held := inbox.Head.Number >= m.Position.Number
	if !held && !m.Stream.IsSequel() && in.Ledger.Sequels.Has(m.Stream, m.Position.Number) {
		head, held = in.Ledger.Sequels.Furthest(m.Stream).Reach(), true
	}
	if head.Number == 0 || !held {
		return
	}
	in.SignAgain(m, &round.Request{
		Box: mail.Inbox, Stream: m.Stream, After: head.Number, Position: head, Evidence: in.liveEvidence(inbox), Everyone: true, Takeover: true,
		Next: m.Next,
	})
}

// liveEvidence returns the certificate of what an inbox has witnessed, for members that are behind, if that still counts.
func (in *Inbox) liveEvidence(inbox *stream.Entry) *mail.Attestation {
	if a := inbox.Attestation; a != nil && a.Position == inbox.Witnessed() && in.Atlas.Storable(a) == nil {
		return a
	}
	return nil
}

// receiptable returns the position whose receipt answers a certificate, with its evidence. A source that has forgotten may certify a rival
// of what the inbox holds, or of what has been acknowledged and can no longer be compared. It gets the receipt for the head, which puts it right.
// If the head is unverified, the receipt for what has been acknowledged does that.
func (in *Inbox) receiptable(certificate *mail.Attestation) (mail.Position, *mail.Attestation) {
	if first, released := certificate.Position.Released(); released {
		return mail.LostPosition(first), certificate
	}
	if _, givenUp := certificate.Position.Lost(); givenUp {
		return certificate.Position, certificate
	}
	inbox := in.Ledger.Sequels.Furthest(certificate.Stream)
	if inbox.Stream.IsSequel() {
		return inbox.Reach(), nil
	}
	if in.Ledger.Holds(inbox, certificate.Position) || inbox.Vouched() != inbox.Head && certificate.Position.Number > inbox.Released.Number {
		return certificate.Position, certificate
	}
	return inbox.Vouched(), in.liveEvidence(inbox)
}
