package outbox

import (
	"maps"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A root may lack a stream's last receipts, if their key has expired and old disks have left too few witnesses. The
// sender has dropped those messages, so its next one follows a gap that it cannot fill. But the inbox still has their
// hash. So a member that meets a gap asks the destination to sign for its head again. That receipt is under a live key,
// and moves the outbox on like any other.

// maxSought bounds the streams about which a node has asked within ReclaimFor. The senders come again.
const maxSought = 4096

// sought says when each stream's destination was last asked for its receipt.
type sought map[mail.Stream]time.Time

// add reports whether a stream's destination may be asked now, and then notes that it has been.
func (s sought) add(e *env.Env, name mail.Stream) bool {
	asked, known := s[name]
	if e.Now.Sub(asked) < e.Timeout() || !known && len(s) >= maxSought {
		return false
	}
	s[name] = e.Now
	return true
}

// seek asks for the receipt of what a send follows, if the outbox lacks that. Its client may be wrong, and pays for the
// question.
func (r *Receipts) seek(s *send) {
	name, after := s.delivery.stream, s.messages[0].After
	if after.Number > r.Ledger.Get(mail.Outbox, name).Head.Number && r.turns.sought.add(r.Env, name) {
		r.Env.Charge(s.host, delivery.ResendWork)
		r.AskAgain(name.Recipient, name, after, mail.Headers(s.messages[0])...)
	}
}

// Repeated takes the answer to seekReceipt, and gives it to the other members, who have forgotten as much.
func (r *Receipts) Repeated(from quorum.PublicKey, receipt *mail.Attestation) {
	r.Renewed(from, receipt)
	if _, asked := r.turns.sought[receipt.Stream]; !asked {
		return
	}
	r.Trust.Admit(receipt.Key, r.Prover(receipt.Key, from), func() {
		if release := releaseFor(receipt, nil); r.Serves(receipt.Stream.Owner(mail.Outbox)) == nil && r.release(from, release, nil) {
			release.Hint = r.Atlas.Hint(receipt)
			r.Env.SendAll(r.Atlas.Own().Members, release)
		}
	})
}

func (r *Receipts) shed() {
	maps.DeleteFunc(r.turns.sought, func(_ mail.Stream, asked time.Time) bool {
		return r.Env.Now.Sub(asked) > delivery.ReclaimFor
	})
}
