package outbox

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A root may lack a stream's last receipts, if their key has expired and old disks have left too few witnesses. The sender has dropped
// those messages, so its next one follows a gap that it cannot fill. But the inbox still has their hash. So a member that meets a gap
// asks the destination to sign for its head again. That receipt is under a live key, and moves the outbox on like any other.

// maxSought bounds the streams about which a node has asked within ReclaimFor. The senders come again.
const maxSought = 4096

// seekReceipt asks for the receipt of what a send follows, if the outbox lacks that. Its client may be wrong, and pays for the question.
func (o *Outbox) seekReceipt(s *send) {
	name, after := s.errand.stream, s.messages[0].After
	asked, known := o.sought[name]
	if after.Number <= o.Ledger.Get(mail.Outbox, name).Head.Number || o.Env.Now.Sub(asked) < o.Env.Timeout() || !known && len(o.sought) >= maxSought {
		return
	}
	if o.sought == nil {
		o.sought = map[mail.Stream]time.Time{}
	}
	o.sought[name] = o.Env.Now
	o.Env.Charge(s.host, delivery.ResendWork)
	o.AskAgain(name.Recipient, name, after)
}

// ReceiptRepeated takes the answer to seekReceipt, and gives it to the other members, who have forgotten as much.
func (o *Outbox) ReceiptRepeated(from quorum.PublicKey, receipt *mail.Attestation) {
	if _, asked := o.sought[receipt.Stream]; !asked {
		return
	}
	o.Trust.Admit(receipt.Key, o.Prover(receipt.Key, from), func() {
		if release := releaseFor(receipt, nil); o.Serves(receipt.Stream.Owner(mail.Outbox)) == nil && o.release(from, release, nil) {
			release.Hint = o.Atlas.Hint(receipt)
			o.Env.SendAll(o.Atlas.Own().Members, release)
		}
	})
}
