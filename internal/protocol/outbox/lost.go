package outbox

import "github.com/lanternet/lanternet/mail"

// advise passes on a destination's claim that it has lost a stream's last mail (inbox/lost.go), to a sender who asks
// for that mail's receipt again. Mail that the outbox still holds will get a true receipt, so its sender is not told.
func (r *Receipts) advise(d *pendingDelivery, claim *mail.Attestation) {
	if d == nil || r.Ledger.Get(mail.Outbox, d.stream).Held() > 0 {
		return
	}
	if err := r.Atlas.Attested(claim); err != nil {
		r.Env.Reject("receipt", err)
		return
	}
	r.calls.deliver(d, claim, nil)
	r.pending.retire(d)
}
