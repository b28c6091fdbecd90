package delivery

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/allowance"
	"github.com/lanternet/lanternet/internal/atlas"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/internal/relay"
	"github.com/lanternet/lanternet/internal/round"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/internal/trust"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// retryBytes bounds a parcel that goes to many nodes at each hop. The rest follows
// its receipt. The bound doubles with each retry in a row that gets through, or a black
// hole on the usual path would let a full window pass only a message at a time.
const retryBytes = 32 << 10

// errand is an outbox that awaits a receipt.
type errand struct {
	slot   stream.Slot
	stream mail.Stream
	held   int       // messages that can still be delivered
	since  time.Time // when it last made progress
	sends  []*send
	host   quota.Host // of the client that last added to it

	mine     bool // a client gave it to this node
	carrying bool // this node is at work on it, rather than watching
	lane     *lane
	freed    bool // from a lane, by a receipt for an errand that was stuck there too
	letOut   int  // of lanes, since it last made progress
	queued   bool // for the throttle
	timer    env.Timer

	rounds   int // asked for and not done
	accepted *mail.Attestation
	reported *mail.Attestation // as stuck, by this member or to it
	sent     uint64            // the last number put in a parcel since the last retry
	attempt  int
	trip     relay.Trip // of the latest parcel
	excused  bool       // it gets no slowGrace: it has just had one, or needed a retry
	stride   int        // how often retryBytes has doubled
	rewound  time.Time  // when it last started again because the inbox had a gap
}

func (d *Desk) errand(slot stream.Slot, s mail.Stream) *errand {
	e, ok := d.errands[slot]
	if !ok {
		e = &errand{slot: slot, stream: s, since: d.Env.Now}
		d.errands[slot] = e
		d.intake.waiting++
	}
	return e
}

// track keeps an errand for each outbox that holds anything, however it came to.
func (d *Desk) track(slot stream.Slot, before, after *stream.Entry) {
	e := d.errand(slot, after.Stream)
	d.weigh(e, after)
	progress := after.Released != before.Released
	if progress {
		e.since, e.freed, e.letOut, e.reported = d.Env.Now, false, 0, nil
		d.intake.cleared++
	}
	// A sync or a proposal may bring the receipt, and then no release need follow.
	if receipt := after.Attestation; progress && receipt != nil && slices.ContainsFunc(e.sends, func(s *send) bool {
		return s.last <= receipt.Position.Number && d.usable(receipt, s.known)
	}) {
		d.deliver(e, receipt, nil)
	}
	if after.Head.Number < before.Head.Number { // a handover has rolled back mail that was never accepted
		d.refuseSends(e, mail.ErrUnavailable, func(s *send) bool { return s.last > after.Head.Number })
	}
	if progress && e.queued {
		e.attempt = 0
	}
	if !d.retire(e) && !e.carrying && e.lane == nil && !e.queued && (progress || !e.timer.Running()) {
		d.watch(e)
	}
}

// weigh counts an outbox against the entrance's limits. Nobody signs for a forked
// one again, so it counts only while a certificate from before can still be carried.
func (d *Desk) weigh(e *errand, entry *stream.Entry) {
	held, size := entry.Held(), entry.Bytes
	if a := e.accepted; entry.Forked && (a == nil || a.Position.Number <= entry.Released.Number || !d.Atlas.Counts(a.Key)) {
		held, size, e.accepted = 0, 0, nil
	}
	e.held = held
	d.Book.Weigh(e.slot, allowance.Load{Messages: held, Bytes: size})
}

// retire ends an errand that has nothing left to do, and reports whether it has.
func (d *Desk) retire(e *errand) bool {
	if e.held > 0 || len(e.sends) > 0 {
		return false
	}
	d.Env.Stop(&e.timer)
	d.setCarrying(e, false)
	d.hosts.attribute(e, quota.Host{})
	if d.errands[e.slot] == e {
		delete(d.errands, e.slot)
	}
	return true
}

func (d *Desk) alive(e *errand) bool { return d.errands[e.slot] == e }

// adopt makes this node the coordinator, for messages of which those up to after have been proposed before.
func (d *Desk) adopt(e *errand, entry *stream.Entry, after uint64) {
	// A resend needs no round if the coordinator's certificate is here, nor another attempt if its lane is closed.
	borrowed := !e.mine && !e.carrying && after >= entry.Head.Number && d.borrow(e, entry.Head)
	if borrowed && d.waitInLane(e) {
		return
	}
	if !e.mine {
		d.setCarrying(e, false)
		d.Env.Stop(&e.timer)
		e.mine, e.attempt, e.sent, e.lane = true, 0, 0, nil
	}
	d.setCarrying(e, e.carrying || e.lane == nil) // a parked errand stays parked, and a scout goes on
	if a := e.accepted; a != nil && a.Position == entry.Head && a.Key == d.Atlas.Own().Ref && (e.timer.Running() || e.lane != nil) {
		d.accept(e, a) // a resend of what is already under way
		return
	}
	if borrowed {
		d.carry(e)
		return
	}
	d.certify(e, entry.Head, after, e.attempt == 0)
}

// certify has the outbox attest a position, and then, if asked, sends it off.
func (d *Desk) certify(e *errand, position mail.Position, after uint64, dispatch bool) {
	e.rounds++
	d.Rounds.Ask(&round.Request{Stream: e.stream, After: after, Position: position, Everyone: e.attempt > 0 || !e.mine, Takeover: !e.mine, Done: func(a *mail.Attestation, err error) {
		e.rounds--
		switch {
		case !d.alive(e):
		case err == nil:
			d.accept(e, a)
			if dispatch && e.carrying {
				d.dispatch(e, a)
			} else if e.lane != nil {
				d.report(e)
			}
		case errors.Is(err, mail.ErrConflict):
			d.refuseSends(e, err, func(s *send) bool { return !s.accepted || e.held == 0 })
		}
		if d.alive(e) && e.carrying && e.rounds == 0 && !e.timer.Running() {
			d.Env.Set(&e.timer, d.patience(e), func() { d.timeout(e) })
		}
	}})
}

func (d *Desk) accept(e *errand, a *mail.Attestation) {
	if e.accepted == nil || a.Position.Number >= e.accepted.Position.Number {
		e.accepted = a
	}
	for _, s := range e.sends {
		if !s.accepted && s.last <= a.Position.Number {
			s.accepted = true
			d.Env.Counters.Accepted += uint64(s.count)
			d.Env.Reply(s.id, call.Accepted{Attestation: *a}, false)
		}
	}
}

// carry starts an attempt from the first message without a receipt.
func (d *Desk) carry(e *errand) {
	d.Env.Stop(&e.timer)
	d.setCarrying(e, true)
	e.sent = 0
	entry := d.Ledger.Get(mail.Outbox, e.stream)
	d.weigh(e, entry)
	target := entry.Head
	if e.attempt > 0 && entry.Held() > 1 {
		run := d.Ledger.First(entry, 0, entry.Head.Number, retryBytes<<e.stride)
		target, _ = d.Ledger.Position(entry, entry.Released.Number+uint64(len(run)))
	}
	d.borrow(e, target)
	// A key that has been superseded soon stops counting, so its certificates are made again.
	if a := e.accepted; a != nil && (a.Position == target || entry.Forked) && (a.Key == d.Atlas.Own().Ref || entry.Forked) {
		d.dispatch(e, a)
		return
	}
	d.certify(e, target, target.Number, true)
}

func (d *Desk) dispatch(e *errand, a *mail.Attestation) {
	if a.Position.Number <= e.sent {
		return // a later round finished first
	}
	entry := d.Ledger.Get(mail.Outbox, e.stream)
	destination := d.Atlas.Head(e.stream.Recipient)
	parcel := &peer.Parcel{
		Messages:    d.Ledger.First(entry, e.sent, a.Position.Number, 3*mail.WindowBytes),
		Attestation: *a, Knows: destination.Ref, WantsTrail: d.lacksTrail(e, destination.Ref),
	}
	var subject *chain.Ref
	if theirs, known := d.Atlas.Tell(destination.Prefix, a.Key); known && e.attempt == 0 {
		if parcel.Links = d.Atlas.LinksSince(destination.Prefix, theirs, a.Key); len(parcel.Links) > 0 {
			subject = &a.Key
		}
	}
	whole, attempt, sentAt := e.sent <= entry.Released.Number, e.attempt, d.Env.Now
	e.sent = a.Position.Number
	if !e.timer.Running() {
		d.Env.Set(&e.timer, d.patience(e), func() { d.timeout(e) })
	}
	e.trip = d.Relay.Send(e.stream.Recipient, parcel, subject, d.effort(e), d.chaseAfter(e), func(answer *peer.Answer) {
		outcome, ok := peer.DecodeAs[*peer.Outcome](answer.Body)
		switch {
		case !ok || !d.alive(e):
		case outcome.Receipt != nil:
			if attempt == 0 {
				d.pace.observe(min(d.Env.Now.Sub(sentAt), maxPatience))
			}
			d.receipt(e, outcome, answer)
		case e.attempt > 0 || !e.carrying:
		case whole:
			// It is that node that is behind, so try others. Under congestion a retry goes
			// no wider, and would come back at once if that node is this one.
			if !d.congested() {
				d.timeout(e)
			}
		case e.sent >= a.Position.Number && e.rewound.Before(sentAt):
			e.rewound = d.Env.Now
			d.carry(e)
		}
	})
}

// lacksTrail reports whether a waiting client needs a proof of a key that this node could not give.
func (d *Desk) lacksTrail(e *errand, key chain.Ref) bool {
	if !slices.ContainsFunc(e.sends, func(s *send) bool { return lacks(s.known, key) }) {
		return false
	}
	_, whole := d.Atlas.Trail(key)
	return !whole
}

// receipt checks the answer to a parcel.
func (d *Desk) receipt(e *errand, outcome *peer.Outcome, answer *peer.Answer) {
	release := &peer.Release{Update: stream.Update{Stream: e.stream}}
	release.Attestation = outcome.Receipt
	news := len(outcome.Links) > 0 && d.Atlas.Learn(&chain.Proof{Links: outcome.Links, Trail: answer.Trail})
	if !news && d.lacksTrail(e, outcome.Receipt.Key) {
		d.Atlas.KeepTrail(outcome.Receipt.Key, answer.Trail)
	}
	d.Trust.Admit(outcome.Receipt.Key, trust.Nobody, func() {
		slow := d.Env.Now.Sub(e.since) > env.Unhurried/2+d.forbearance() && !d.congested() && !e.freed // they wait longer under congestion, and after a lane
		if !d.alive(e) || !d.release(release, answer.Path) {
			return
		}
		d.widen()
		release.Hint = d.Atlas.Hint(outcome.Receipt)
		// The others are told at once if they would soon take over, or fetch from afar the links that are now here.
		// A hub's next round is soon enough for that, and it is the only one to propose anything.
		if slow || (news && d.Env.Linger == 0) || outcome.Receipt.Full {
			d.Env.SendAll(d.Atlas.Own().Members, release)
		} else {
			d.Env.Mention(d.Atlas.Own().Members, release)
		}
	})
	if answer.Author != nil && *answer.Subject == outcome.Receipt.Key {
		d.Trust.Insist(outcome.Receipt.Key)
	}
}

// Release takes a receipt or an acknowledgement from another member.
func (d *Desk) Release(from quorum.PublicKey, m *peer.Release) {
	if own := d.Atlas.Own(); !own.Prefix.Contains(m.Stream.Owner(m.Box)) || !d.Atlas.Settled() {
		return
	}
	m.Messages, m.Rivals = nil, nil
	if m.Box == mail.Inbox {
		d.acknowledged(from, m)
		return
	}
	if m.FromFarEnd() {
		d.Trust.Admit(m.Attestation.Key, from, func() { d.release(m, nil) })
	}
}

// release acts on a receipt, and reports whether it was good and was news.
func (d *Desk) release(m *peer.Release, path []peer.Hop) bool {
	if !m.FromFarEnd() {
		return false
	}
	receipt, e := m.Attestation, d.errands[m.Slot()]
	entry := d.Ledger.Get(mail.Outbox, m.Stream)
	_, full := d.full[m.Stream.Recipient]
	news := receipt.Position.Number > entry.Released.Number
	awaited := e != nil && slices.ContainsFunc(e.sends, func(s *send) bool { return s.last <= receipt.Position.Number })
	changed := full != receipt.Full && receipt.Position.Number == entry.Released.Number
	if !news && !awaited && !changed {
		return false
	}
	d.Atlas.TakeHint(receipt, m.Hint)
	if err := d.Atlas.Storable(receipt); err != nil {
		d.Env.Reject("receipt", err)
		return false
	}
	d.Atlas.Tell(receipt.Key.Prefix, d.Atlas.Own().Ref)
	d.noteFullness(receipt)
	shown := d.lighten(m.Slot(), receipt.Key.Prefix)
	if e != nil && e.lane != nil && e.carrying && !e.mine && path != nil {
		shown = neglected
	}
	if e != nil {
		d.deliver(e, receipt, path)
	}
	_, _ = d.Ledger.Apply(&m.Update, receipt.Position) // with no messages there is nothing to refuse
	if e != nil && !d.retire(e) {
		d.progress(e, receipt.Position.Number, path != nil)
	}
	d.reopen(shown, d.Atlas.Head(m.Stream.Recipient).Prefix, receipt.Key.Prefix)
	return news || changed
}

// progress goes on with an errand after a receipt for part of it.
func (d *Desk) progress(e *errand, receipted uint64, ours bool) {
	if !e.carrying {
		return
	}
	d.Env.Stop(&e.timer)
	retried := e.attempt > 0
	if !retried {
		e.stride = 0
	} else if retryBytes<<e.stride < mail.WindowBytes {
		e.stride++
	}
	e.attempt, e.lane, e.excused = 0, nil, retried
	switch {
	case !e.mine && !ours:
		d.watch(e) // somebody else is at it
	case retried || (e.sent <= receipted && e.rounds == 0):
		d.carry(e)
	case e.sent > receipted:
		d.Env.Set(&e.timer, d.patience(e), func() { d.timeout(e) })
	}
}

// deliver answers the calls that a receipt covers.
func (d *Desk) deliver(e *errand, receipt *mail.Attestation, path []peer.Hop) {
	var hops []call.Hop
	for _, hop := range slices.Backward(path) {
		hops = append(hops, call.Hop(hop))
	}
	proved := false
	d.answer(e, func(s *send) bool {
		if s.last > receipt.Position.Number {
			return false
		}
		delivered := call.Delivered{Attestation: *receipt, Path: hops}
		if !proved && lacks(s.known, receipt.Key) {
			proved, delivered.Proof = true, d.proof(receipt, s.known)
		}
		d.Env.Counters.Delivered += uint64(s.count)
		d.Env.Reply(s.id, delivered, true)
		return true
	})
}

func lacks(known chain.Known, key chain.Ref) bool {
	return len(known.Heads) > 0 && atlas.Lacks(known, key)
}

// proof returns what a client lacks to check a receipt. A long chain is left
// for it to fetch once, rather than sent with every receipt.
func (d *Desk) proof(receipt *mail.Attestation, known chain.Known) chain.Proof {
	head := d.Atlas.Head(receipt.Stream.Recipient).Ref
	if lacks(known, receipt.Key) && d.Atlas.Near(head, known, atlas.MaxPushed) {
		if proof, whole := d.Atlas.Proof(head, known); whole && len(proof.Links) <= atlas.MaxPushed {
			return proof
		}
	}
	return chain.Proof{}
}

// answer forgets the calls for which done reports true.
func (d *Desk) answer(e *errand, done func(*send) bool) {
	e.sends = slices.DeleteFunc(e.sends, func(s *send) bool {
		if !done(s) {
			return false
		}
		delete(d.sends, s.id)
		return true
	})
}

func (d *Desk) refuseSends(e *errand, reason error, which func(*send) bool) {
	d.answer(e, func(s *send) bool {
		if which(s) {
			d.Env.Refuse(s.id, reason)
		}
		return which(s)
	})
	d.retire(e)
}

// reviewErrands follows a change of section or of standing.
func (d *Desk) reviewErrands() {
	for _, slot := range slices.SortedFunc(maps.Keys(d.errands), func(a, b stream.Slot) int { return bytes.Compare(a[:], b[:]) }) {
		e := d.errands[slot]
		if err := d.serves(slot); err != nil {
			d.Env.Stop(&e.timer)
			d.setCarrying(e, false)
			e.mine, e.lane = false, nil
			d.refuseSends(e, err, func(*send) bool { return true })
		} else if !e.carrying && e.lane == nil && !e.queued && !e.timer.Running() {
			d.watch(e)
		}
	}
}
