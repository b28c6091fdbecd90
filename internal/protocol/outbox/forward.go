package outbox

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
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
	patience = 16 * time.Second
	// maxForwarded bounds the sends of one stream that a member may have waiting at its leader.
	maxForwarded = 256
	// maxForwards leaders are given one send within the patience. Two that took turns to lead would otherwise pass it to and fro for ever.
	maxForwards = 2
)

// route passes a send to the leader, or holds it until there is credit for that, unless it is for this node to take.
func (o *Outbox) route(s *send) {
	if s.remote() || o.Leaders.Leads() {
		o.forward(s)
		return
	}
	// Even one that need not wait goes through the queue, which then knows who has had turns.
	destination, why := o.destination(s.errand), peer.Blocked
	if o.credit.held.push(s, destination); o.credit.allows(destination) {
		o.credit.freed, why = true, peer.Full
	}
	if o.forwardHeld(); s.state == held {
		o.wait(s, why)
	}
}

// forwardHeld passes on what there is credit for, in turns by IP address.
func (o *Outbox) forwardHeld() {
	o.credit.strain(o.Env.Loaded())
	for o.credit.freed && o.credit.left() {
		e := o.credit.held.pop(o.credit.allows)
		if e == nil {
			break
		}
		for _, s := range slices.Clone(e.sends) {
			if s.state == held {
				o.forward(s)
			}
		}
	}
	o.credit.freed = false
}

// forward gives a send to the leader, which may be this node.
func (o *Outbox) forward(s *send) {
	leader := o.Leaders.Leader()
	if s.remote() && !s.trial || leader.Key == o.Env.Self.Key || s.forwards == maxForwards || s.recount != nil {
		s.leader, s.led = quorum.PublicKey{}, !s.remote() && s.recount == nil && leader.Key == o.Env.Self.Key
		o.enqueue(s)
		return
	}
	s.led = false
	o.move(s, forwarded)
	s.leader, s.passed, s.deferred, s.forwards = leader.Key, o.Env.Now, false, s.forwards+1
	s.plain = delivery.SizeOf(s.messages) <= delivery.WeightBytes && s.messages[0].After.Number <= o.Ledger.Get(mail.Outbox, s.errand.stream).Released.Number
	destination := o.Atlas.Head(s.errand.stream.Recipient).Ref
	o.Env.Counters.Forwarded++
	m := &peer.Forward{Messages: s.messages, Host: s.address, Knows: destination}
	if s.plain {
		m.Purpose = peer.Timed
	}
	o.Env.Send(leader, m)
	if timeout := o.Env.Timeout(); s.plain && !s.remote() && o.Leaders.AtFault(leader.Key) {
		o.Env.Set(&s.timer, timeout*2/5, func() {
			o.shareTrial(s)
			o.Env.Set(&s.timer, timeout-timeout*2/5, func() { o.unanswered(s) })
		})
	} else {
		o.Env.Set(&s.timer, timeout, func() { o.unanswered(s) })
	}
	if o.slow() {
		o.wait(s, peer.Slow)
	}
}

// shareTrial gives the other members a send that a leader under suspicion is slow to take. Clients may call only
// a few of them, and the rest take nobody's word. So, as in PBFT, each passes it to the leader, and sees for itself.
func (o *Outbox) shareTrial(s *send) {
	if o.Env.Loaded() || s.delay == peer.Blocked || !o.Untroubled(s.passed) || !o.Leaders.Tries(o.Env.Self.Key) {
		return
	}
	fellows := slices.DeleteFunc(slices.Clone(o.Atlas.Own().Members), func(node chain.Node) bool { return node.Key == s.leader })
	o.Env.SendAll(fellows, &peer.Forward{Messages: s.messages, Host: s.address, Knows: o.Atlas.Head(s.errand.stream.Recipient).Ref, Purpose: peer.Trial})
}

// forwardAgain takes a send from a former leader to the present one. On full machines it waits for
// credit anew. A leader that was given every member's backlog at once would be late in its turn, and be left too.
func (o *Outbox) forwardAgain(s *send) {
	if !o.Env.Loaded() || o.Leaders.Leads() || s.forwards == maxForwards {
		o.forward(s)
		return
	}
	o.credit.restart()
	o.holdAgain(s)
}

// holdAgain has a forwarded send wait for credit once more.
func (o *Outbox) holdAgain(s *send) {
	o.Env.Stop(&s.timer)
	o.move(s, held)
	o.credit.held.push(s, o.destination(s.errand))
	o.wait(s, peer.Slow)
}

// abdicate has the calls that this node has queued as the leader wait for credit again, if it no longer leads and its machine is loaded. A member leads
// for a moment whenever those ahead of it are late. If each then served its whole backlog, the section would soon have as many coordinators as members.
func (o *Outbox) abdicate() {
	for _, p := range slices.Clone(o.line.places) {
		for _, s := range p.errand.sends {
			if s.state == queued && s.led {
				s.led, s.overruled, s.starved, s.forwards = false, false, false, 0
				o.move(s, held)
				o.credit.restart()
				o.credit.held.push(s, p.destination)
				o.credit.freed = true
			}
		}
	}
	o.line.prune(func(e *errand) bool {
		return !slices.ContainsFunc(e.sends, func(s *send) bool { return s.state == queued })
	})
}

// slow reports whether a client would take this node for silent before its messages could be accepted.
func (o *Outbox) slow() bool {
	_, serving := o.Atlas.Serving()
	delay := load.Stretch(o.Env.Lag()) + o.Env.Gauge.Disk(o.Env.Now)
	return !serving || o.Rounds.Stalled() || delay > load.Timeout(0)/4
}

// Forward takes a call that a member has passed on. It has checked the signatures, and this node will when their turn comes.
func (o *Outbox) Forward(from quorum.PublicKey, m *peer.Forward) {
	if len(m.Messages) == 0 {
		return
	}
	last := &m.Messages[len(m.Messages)-1]
	e, waiting := o.errands[stream.SlotOf(mail.Outbox, last.Stream)], 0
	for i := 0; e != nil && i < len(e.sends); i++ {
		if e.sends[i].via == from {
			waiting++
		}
	}
	trial := m.Purpose == peer.Trial
	if trial && (!o.Fellow(from) || o.Env.Loaded() || delivery.SizeOf(m.Messages) > delivery.WeightBytes || o.consecutive(m.Messages) != nil || !o.Leaders.Tries(from)) {
		return
	}
	if !o.Fellow(from) || waiting >= maxForwarded || o.consecutive(m.Messages) != nil {
		o.Env.Send(chain.Contact{Key: from}, &peer.Deferred{Stream: last.Stream, Number: last.Number(), Delay: peer.Returned})
		return
	}
	if o.returnOutranked(from, m.Messages) {
		return
	}
	o.receive(&send{
		trial: trial, timed: m.Purpose == peer.Timed, via: from, address: m.Host, messages: m.Messages, count: len(m.Messages),
		known: chain.Known{Scope: m.Knows.Prefix, Heads: []chain.Ref{m.Knows}},
	})
}

// Deferred takes the leader's word for why a send is not accepted yet.
func (o *Outbox) Deferred(from quorum.PublicKey, m *peer.Deferred) {
	e, ok := o.errands[stream.SlotOf(mail.Outbox, m.Stream)]
	if !ok {
		return
	}
	for _, s := range slices.Clone(e.sends) {
		switch {
		case s.state != forwarded || s.leader != from || s.last != m.Number:
		case o.outranks(m.Top, s):
			o.refuse(s, mail.ErrOutranked)
		case m.Delay == peer.Crowded && o.Env.Loaded() && len(o.credit.open) > leastCredit:
			o.credit.narrow()
			s.forwards--
			o.holdAgain(s)
		case m.Delay > peer.Crowded, m.Delay == peer.Crowded && o.overrules(s):
			s.leader = quorum.PublicKey{}
			o.enqueue(s)
		default:
			if m.Delay != peer.Slow && o.Env.Loaded() {
				o.credit.narrow()
			}
			if m.Delay == peer.Blocked {
				o.credit.block(o.Env.Now, s, o.destination(e))
			}
			s.deferred, s.delay = true, m.Delay
			o.wait(s, m.Delay)
		}
	}
}

// unanswered is for a forwarded send that is not accepted after a timeout.
func (o *Outbox) unanswered(s *send) {
	o.wait(s, peer.Slow)
	if o.Env.Now.Sub(s.passed) >= patience {
		s.forwards = 0
	}
	if leader := o.Leaders.Leader().Key; leader != s.leader && leader != o.Env.Self.Key && s.forwards < maxForwards {
		o.forwardAgain(s)
		return
	}
	if !s.deferred {
		o.credit.narrow()
		o.Leaders.Check(s.leader)
	}
	early := o.Env.Now.Sub(s.passed) < o.firstTimeout()-o.Env.Timeout()
	if o.Paused() || !o.Leaders.Leads() && (early || !o.overrules(s)) {
		// On the second, so that the node wakes once for all that wait.
		next := o.Env.Now.Add(o.Env.Timeout()).Truncate(load.Timeout(0))
		o.Env.Set(&s.timer, next.Sub(o.Env.Now), func() { o.unanswered(s) })
		return
	}
	s.led = !s.remote() && o.Leaders.Leads()
	s.overruled, s.starved = true, o.Env.Loaded() && o.credit.stuck(o.Env.Now, s) >= patience
	o.enqueue(s)
	o.admit() // so that the next to be overruled sees the room that is left
}

// overrules reports whether to serve a send in the leader's place.
func (o *Outbox) overrules(s *send) bool {
	switch {
	case !o.Rounds.MayProbe() || !o.window.open() || o.blocked(s.errand, false):
		return false
	case o.Env.Loaded(): // however full a leader is, it owes each member its turn
		return o.window.inFlight == 0 && o.credit.stuck(o.Env.Now, s) >= patience
	}
	return true
}

// Accepted takes an outbox's certificate from the member that has gathered it.
func (o *Outbox) Accepted(from quorum.PublicKey, m *peer.Accepted) {
	a := &m.Attestation
	e, ok := o.errands[stream.SlotOf(mail.Outbox, a.Stream)]
	if !ok || a.Box != mail.Outbox || !o.Fellow(from) {
		return
	}
	covers := func(s *send) bool { return s.state < accepted && s.last <= a.Position.Number }
	if !slices.ContainsFunc(e.sends, func(s *send) bool { return s.awaits(a) }) {
		if !o.offerable(e, e.shared) {
			e.shared = a // it is checked if it is ever used
		}
		o.renew(a)
		return
	}
	if a.Key.Generation > o.Atlas.Own().Generation {
		o.Atlas.Await(func() { o.Accepted(from, m) })
		return
	}
	if err := o.Atlas.Attested(a); err != nil {
		o.Env.Reject("certificate", err)
		return
	}
	if slices.ContainsFunc(e.sends, covers) {
		o.Leaders.Served(from)
	}
	for _, s := range slices.Clone(e.sends) {
		if covers(s) && s.leader == from {
			o.timeAcceptance(s)
		}
		// This node need not have been asked to vote, and must hold the messages if it is ever to offer them.
		// What another member has forwarded has passed no limit yet, and is for that member to hold.
		if covers(s) && !s.remote() && errors.Is(o.store(s), mail.ErrConflict) {
			o.refuse(s, mail.ErrConflict)
		}
	}
	o.accept(e, a)
}

// awaitReceipt gives a member one early turn for its own client, in case the leader does not carry what it has had accepted.
func (o *Outbox) awaitReceipt(s *send) {
	o.Env.Set(&s.timer, o.Deferring(2*o.firstTimeout()), func() { o.earlyTurn(s) })
}

// earlyTurn takes it, once there is leave.
func (o *Outbox) earlyTurn(s *send) {
	switch {
	case s.errand.state != watched:
	case o.offers().Take(o.Env.Now, 1):
		o.Env.Counters.Takeovers++
		o.offer(s.errand, nil)
	default:
		o.OnTheSecond(&s.timer, func() { o.earlyTurn(s) })
	}
}

// blame passes over a leader whose send this node has had to serve, if that was ignored or had no turn.
// That the leader was late is only a fault, since a client can bring it about for a moment.
func (o *Outbox) blame(s *send) {
	served := o.Leaders.ServedSince(s.leader, s.passed)
	ignored := !s.deferred && !served && o.Env.Peak() <= load.Calm && !o.Book.Throttle.Imposed()
	if s.overruled && s.leader != (quorum.PublicKey{}) {
		if ignored || s.starved {
			o.Leaders.Failed(s.leader)
			o.Rounds.LeaderFailed()
		} else if s.delay != peer.Blocked && s.plain && !o.Env.Loaded() && o.Untroubled(s.passed) {
			o.Leaders.Faulted(s.leader, s.passed)
		}
	}
}

// timeAcceptance judges the leader by a send that it has had accepted, if nothing else can have held that up.
func (o *Outbox) timeAcceptance(s *send) {
	if s.plain && s.state == forwarded && !s.deferred && !o.Env.Loaded() && o.Untroubled(s.passed) {
		o.Leaders.Accepted(s.leader, s.passed)
	}
}

// endTrial judges the leader by a trial that has its receipt, since the member that shared it serves it before this one would.
func (o *Outbox) endTrial(s *send) {
	left := s.trial && s.plain && s.state < accepted && s.leader != quorum.PublicKey{} && s.delay != peer.Blocked
	if left && !o.Env.Loaded() && o.Untroubled(s.passed) && o.Leaders.Late(s.leader, s.passed) {
		o.Leaders.Faulted(s.leader, s.passed)
	}
}

// noteCarrier judges a leader by some mail for another section that has had its receipt, through that leader or without it.
func (o *Outbox) noteCarrier(leader quorum.PublicKey, e *errand, given time.Time, byLeader bool) {
	destination := o.destination(e)
	if leader == (quorum.PublicKey{}) || destination == o.Atlas.Own().Prefix {
		return
	}
	// What has taken longer than any wait for a leader has met an outage.
	if byLeader || o.Env.Now.Sub(given) < patience && !o.Env.Loaded() && o.Untroubled(given) {
		o.Leaders.Carried(leader, given, destination, byLeader)
	}
}

// leaderLost gives to another leader what was left with one that has gone.
func (o *Outbox) leaderLost(node quorum.PublicKey) {
	var orphans []*send
	for s := range maps.Values(o.sends) {
		if s.leader == node {
			orphans = append(orphans, s)
		}
	}
	slices.SortFunc(orphans, func(a, b *send) int { return cmp.Compare(a.id, b.id) })
	for _, s := range orphans {
		switch s.leader = (quorum.PublicKey{}); {
		case s.state == forwarded:
			o.forwardAgain(s)
		case s.state == accepted && s.errand.state == watched:
			o.carry(s.errand, 0)
		}
	}
}
