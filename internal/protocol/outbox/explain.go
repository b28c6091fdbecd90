package outbox

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Explain tells a sender where this node has one of its messages, and what that waits for. It changes nothing.
func (o *Outbox) Explain(id call.ID, request call.Explain) {
	if err := o.askedBySender(request.Stream, &request.Pass); err != nil {
		o.Env.Refuse(id, err)
		return
	}
	o.Env.Reply(id, o.explain(request.Stream, request.Number), true)
}

func explanation(step call.Step, format string, args ...any) call.Explanation {
	return call.Explanation{Step: step, Text: fmt.Sprintf(format, args...)}
}

func (o *Outbox) explain(name mail.Stream, number uint64) call.Explanation {
	entry := o.Ledger.Get(mail.Outbox, name)
	d, waits := o.pending.bySlot[entry.Slot()]
	if number <= entry.Released.Number {
		return explanation(call.Receipted, "it has its receipt")
	}
	if waits && number <= entry.Head.Number {
		return o.explainDelivery(d, number)
	}
	if waits {
		if i := slices.IndexFunc(d.sends, func(s *send) bool { return s.last >= number }); i >= 0 {
			return o.explainSend(d.sends[i])
		}
	}
	return explanation(call.Absent, "this member has no such message on its way")
}

func (o *Outbox) age(since time.Time) time.Duration {
	return o.Env.Now.Sub(since).Round(time.Millisecond)
}

// explainSend is for messages that are not yet in this node's outbox.
func (o *Outbox) explainSend(s *send) (x call.Explanation) {
	_, serving := o.Atlas.Serving()
	switch section := o.destination(s.delivery); {
	case s.state == held && !o.limits.credit.allows(section):
		x = explanation(call.Blocked, "it waits here, since the leader's circuit breaker is open for section %v", section)
	case s.state == held:
		x = explanation(call.Queued, "it waits here, since the leader has %d of this member's calls waiting already", len(o.limits.credit.open))
	case s.state == forwarded && s.deferred:
		x = explanation(call.Forwarded, "it went to the leader, %.8s, which has said that it must wait", s.leader)
		x.Leader = s.leader
	case s.state == forwarded:
		x = explanation(call.Forwarded, "it went to the leader, %.8s, which has not answered yet", s.leader)
		x.Leader = s.leader
	case s.state == early:
		x = explanation(call.Early, "it waits for an earlier message of its stream")
	case s.state == inquiring:
		x = explanation(call.Blocked, "it waits for section %v, which is short of room, to say whether it would take it", section)
	case !serving:
		x = explanation(call.Paused, "it is queued until the section's handover is over")
	case o.limits.blocked(s.delivery, o.Leaders.Leads()):
		x = explanation(call.Blocked, "it is queued behind the circuit breaker, since too much mail for section %v or those near it is overdue", section)
	default:
		x = explanation(call.Queued, "it is queued for the window, which has %d of %.0f in flight (streams in the queue: %d)",
			o.limits.window.inFlight, o.limits.window.size, len(o.limits.queue.places))
	}
	x.Text += fmt.Sprintf("; it came %v ago", o.age(s.since))
	return x
}

// explainDelivery is for a message that is in the outbox.
func (o *Outbox) explainDelivery(d *pendingDelivery, number uint64) (x call.Explanation) {
	certified := d.certificate != nil && d.certificate.Position.Number >= number
	requester, requested := d.requester(number)
	_, serving := o.Atlas.Serving()
	switch section := o.destination(d); {
	case d.state == standby && d.rounds == 0:
		x = explanation(call.Held, "it is in the outbox and another member sends it; this one stands by (retries: %s)", d.offers())
		if !o.Leaders.Leads() {
			x.Leader = o.Leaders.Leader().Key
		}
	case !certified && !serving:
		x = explanation(call.Paused, "its round waits until the section's handover is over")
	case !certified && o.Rounds.Stalled():
		x = explanation(call.Certifying, "it awaits its round, and rounds are stalled: the section is overloaded, or has no quorum")
	case !certified:
		x = explanation(call.Certifying, "it awaits the round in which the section accepts it")
	case d.state != active:
		x = explanation(call.Overdue, "it is accepted and overdue, and is retransmitted to the members of section %v in turn (retries: %s)", section, d.offers())
	case requested:
		x = explanation(call.Greeted, "it is accepted, and node %.8s of section %v has been sent its certificate and owes the receipt", requester, section)
	default:
		x = explanation(call.Relayed, "it is accepted, and relayed towards section %v, which has not answered yet", section)
	}
	x.Text += fmt.Sprintf("; its stream has made no progress for %v", o.age(d.since))
	return x
}

// requester returns a node that has asked for the certificate of a message.
func (d *pendingDelivery) requester(number uint64) (quorum.PublicKey, bool) {
	for _, at := range slices.Backward(d.attempts) {
		if at.number >= number && len(at.requests) > 0 {
			return at.requests[0].from, true
		}
	}
	return quorum.PublicKey{}, false
}

// offers says how often this node has offered a delivery, as far as it remembers.
func (d *pendingDelivery) offers() string {
	count := 0
	for _, at := range d.attempts {
		if at.offer {
			count++
		}
	}
	if count == maxOffers {
		return fmt.Sprintf("%d or more", count)
	}
	return fmt.Sprint(count)
}
