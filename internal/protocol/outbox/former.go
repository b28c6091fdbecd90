package outbox

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// No client takes a founder's sum from a node. So if a stored receipt is one, the destination is asked to sign again.
// It is asked too for a sender whose receipt has expired without a stamp, and for one that is about to lift a guess.

// maxRenewalCalls bounds the calls that wait for one stream's new receipt.
const maxRenewalCalls = 16

// renewal is the calls that wait for a new receipt.
type renewal struct {
	calls []waitingCall
	timer env.Timer
}

type waitingCall struct {
	id      call.ID
	request call.Receipt
}

func (c *waitingCall) answeredBy(position mail.Position) bool {
	return position.Number >= c.request.Number || position == mail.AbsentPosition(c.request.Number, c.request.Absent)
}

// renewFor has a call answered with a new receipt for a position, or refused if none comes in time.
func (r *Receipts) renewFor(id call.ID, request call.Receipt, position mail.Position) {
	name := request.Stream
	waiting := r.renewals[name]
	if waiting == nil && len(r.renewals) < maxSought {
		if r.renewals == nil {
			r.renewals = map[mail.Stream]*renewal{}
		}
		waiting = new(renewal)
		r.renewals[name] = waiting
		r.Env.Set(&waiting.timer, delivery.ReclaimFor, func() { r.endRenewal(name, nil) })
	}
	if waiting == nil || len(waiting.calls) == maxRenewalCalls {
		r.Env.Refuse(id, mail.ErrPending)
		return
	}
	hashes := position.Number - min(request.Number, position.Number)
	r.Env.Charge(r.Env.Cause.Host, quota.Lookup*time.Duration(min(hashes, mail.Window)))
	waiting.calls = append(waiting.calls, waitingCall{id, request})
	r.Env.Charge(r.Env.Cause.Host, delivery.ResendWork)
	r.AskAgain(name.Recipient, name, position) // The answer to an earlier call may not do for this one.
}

// Renewed takes an inbox's attestation that may be the answer to renewFor.
func (r *Receipts) Renewed(from quorum.PublicKey, receipt *mail.Attestation) {
	if r.renewals[receipt.Stream] == nil {
		return
	}
	r.Trust.Await(receipt.Key, r.Prover(receipt.Key, from), func() {
		if r.Atlas.Attested(receipt) == nil {
			r.endRenewal(receipt.Stream, receipt)
		}
	})
}

// endRenewal answers those of a stream's calls that an attestation is for. The others wait on, since a liar may
// replay an old one. With no attestation it refuses them all.
func (r *Receipts) endRenewal(name mail.Stream, receipt *mail.Attestation) {
	waiting := r.renewals[name]
	if waiting == nil {
		return
	}
	var left []waitingCall
	for _, c := range waiting.calls {
		switch {
		case receipt == nil:
			r.Env.Refuse(c.id, mail.ErrPending)
		case c.answeredBy(receipt.Position):
			r.answerRenewal(c, receipt)
		default:
			left = append(left, c)
		}
	}
	if waiting.calls = left; len(left) == 0 {
		r.Env.Stop(&waiting.timer)
		delete(r.renewals, name)
	}
}

func (r *Receipts) answerRenewal(c waitingCall, receipt *mail.Attestation) {
	answer := call.Delivered{Attestation: *receipt, Proof: r.calls.proof(receipt, c.request.Known)}
	if c.request.Renew {
		for _, step := range r.calls.hashes(receipt.Stream, c.request.Number, receipt.Position.Number) {
			answer.Recounted = append(answer.Recounted, step.Content)
		}
	}
	r.Env.Reply(c.id, answer, true)
}
