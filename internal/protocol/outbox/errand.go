package outbox

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// longRun messages of one stream are worth a round by themselves, and the stream's rate falls with every wait.
const longRun = 32

// errandState is this node's part in getting an outbox its receipt. Only become changes it.
type errandState uint8

const (
	watched errandState = iota // another member is thought to be at it, and this one offers it only in its turn
	carried                    // this node coordinates it, and it counts against the window
	overdue                    // it has had no receipt for a timeout, is offered again, and counts against the breaker
)

// errand is an outbox that awaits a receipt, or for which a client waits.
type errand struct {
	slot     stream.Slot
	stream   mail.Stream
	state    errandState
	since    time.Time // when it last made progress
	owed     uint64    // the number that a receipt must reach to be progress
	held     int       // messages that can still be delivered
	weight   int       // of those, in the window
	admitted int       // its weight when it last had a turn. What another member has added since counts against no limit
	share    share     // what it is counted as at present
	offered  bool      // by this member, in its last turn
	faced    bool      // this member has had a turn at it since it was accepted
	listed   bool      // among the retransmits
	sends    []*send
	timer    env.Timer

	request     *round.Request // the latest for new messages
	rounds      int            // asked for and not done
	proposed    uint64         // how far the members are thought to hold it
	asked       uint64         // the highest number for which this node has asked for a round, as the coordinator
	relayed     uint64         // and that it has put in a parcel
	certificate *mail.Attestation
	shared      *mail.Attestation // the one that the members have been given for their turns
	kept        bool              // its outbox has a certified mark
	keeping     bool              // a round is asked for, in which the members keep the certificate
	refused     bool              // the last round for a certificate could not be won
	stranding   stranding
	parcels     []*parcel
	prompt      time.Time    // until when a receipt would be
	retried     time.Time    // when its coordinator last offered it
	tried       quorum.Seats // of the destination, to which this node has offered it
}

// share is what an errand adds to the window and to the breaker.
type share struct {
	inFlight, overdue int
	section           address.Prefix
}

func (o *Outbox) errand(slot stream.Slot, s mail.Stream) *errand {
	e, ok := o.errands[slot]
	if !ok {
		e = &errand{slot: slot, stream: s, since: o.Env.Now}
		o.errands[slot] = e
	}
	return e
}

func (o *Outbox) alive(e *errand) bool { return o.errands[e.slot] == e }

// become puts an errand in a state, and counts it against the limits as it now stands.
func (o *Outbox) become(e *errand, state errandState) {
	var now share
	weight := min(e.weight, e.admitted)
	if e.state = state; state != watched {
		now.section = o.destination(e)
	}
	switch state {
	case watched:
		o.Env.Stop(&e.timer)
		e.request, e.asked, e.relayed = nil, 0, 0
	case carried:
		now.inFlight = weight
		if o.Env.Now.Before(o.breaker.busy[now.section]) {
			now.overdue = weight
		}
	case overdue:
		now.overdue = weight
	}
	o.window.inFlight += now.inFlight - e.share.inFlight
	o.breaker.add(e.share.section, -e.share.overdue)
	o.breaker.add(now.section, now.overdue)
	o.mayAdmit = o.mayAdmit || now.inFlight < e.share.inFlight || now.overdue < e.share.overdue
	e.share = now
}

// Touched keeps an errand for each outbox that holds anything, however it came to.
func (o *Outbox) Touched(slot stream.Slot, before, after *stream.Entry) {
	e := o.errand(slot, after.Stream)
	weight, state := e.weight, e.state
	if e.held == 0 {
		e.since, e.owed = o.Env.Now, after.Head.Number
	}
	o.weigh(e, after)
	if after.Head.Number < before.Head.Number {
		o.rollBack(e, after.Head.Number)
	}
	if after.Released != before.Released {
		if state != watched {
			o.window.receipted(o.Env.Now, o.Env.Lag(), o.Env.Now.Sub(e.since), max(weight-e.weight, 0))
		}
		e.offered, e.faced = false, false
		o.noteRoom(after)
		o.receipted(e, after)
		// A section signs for any position that it holds, so one member could put off every retry with a receipt for each message in turn.
		if after.Released.Number >= min(e.owed, after.Head.Number) {
			state = min(state, carried)
			o.progress(e, after)
		}
	}
	o.become(e, state)
	if after.Forked && !before.Forked {
		o.refuseAll(e, mail.ErrConflict, func(s *send) bool { return s.state == taken && s.last > after.Certain().Number })
	}
	o.retire(e)
}

// weigh counts an outbox against its payer's allowance. Nobody signs for a forked one again
// beyond what is known to be certified, so the rest counts only while a certificate from before can still be carried.
func (o *Outbox) weigh(e *errand, entry *stream.Entry) {
	held, size := entry.Held(), entry.Bytes
	if certain := entry.Certain(); entry.Forked && !o.carriesFork(e, entry) {
		if entry.Head != certain {
			o.forks = append(o.forks, e.slot)
		}
		if held = int(certain.Number - entry.Released.Number); held == 0 {
			size = 0
		}
		if a := e.certificate; a != nil && (held == 0 || a.Position.Number > certain.Number) {
			e.certificate = nil
		}
	}
	e.held, e.weight, e.kept = held, held+int(size/delivery.WeightBytes), entry.Certified.Number > 0
	o.Book.Weigh(e.slot, o.destination(e), allowance.Load{Messages: held, Bytes: size})
}

// carriesFork reports whether an errand, which may be nil, can still deliver more of a forked outbox than is known there to be certified.
func (o *Outbox) carriesFork(e *errand, entry *stream.Entry) bool {
	return e != nil && o.offerable(e, e.certificate) && e.certificate.Position.Number > entry.Certain().Number && o.Atlas.Counts(e.certificate.Key)
}

// voidForks takes out of the outboxes what weigh has found to be charged to nobody. That cannot, since it may be called while the ledger is changing.
func (o *Outbox) voidForks() {
	for _, slot := range o.forks {
		if entry, ok := o.Ledger.At(slot); ok && entry.Forked && entry.Head != entry.Certain() && !o.carriesFork(o.errands[slot], entry) {
			o.Ledger.Void(entry)
		}
	}
	o.forks = nil
}

// rollBack follows a handover that has taken mail which was never accepted out of an outbox. Those who wait for it join the queue again.
func (o *Outbox) rollBack(e *errand, head uint64) {
	e.request, e.proposed, e.asked, e.relayed = nil, min(e.proposed, head), min(e.asked, head), min(e.relayed, head)
	for _, s := range e.sends {
		if s.state == taken && s.last > head {
			o.move(s, queued)
			o.mayAdmit = true
			o.line.push(s, o.destination(e))
		}
	}
}

// receipted follows a receipt, whichever way it came. A sync or a proposal may bring one, and then no release need follow.
func (o *Outbox) receipted(e *errand, entry *stream.Entry) {
	o.forgetParcels(e, func(p *parcel) bool { return p.number <= entry.Released.Number })
	if receipt := entry.Attestation; receipt != nil && slices.ContainsFunc(e.sends, func(s *send) bool {
		return s.last <= receipt.Position.Number && o.usable(receipt, s.known)
	}) {
		o.deliver(e, receipt, nil)
	}
}

// progress starts the wait afresh for what an outbox still holds.
func (o *Outbox) progress(e *errand, entry *stream.Entry) {
	e.since, e.owed, e.tried = o.Env.Now, entry.Head.Number, 0
	if o.Env.Stop(&e.timer); e.state != watched && (e.rounds == 0 || e.certificate != nil && e.certificate.Position.Number > entry.Released.Number) {
		o.expectReceipt(e)
	}
}

// retire ends an errand that has nothing left to do, and reports whether it has.
func (o *Outbox) retire(e *errand) bool {
	if e.held > 0 || len(e.sends) > 0 {
		return false
	}
	o.become(e, watched)
	o.line.remove(e)
	o.credit.held.remove(e)
	o.forgetParcels(e, func(*parcel) bool { return true })
	if o.alive(e) {
		delete(o.errands, e.slot)
	}
	return true
}

// budget sets until when a send's receipt would be prompt, and returns the half of its slack that the outbox may use.
func (o *Outbox) budget(e *errand, s *send) time.Duration {
	toQuorum, toMost := o.Leaders.Reach()
	e.prompt = s.since.Add(o.Env.Gauge.Target(o.Env.Now, toQuorum, toMost) - o.Leaders.Trip(s.via))
	if e.held >= longRun {
		e.prompt = s.since
	}
	return max(e.prompt.Sub(o.Env.Now)-2*toQuorum, 0) / 2
}

// carry makes this node the coordinator of all that an outbox holds. The messages are relayed while their round runs.
func (o *Outbox) carry(e *errand, slack time.Duration) {
	head := o.Ledger.Get(mail.Outbox, e.stream).Head
	if e.state != watched && e.asked >= head.Number && (e.rounds > 0 || e.expecting()) {
		return
	}
	e.admitted = e.weight
	o.become(e, max(e.state, carried))
	after := max(e.proposed, e.asked)
	if e.asked = head.Number; e.request != nil && !e.request.Proposed() {
		e.request.Position = head
		return
	}
	e.request = &round.Request{Stream: e.stream, After: min(after, head.Number), Position: head, Slack: slack}
	e.request.StandIn = slices.ContainsFunc(e.sends, func(s *send) bool { return s.overruled })
	e.request.Probe = e.request.StandIn && !o.Leaders.Leads()
	o.certify(e, e.request, func(p *parcel) { o.relay(e, p) })
}

// certify asks for a round. A parcel for it is sent off as soon as that opens, and again if it opens under another key.
func (o *Outbox) certify(e *errand, request *round.Request, dispatch func(*parcel)) {
	var parcels []*parcel
	request.Opened = func() {
		if o.alive(e) {
			parcels = append(parcels, o.newParcel(e, request.Position.Number))
			dispatch(parcels[len(parcels)-1])
		}
	}
	request.Done = func(a *mail.Attestation, err error) {
		if e.rounds--; e.request == request {
			e.request = nil
		}
		switch e.refused = err != nil; {
		case !o.alive(e):
		case err != nil:
			o.failed(e, request.Position.Number, err)
		default:
			o.certified(e, a, request.Everyone)
			for _, p := range parcels[max(len(parcels)-1, 0):] {
				o.seal(p, a)
			}
		}
	}
	e.rounds++
	o.Rounds.Ask(request)
}

func (o *Outbox) certified(e *errand, a *mail.Attestation, again bool) {
	for _, s := range e.sends {
		if s.overruled && s.delay != peer.Blocked && s.state < accepted && s.last <= a.Position.Number {
			o.blame(s)

		}
	}
	o.accept(e, a)
	if again {
		o.publish(e, a)
		o.renew(a)
		o.keepCertificate(e)
	}
	if e.state != watched && !e.expecting() {
		o.expectReceipt(e)
	}
}

// failed follows a round that could not be won. Mail that nobody has certified may never be, so it must
// not count against a destination, or anyone could open the breaker for it. It is left to the turns.
func (o *Outbox) failed(e *errand, number uint64, err error) {
	conflict := errors.Is(err, mail.ErrConflict)
	o.refuseAll(e, err, func(s *send) bool {
		return s.state == taken && s.last <= number || conflict && (s.state < accepted || e.held == 0)
	})
	if e.rounds == 0 && (!e.expecting() || !o.offerable(e, e.certificate)) {
		o.become(e, watched)
	}
	o.retire(e)
}
