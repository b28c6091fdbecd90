// Package outbox is the sending end of the message path. It takes a client's message, has the section accept it,
// carries it to the recipient's section, and brings back the receipt.
//
// In the order of a message's way:
//
//   - validate.go checks a client's call, and forward.go passes it to the section's leader, as far as credit.go allows.
//   - admission.go has it wait there for its turn (queue.go) and for room (window.go), and puts it in its outbox.
//     If its recipient may be short of room, inquiry.go asks first.
//   - coordinator.go has the outbox certified, while attempt.go relays the messages ahead.
//   - Package inbox, at the destination, asks the source for the certificate, and has the inbox certified.
//   - receipt.go checks the receipt, and answers the call.
//   - If none comes, retransmit.go and turns.go say when to offer the mail again (offer.go), search.go finds out
//     to whom, and kept.go has a quorum store the certificate, which makes it accepted.
//
// The outbox is what never drops. Everything else on the way may forget, because each member that holds
// an outbox without a receipt offers it again in its turn.
//
// Calls go down this list, but for the offers that the dispatcher asks for again when it has found their addressees:
//
//	Outbox                     takes calls, and the ledger's changes
//	Forwarder                  passes calls to the leader
//	admission                  takes from the queue what there is room for
//	Receipts                   checks receipts, and releases mail
//	turns                      takes over what other members have left
//	coordinator                has outboxes certified, and retransmits
//	dispatcher                 finds the members to which an offer goes
//	Partners                   hears whether those have taken it
//	calls, pending, attempts   hold the sends, the deliveries, and the attempts at those
//	limits, lanes,
//	validator, leaderMonitor   count and judge
package outbox

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/outage"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Outbox is one node's work for the streams whose senders belong to its section. It takes the calls and the ledger's
// changes, and hands them to its parts.
type Outbox struct {
	view

	// Each of these takes its own kinds of message.
	Forwarder *Forwarder
	Receipts  *Receipts
	Partners  *Partners
	Auditor   *outage.Auditor
	Prober    *outage.Prober

	validator   *validator
	admission   *admission
	turns       *turns
	coordinator *coordinator
	dispatcher  *dispatcher

	calls    *calls
	pending  *pending
	attempts *attempts
	lanes    *lanes
	limits   *limits
}

// New returns an Outbox without deliveries. The caller passes each stored outbox to Touched.
func New(member *delivery.Member) *Outbox {
	v, gauge := view{member}, &member.Env.Gauge
	monitor := leaderMonitor{v}
	o := &Outbox{view: v, limits: newLimits(v)}
	o.turns = new(turns)
	o.Auditor, o.Prober = outage.NewSource(member, o.turns)
	o.validator = &validator{view: v, limits: o.limits, hosts: newHosts()}
	o.lanes = &lanes{view: v, limits: o.limits, bySection: map[address.Prefix]*lane{}}
	o.attempts = &attempts{view: v, lanes: o.lanes, byToken: map[uint64]*attempt{}}
	o.pending = &pending{view: v, limits: o.limits, attempts: o.attempts, bySlot: map[stream.Slot]*pendingDelivery{}}
	o.calls = &calls{view: v, limits: o.limits, pending: o.pending, monitor: monitor, byID: map[call.ID]*send{}}
	o.dispatcher = &dispatcher{
		view: v, pending: o.pending, attempts: o.attempts, lanes: o.lanes, prober: o.Prober, auditor: o.Auditor,
		searches: map[address.Prefix]*search{}, again: gauge.Budget(load.Searches),
	}
	o.Partners = &Partners{view: v, pending: o.pending, attempts: o.attempts, searches: o.dispatcher}
	o.dispatcher.partners = o.Partners
	o.coordinator = &coordinator{
		view: v, limits: o.limits, lanes: o.lanes, attempts: o.attempts, pending: o.pending, calls: o.calls,
		monitor: monitor, dispatcher: o.dispatcher, retransmits: newRetransmits(gauge),
	}
	o.dispatcher.offer = o.coordinator.offer
	*o.turns = turns{
		view: v, pending: o.pending, dispatcher: o.dispatcher, coordinator: o.coordinator,
		takeovers: gauge.Budget(load.Takeovers), probed: map[kind]bool{}, reached: map[address.Prefix]bool{}, sought: sought{},
	}
	o.Receipts = &Receipts{
		view: v, limits: o.limits, lanes: o.lanes, attempts: o.attempts, pending: o.pending, calls: o.calls,
		monitor: monitor, coordinator: o.coordinator, turns: o.turns,
	}
	o.admission = &admission{
		view: v, limits: o.limits, attempts: o.attempts, calls: o.calls, admittedAt: map[quorum.PublicKey]time.Time{},
		validator: o.validator, coordinator: o.coordinator, receipts: o.Receipts,
	}
	o.Forwarder = &Forwarder{
		view: v, limits: o.limits, pending: o.pending, calls: o.calls,
		monitor: monitor, validator: o.validator, coordinator: o.coordinator, admission: o.admission,
	}
	return o
}

// Changed follows a change of the section's key, or a pause in serving under it.
func (o *Outbox) Changed() {
	for _, d := range o.pending.inOrder(func(d *pendingDelivery) bool { return o.Serves(d.slot) != nil }) {
		o.pending.become(d, standby)
		o.calls.refuseAll(d, o.Serves(d.slot), func(*send) bool { return true })
	}
	o.limits.mayAdmit = true
	o.BoundRetained()
}

// Lost goes on without a peer whose connection has broken, so that a crash costs no timeout.
func (o *Outbox) Lost(node quorum.PublicKey) {
	o.Forwarder.leaderLost(node)
	o.coordinator.destinationLost(node)
}

// Admit forwards or takes the waiting sends for which there is room now.
func (o *Outbox) Admit() {
	o.Forwarder.forwardHeld()
	o.Forwarder.admit()
}

// Flush ends a turn.
func (o *Outbox) Flush() {
	o.pending.voidForks()
	o.Space.Trim()
	o.turns.plan()
}

// Shed forgets what has waited too long to matter.
func (o *Outbox) Shed() {
	o.BoundRetained()
	o.Receipts.shed()
	o.limits.breaker.shed(o.Env.Now)
	o.dispatcher.shed()
	o.lanes.shed()
	o.admission.shed()
}

// Hangup forgets a client's call. Its messages go on if they have reached an outbox, or the leader.
func (o *Outbox) Hangup(id call.ID) {
	if s, ok := o.calls.byID[id]; ok {
		o.calls.end(s)
		o.pending.retire(s.delivery)
	}
}

// Held returns how many messages await their receipts, and for how long the oldest has.
func (o *Outbox) Held() (messages int, oldest time.Duration) {
	for _, d := range o.pending.bySlot {
		if d.held > 0 && o.Atlas.Own().Prefix.Contains(d.slot) {
			messages, oldest = messages+d.held, max(oldest, o.Env.Now.Sub(d.since))
		}
	}
	return messages, oldest
}

// Send takes messages from a client.
func (o *Outbox) Send(id call.ID, request call.Send) {
	host := o.Env.Cause.Host
	s := &send{id: id, host: host, address: host.Hash(), messages: request.Messages, count: len(request.Messages), known: request.Known}
	o.Env.Charge(host, quota.Signature+quota.Lookup*time.Duration(max(s.count-1, 0)))
	err := o.validator.consecutive(s.messages)
	if err == nil && request.Recount && s.count > 1 {
		err = fmt.Errorf("%w: a recount takes one message", wire.ErrMalformed)
	}
	if err == nil && request.Capped && len(freshOf(o.Ledger.Get(mail.Outbox, s.messages[0].Stream), s.messages)) > 0 {
		err = fmt.Errorf("%w: it has used up its bandwidth", mail.ErrUnavailable)
	}
	if err == nil {
		err = o.validator.authentic(s)
	}
	if err != nil {
		o.Env.Counters.Refused += uint64(s.count)
		o.Env.Refuse(id, err)
		return
	}
	if request.Recount {
		s.recount = &mail.Headers(s.messages[0])[0]
	}
	o.calls.byID[id] = s
	o.receive(s)
}

// Forward takes a call that a member has passed on. It has checked the signatures, and this node will when their turn
// comes.
func (o *Outbox) Forward(from quorum.PublicKey, m *peer.Forward) {
	if len(m.Messages) == 0 {
		return
	}
	last := &m.Messages[len(m.Messages)-1]
	d, waiting := o.pending.bySlot[stream.SlotOf(mail.Outbox, last.Stream)], 0
	for i := 0; d != nil && i < len(d.sends); i++ {
		if d.sends[i].via == from {
			waiting++
		}
	}
	testsLeader := m.Purpose == peer.Trial
	if testsLeader && (!o.IsPeer(from) || o.Env.Loaded() || delivery.SizeOf(m.Messages) > delivery.WeightBytes || o.validator.consecutive(m.Messages) != nil || !o.Leaders.Tries(from)) {
		return
	}
	if !o.IsPeer(from) || waiting >= maxForwarded || o.validator.consecutive(m.Messages) != nil {
		o.Env.Send(chain.Contact{Key: from}, &peer.Deferred{Stream: last.Stream, Number: last.Number(), Delay: peer.Returned})
		return
	}
	if o.validator.returnOutranked(from, m.Messages) {
		return
	}
	o.receive(&send{
		testsLeader: testsLeader, timed: m.Purpose == peer.Timed, via: from, address: m.Host, messages: m.Messages, count: len(m.Messages),
		known: chain.Known{Scope: m.Knows.Prefix, Heads: []chain.Ref{m.Knows}},
	})
}

// receive starts on a send. A second copy of a message joins the first, or gets the stored answer.
func (o *Outbox) receive(s *send) {
	entry := o.Ledger.Get(mail.Outbox, s.messages[0].Stream)
	d := o.pending.open(entry.Slot(), entry.Stream)
	s.delivery, s.since, s.last = d, o.Env.Now, s.messages[s.count-1].Number()
	d.sends = append(d.sends, s)
	s.hold.Evicted = func() { o.calls.refuse(s, delivery.ErrCrowded) }
	for !o.limits.waiting.Take(asker{s.via, s.host}, &s.hold, delivery.CallBytes+delivery.SizeOf(s.messages)) {
		victim := o.limits.displaced(s)
		if o.calls.refuse(victim, delivery.ErrCrowded); victim == s {
			return
		}
	}
	s.earlier = earlier(entry, s.messages)
	if s.last > entry.Head.Number {
		o.Forwarder.route(s)
		return
	}
	if err := o.calls.store(s); err != nil { // nothing is new, so this only looks for a conflict
		o.calls.refuse(s, err)
		return
	}
	if receipt := entry.Attestation; receipt != nil && s.last <= entry.Released.Number && o.calls.usable(receipt, s.known) {
		o.calls.deliver(d, receipt, nil)
		o.pending.retire(d)
		return
	}
	o.Env.Charge(s.host, delivery.ResendWork)
	o.Forwarder.route(s)
	if a := d.certificate; a != nil && s.state != ended && a.Position.Number >= s.last && a.Key == o.Atlas.Own().Ref {
		o.coordinator.accept(d, a)
	}
}

// Touched keeps a delivery for each outbox that holds anything, however it came to.
func (o *Outbox) Touched(slot stream.Slot, before, after *stream.Entry) {
	d := o.pending.open(slot, after.Stream)
	weight, state := d.weight, d.state
	if d.held == 0 {
		d.since, d.owed = o.Env.Now, after.Head.Number
	}
	o.pending.weigh(d, after)
	if after.Head.Number < before.Head.Number {
		o.rollBack(d, after.Head.Number)
	}
	if after.Released != before.Released {
		if state != standby {
			o.limits.window.receipted(o.Env.Now, o.Env.Lag(), o.Env.Now.Sub(d.since), max(weight-d.weight, 0))
		}
		d.offered, d.faced = false, false
		o.Receipts.noteRoom(after)
		o.receipted(d, after)
		// A section signs for any position that it holds, so one member could put off every retry with a receipt for
		// each message in turn.
		if after.Released.Number >= min(d.owed, after.Head.Number) {
			state = min(state, active)
			o.coordinator.progress(d, after)
		}
	}
	o.pending.become(d, state)
	if after.Forked && !before.Forked {
		o.calls.refuseAll(d, mail.ErrConflict, func(s *send) bool { return s.state == taken && s.last > after.Certain().Number })
	}
	o.pending.retire(d)
}

// rollBack follows a handover that has taken mail which was never accepted out of an outbox. Those who wait for it join
// the queue again.
func (o *Outbox) rollBack(d *pendingDelivery, head uint64) {
	d.request, d.proposed, d.asked, d.relayed = nil, min(d.proposed, head), min(d.asked, head), min(d.relayed, head)
	for _, s := range d.sends {
		if s.state == taken && s.last > head {
			o.calls.move(s, queued)
			o.limits.mayAdmit = true
			o.limits.queue.push(s, o.destination(d))
		}
	}
}

// receipted follows a receipt, whichever way it came. A sync or a proposal may bring one, and then no release need
// follow.
func (o *Outbox) receipted(d *pendingDelivery, entry *stream.Entry) {
	o.attempts.forget(d, func(at *attempt) bool { return at.number <= entry.Released.Number })
	if receipt := entry.Attestation; receipt != nil && slices.ContainsFunc(d.sends, func(s *send) bool {
		return s.last <= receipt.Position.Number && o.calls.usable(receipt, s.known)
	}) {
		o.calls.deliver(d, receipt, nil)
	}
}
