package outbox

import (
	"slices"

	"github.com/lanternet/lanternet/mail"
)

// lostLifetimes is for how many key lifetimes mail waits behind its inbox's gap, if it holds nobody up: a day.
const lostLifetimes = 4

// spares reports whether to pass over a claim that gives an errand's stream up (inbox/lost.go). A disk with the lost
// mail may yet return. So the mail behind it stays, unless its sender is here to be told, or it keeps other mail out.
func (o *Outbox) spares(e *errand, claim *mail.Attestation) bool {
	if _, lost := claim.Position.Lost(); !lost {
		return false
	}
	called := slices.ContainsFunc(e.sends, func(s *send) bool { return !s.remote() })
	return !called && !o.blocked(e, true) && o.Env.Now.Sub(e.since) < lostLifetimes*o.Env.Net.Params.Lifetime
}
