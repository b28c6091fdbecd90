package outbox

import (
	"slices"

	"github.com/lanternet/lanternet/mail"
)

// lostLifetimes is for how many key lifetimes mail waits behind its inbox's gap, if it holds nobody up: a day.
const lostLifetimes = 4

// spares reports whether to pass over a claim that gives a delivery's stream up (inbox/lost.go). A disk with the lost
// mail may yet return. So the mail behind it stays, unless its sender is here to be told, or it keeps other mail out.
func (r *Receipts) spares(d *pendingDelivery, claim *mail.Attestation) bool {
	if _, lost := claim.Position.Lost(); !lost {
		return false
	}
	called := slices.ContainsFunc(d.sends, func(s *send) bool { return !s.remote() })
	return !called && !r.limits.blocked(d, true) && r.Env.Now.Sub(d.since) < lostLifetimes*r.Env.Net.Params.Lifetime
}
