package delivery

import (
	"time"

	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/round"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A root may lack a stream's last receipts, if their key has expired and old disks have left too few witnesses. The sender has dropped
// those messages, so its next one follows a gap that it cannot fill. But the inbox still has their hash. So a member that meets a gap
// asks the destination to sign for its head again. That receipt is under a live key, and moves the outbox on like any other.

// maxSought bounds the streams about which a node has asked within reclaimFor. The senders come again.
const maxSought = 4096

// seekReceipt asks for the receipt of what a send follows, if the outbox lacks that. Its client may be wrong, and pays for the question.
func (d *Desk) seekReceipt(s *send) {
	name, after := s.errand.stream, s.messages[0].After
	asked, known := d.sought[name]
	if after.Number <= d.Ledger.Get(mail.Outbox, name).Head.Number || d.Env.Now.Sub(asked) < d.Env.Timeout() || !known && len(d.sought) >= maxSought {
		return
	}
	if d.sought == nil {
		d.sought = map[mail.Stream]time.Time{}
	}
	d.sought[name] = d.Env.Now
	d.Env.Charge(s.host, resendWork)
	d.askAgain(name.Recipient, name, after)
}

// repeatReceipt answers that, unless the gap is a true one. Anyone may ask, as anyone could offer the inbox a certificate again.
func (d *Desk) repeatReceipt(m *peer.Recertify) {
	if d.serves(m.Stream.Recipient) != nil {
		return
	}
	d.Env.Cause.Wasted += resendWork
	inbox := d.Ledger.Get(mail.Inbox, m.Stream)
	head := inbox.Vouched() // if hearsay follows, this much lets those who have witnessed the rest hand it back
	if head.Number == 0 || inbox.Head.Number < m.Position.Number {
		return
	}
	d.signAgain(m, &round.Request{
		Box: mail.Inbox, Stream: m.Stream, After: head.Number, Position: head, Evidence: d.liveEvidence(inbox), Everyone: true, Takeover: true,
	})
}

// liveEvidence returns the certificate of what an inbox has witnessed, for members that are behind, if that still counts.
func (d *Desk) liveEvidence(inbox *stream.Entry) *mail.Attestation {
	if a := inbox.Attestation; a != nil && a.Position == inbox.Witnessed() && d.Atlas.Attested(a) == nil {
		return a
	}
	return nil
}

// receiptable returns the position whose receipt answers a certificate, with its evidence. A source that has forgotten may certify a rival
// of what the inbox holds, or of what has been acknowledged and can no longer be compared. It gets the receipt for the head, which puts it right.
// If the head is hearsay, the receipt for what has been acknowledged does that.
func (d *Desk) receiptable(certificate *mail.Attestation) (mail.Position, *mail.Attestation) {
	inbox := d.Ledger.Get(mail.Inbox, certificate.Stream)
	if d.Ledger.Holds(inbox, certificate.Position) || inbox.Vouched() != inbox.Head && certificate.Position.Number > inbox.Released.Number {
		return certificate.Position, certificate
	}
	return inbox.Vouched(), d.liveEvidence(inbox)
}

// receiptRepeated takes the answer, and gives it to the other members, who have forgotten as much.
func (d *Desk) receiptRepeated(from quorum.PublicKey, receipt *mail.Attestation) {
	if _, asked := d.sought[receipt.Stream]; !asked {
		return
	}
	d.Trust.Admit(receipt.Key, d.prover(receipt.Key, from), func() {
		if release := releaseFor(receipt, nil); d.serves(receipt.Stream.Owner(mail.Outbox)) == nil && d.release(from, release, nil) {
			release.Hint = d.Atlas.Hint(receipt)
			d.Env.SendAll(d.Atlas.Own().Members, release)
		}
	})
}
