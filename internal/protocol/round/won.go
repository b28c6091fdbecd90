package round

import (
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The throttle before a handover is for mail that only some members get. A voter cannot tell that from the mail of a real round,
// until it is shown the certificate. So while the throttle is on, a coordinator shows that, and the round then costs the window nothing.

const (
	// It does not until its rounds, or all those that it votes on, have passed quietWeight. So an ordinary handover pays nothing for this.
	quietWeight = allowance.Window / 8
	// A coordinator opens no round while pacedWeight is under way. A voter that had to refuse one would be behind for all that follow.
	pacedWeight = allowance.Window / 3
)

// claimed returns the weight of the new messages that an item's claim covers, if the throttle is on.
func (r *Rounds) claimed(item *peer.Item) int64 {
	if !r.book.Throttle.Imposed() {
		return 0
	}
	head := r.ledger.Get(item.Box, item.Stream).Head.Number
	// A receipt is applied first, so what it covers takes no room, and has none to give back.
	if item.Box == mail.Outbox && item.FromFarEnd() {
		head = max(head, item.Attestation.Position.Number)
	}
	return allowance.WeighRun(slices.DeleteFunc(slices.Clone(item.Messages), func(m mail.Message) bool {
		return m.Number() <= head || m.Number() > item.Position.Number
	}))
}

// show follows a round that has been won.
func (r *Rounds) show(round *round, certificate quorum.Certificate) {
	throttle := &r.book.Throttle
	if !throttle.Imposed() {
		r.throttled = 0
		return
	}
	for _, request := range round.requests {
		throttle.Lend(round.digest, request.Admitted)
	}
	throttle.Settle(r.env.Now, round.digest)
	if r.throttled += round.weight; max(r.throttled, throttle.Used()) > quietWeight && round.weight > 0 && !round.requests[0].Witness {
		r.releaseAll() // it must not overtake the proposal
		r.env.SendAll(round.section.Members, &peer.Won{Digest: round.digest, Certificate: certificate})
	}
}

// Won takes a round's certificate.
func (r *Rounds) Won(m *peer.Won) {
	if !r.book.Throttle.Lent(m.Digest) {
		return
	}
	if err := r.env.Net.Summed().Verify(r.atlas.Own().Roster, m.Digest, &m.Certificate); err != nil {
		r.env.Reject("certificate", err)
		return
	}
	r.book.Throttle.Settle(r.env.Now, m.Digest)
}
