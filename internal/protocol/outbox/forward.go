package outbox

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A client may call any member. That one passes the call to its leader, so clients that
// go from member to member add next to nothing to a section's work. It trusts the leader
// with nothing: it checks the answers, and serves the call itself if they do not come.

const (
	// A member whose machine is loaded waits so long for its turn at the leader, which may have one to give to
	// every other first. After that the next leader can still meet P4's 30 s.
	leaderTimeout = 16 * time.Second
	// maxForwarded bounds the sends of one stream that a member may have waiting at its leader.
	maxForwarded = 256
	// maxForwards leaders are given one send within leaderTimeout. Two that took turns to lead would otherwise pass it
	// to and fro for ever.
	maxForwards = 2
)

// Forwarder passes sends to the section's leader, and follows its answers.
type Forwarder struct {
	view
	limits      *limits
	pending     *pending
	calls       *calls
	monitor     leaderMonitor
	validator   *validator
	coordinator *coordinator
	admission   *admission
}

// route passes a send to the leader, or holds it until there is credit for that, unless it is for this node to take.
func (f *Forwarder) route(s *send) {
	if s.remote() || f.Leaders.Leads() {
		f.forward(s)
		return
	}
	// Even one that need not wait goes through the queue, which then knows who has had turns.
	destination, why := f.destination(s.delivery), peer.Blocked
	if f.limits.credit.held.push(s, destination); f.limits.credit.allows(destination) {
		f.limits.credit.freed, why = true, peer.Full
	}
	if f.forwardHeld(); s.state == held {
		f.calls.wait(s, why)
	}
}

// forwardHeld passes on what there is credit for, in turns by IP address.
func (f *Forwarder) forwardHeld() {
	f.limits.credit.strain(f.Env.Loaded())
	for f.limits.credit.freed && f.limits.credit.left() {
		d := f.limits.credit.held.pop(f.limits.credit.allows)
		if d == nil {
			break
		}
		for _, s := range slices.Clone(d.sends) {
			if s.state == held {
				f.forward(s)
			}
		}
	}
	f.limits.credit.freed = false
}

// forward gives a send to the leader, which may be this node.
func (f *Forwarder) forward(s *send) {
	leader := f.Leaders.Leader()
	if s.remote() && !s.testsLeader || leader.Key == f.Env.Self.Key || s.forwards == maxForwards || s.recount != nil {
		s.leader, s.led = quorum.PublicKey{}, !s.remote() && s.recount == nil && leader.Key == f.Env.Self.Key
		f.admission.enqueue(s)
		return
	}
	s.led = false
	f.calls.move(s, forwarded)
	s.leader, s.passed, s.deferred, s.forwards = leader.Key, f.Env.Now, false, s.forwards+1
	s.plain = delivery.SizeOf(s.messages) <= delivery.WeightBytes && s.messages[0].After.Number <= f.Ledger.Get(mail.Outbox, s.delivery.stream).Released.Number
	destination := f.Atlas.Head(s.delivery.stream.Recipient).Ref
	f.Env.Counters.Forwarded++
	m := &peer.Forward{Messages: s.messages, Host: s.address, Knows: destination}
	if s.plain {
		m.Purpose = peer.Timed
	}
	f.Env.Send(leader, m)
	shares := s.plain && !s.remote() && f.Leaders.AtFault(leader.Key)
	f.monitor.await(s, f.Env.Timeout(), shares, func() { f.unanswered(s) })
	if f.slow() {
		f.calls.wait(s, peer.Slow)
	}
}

// forwardAgain takes a send from a former leader to the present one. On full machines it waits for
// credit anew. A leader that was given every member's backlog at once would be late in its turn, and be left too.
func (f *Forwarder) forwardAgain(s *send) {
	if !f.Env.Loaded() || f.Leaders.Leads() || s.forwards == maxForwards {
		f.forward(s)
		return
	}
	f.limits.credit.restart()
	f.holdAgain(s)
}

// holdAgain has a forwarded send wait for credit once more.
func (f *Forwarder) holdAgain(s *send) {
	f.Env.Stop(&s.timer)
	f.calls.move(s, held)
	f.limits.credit.held.push(s, f.destination(s.delivery))
	f.calls.wait(s, peer.Slow)
}

// admit has the queue looked at again, if anything has changed. A node that no longer leads may first take calls back.
func (f *Forwarder) admit() {
	if !f.limits.mayAdmit {
		return
	}
	leads := len(f.limits.queue.places) > 0 && f.Leaders.Leads()
	if len(f.limits.queue.places) > 0 && !leads && f.Env.Loaded() {
		f.stepDown()
		f.forwardHeld()
	}
	f.admission.drain(leads)
}

// stepDown has the calls that this node has queued as the leader wait for credit again, if it no longer leads and its
// machine is loaded. A member leads for a moment whenever those ahead of it are late. If each then served its whole
// backlog, the section would soon have as many coordinators as members.
func (f *Forwarder) stepDown() {
	for _, p := range slices.Clone(f.limits.queue.places) {
		for _, s := range p.delivery.sends {
			if s.state == queued && s.led {
				s.led, s.takenOver, s.starved, s.forwards = false, false, false, 0
				f.calls.move(s, held)
				f.limits.credit.restart()
				f.limits.credit.held.push(s, p.destination)
				f.limits.credit.freed = true
			}
		}
	}
	f.limits.queue.prune(func(d *pendingDelivery) bool {
		return !slices.ContainsFunc(d.sends, func(s *send) bool { return s.state == queued })
	})
}

// Deferred takes the leader's word for why a send is not accepted yet.
func (f *Forwarder) Deferred(from quorum.PublicKey, m *peer.Deferred) {
	d, ok := f.pending.bySlot[stream.SlotOf(mail.Outbox, m.Stream)]
	if !ok {
		return
	}
	for _, s := range slices.Clone(d.sends) {
		switch {
		case s.state != forwarded || s.leader != from || s.last != m.Number:
		case f.validator.outranks(m.Top, s):
			f.calls.refuse(s, mail.ErrOutranked)
		case m.Delay == peer.Crowded && f.Env.Loaded() && len(f.limits.credit.open) > leastCredit:
			f.limits.credit.narrow()
			s.forwards--
			f.holdAgain(s)
		case m.Delay > peer.Crowded, m.Delay == peer.Crowded && f.takesOver(s):
			s.leader = quorum.PublicKey{}
			f.admission.enqueue(s)
		default:
			if m.Delay != peer.Slow && f.Env.Loaded() {
				f.limits.credit.narrow()
			}
			if m.Delay == peer.Blocked {
				f.limits.credit.block(f.Env.Now, s, f.destination(d))
			}
			s.deferred, s.delay = true, m.Delay
			f.calls.wait(s, m.Delay)
		}
	}
}

// unanswered is for a forwarded send that is not accepted after a timeout.
func (f *Forwarder) unanswered(s *send) {
	f.calls.wait(s, peer.Slow)
	if f.Env.Now.Sub(s.passed) >= leaderTimeout {
		s.forwards = 0
	}
	if leader := f.Leaders.Leader().Key; leader != s.leader && leader != f.Env.Self.Key && s.forwards < maxForwards {
		f.forwardAgain(s)
		return
	}
	if !s.deferred {
		f.limits.credit.narrow()
		f.Leaders.Check(s.leader)
	}
	early := f.Env.Now.Sub(s.passed) < f.firstTimeout()-f.Env.Timeout()
	if f.Paused() || !f.Leaders.Leads() && (early || !f.takesOver(s)) {
		// On the second, so that the node wakes once for all that wait.
		next := f.Env.Now.Add(f.Env.Timeout()).Truncate(load.Timeout(0))
		f.Env.Set(&s.timer, next.Sub(f.Env.Now), func() { f.unanswered(s) })
		return
	}
	s.led = !s.remote() && f.Leaders.Leads()
	s.takenOver, s.starved = true, f.Env.Loaded() && f.limits.credit.stuck(f.Env.Now, s) >= leaderTimeout
	f.admission.enqueue(s)
	f.admit() // so that the next to be taken over sees the room that is left
}

// takesOver reports whether to serve a send in the leader's place.
func (f *Forwarder) takesOver(s *send) bool {
	switch {
	case !f.Rounds.MayProbe() || !f.limits.window.open() || f.limits.blocked(s.delivery, false):
		return false
	case f.Env.Loaded(): // however full a leader is, it owes each member its turn
		return f.limits.window.inFlight == 0 && f.limits.credit.stuck(f.Env.Now, s) >= leaderTimeout
	}
	return true
}

// Accepted takes an outbox's certificate from the member that has gathered it.
func (f *Forwarder) Accepted(from quorum.PublicKey, m *peer.Accepted) {
	a := &m.Attestation
	d, ok := f.pending.bySlot[stream.SlotOf(mail.Outbox, a.Stream)]
	if !ok || a.Box != mail.Outbox || !f.IsPeer(from) {
		return
	}
	covers := func(s *send) bool { return s.state < accepted && s.last <= a.Position.Number }
	if !slices.ContainsFunc(d.sends, func(s *send) bool { return s.awaits(a) }) {
		if !f.offerable(d, d.shared) {
			d.shared = a // it is checked if it is ever used
		}
		f.coordinator.renew(a)
		return
	}
	if a.Key.Generation > f.Atlas.Own().Generation {
		f.Atlas.Await(func() { f.Accepted(from, m) })
		return
	}
	if err := f.Atlas.Attested(a); err != nil {
		f.Env.Reject("certificate", err)
		return
	}
	if slices.ContainsFunc(d.sends, covers) {
		f.Leaders.Served(from)
	}
	for _, s := range slices.Clone(d.sends) {
		if covers(s) && s.leader == from {
			f.monitor.timeAcceptance(s)
		}
		// This node need not have been asked to vote, and must hold the messages if it is ever to offer them.
		// What another member has forwarded has passed no limit yet, and is for that member to hold.
		if covers(s) && !s.remote() && errors.Is(f.calls.store(s), mail.ErrConflict) {
			f.calls.refuse(s, mail.ErrConflict)
		}
	}
	f.coordinator.accept(d, a)
}

// leaderLost gives to another leader what was left with one that has gone.
func (f *Forwarder) leaderLost(node quorum.PublicKey) {
	var orphans []*send
	for s := range maps.Values(f.calls.byID) {
		if s.leader == node {
			orphans = append(orphans, s)
		}
	}
	slices.SortFunc(orphans, func(a, b *send) int { return cmp.Compare(a.id, b.id) })
	for _, s := range orphans {
		switch s.leader = (quorum.PublicKey{}); {
		case s.state == forwarded:
			f.forwardAgain(s)
		case s.state == accepted && s.delivery.state == standby:
			f.coordinator.carry(s.delivery, 0)
		}
	}
}
