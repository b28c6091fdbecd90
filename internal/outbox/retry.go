package outbox

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/allowance"
	"github.com/lanternet/lanternet/internal/delivery"
	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/lag"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/round"
	"github.com/lanternet/lanternet/internal/timer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// There is one kind of retry. A member offers a parcel straight to one member of its destination, which asks for
// what it lacks. The coordinator does so at each timeout, to one member after another, and so finds an honest one
// within eleven. In case the coordinator is gone or hostile, the members also take turns, two in each timeout.
//
// The sum for P4, with a third of both sections hostile and timeouts of a second. The turns begin after 5 s, and a lap of
// 30 seats takes 15. Over a third of the members are honest and hold what was certified. Each offers it to those who
// face it, so between them they reach over a third of the destination, and one of those is honest. That one may leave
// the offer to its leader for 1.5 s. This leaves 8 s for finding the destination, proving both keys and the rounds.

const (
	// In one turn a member offers at most maxOffered outboxes, and has at most maxCertified of those certified again.
	maxOffered, maxCertified = 256, 48
	// On full machines most of those are only late, and a turn begins with strainedOffered.
	strainedOffered = 8
	// There a coordinator waits as long again as it has already, up to strainedTimeouts.
	strainedTimeouts = 4
	// A destination's members are asked for again once an errand has been stuck for staleAfter timeouts, but only this often.
	staleAfter    = 4
	relocateEvery = 15 * time.Second
)

// expectReceipt has an errand that this node carries offered again, unless all that is certified has its receipt within a timeout.
func (o *Outbox) expectReceipt(e *errand) {
	if a := e.certificate; a != nil && a.Position.Number > o.Ledger.Get(mail.Outbox, e.stream).Released.Number {
		e.owed = a.Position.Number
	}
	o.Env.Set(&e.timer, o.Env.Timeout(), func() {
		o.weigh(e, o.Ledger.Get(mail.Outbox, e.stream))
		if o.retire(e) {
			return
		}
		o.become(e, overdue)
		o.expectReceipt(e)
		if o.Env.Strained() && o.Env.Now.Sub(e.retried) < min(e.retried.Sub(e.since), strainedTimeouts*o.Env.Timeout()) {
			return
		}
		if o.Env.Now.Sub(timer.Later(e.retried, e.since)) < o.Env.Backoff()/4 {
			return
		}
		e.retried = o.Env.Now
		o.Env.Counters.Retries++
		o.offer(e, nil)
	})
}

// offerable reports whether a certificate will do for an offer. A key that has been
// superseded soon stops counting, so its certificates are made again wherever they can be.
func (o *Outbox) offerable(e *errand, a *mail.Attestation) bool {
	if a == nil {
		return false
	}
	entry := o.Ledger.Get(mail.Outbox, e.stream)
	reach := o.reach(entry).Number
	if a.Position.Number < min(entry.Certified.Number, reach) {
		return false // while it did for the turns, what is accepted would get no certificate under the present key
	}
	if a.Provisional && entry.Guarantees(a.Position.Number) {
		return false // no second round could make its messages accepted
	}
	useful := a.Position.Number > entry.Released.Number || a.Position == entry.Head
	last := entry.Forked && a.Position.Number > entry.Certain().Number // there will be no other
	// A certificate for a rival branch would never get a receipt with these messages, and would keep the breaker open.
	return useful && o.Ledger.Holds(entry, a.Position) && (last || a.Key == o.Atlas.Own().Ref) && a.Position.Number <= reach
}

// bestCertificate returns the one with which to offer an errand, or nil.
func (o *Outbox) bestCertificate(e *errand) *mail.Attestation {
	switch {
	case o.offerable(e, e.certificate):
		return e.certificate
	case !o.offerable(e, e.shared) || o.Atlas.Attested(e.shared) != nil:
		e.shared = nil
	}
	if stored := o.Ledger.Get(mail.Outbox, e.stream).Certificate; e.shared == nil && o.offerable(e, stored) {
		return stored
	}
	return e.shared
}

// offer offers an errand to a node of its destination, or else to the one whose turn it is. It has the outbox certified again if it must.
func (o *Outbox) offer(e *errand, to *chain.Contact) {
	o.keepCertificate(e)
	o.renewLarge(e)
	if a := o.bestCertificate(e); a != nil {
		o.publish(e, a)
		o.offerWith(e, a, to)
		return
	}
	entry := o.Ledger.Get(mail.Outbox, e.stream)
	// What is accepted goes first and alone. The voters hold that, and may have no room for what has been added here since.
	o.certifyAgain(e, o.reach(entry), entry.Forked || e.kept, func(p *parcel, key chain.Ref) { o.dispatch(p, key, to) })
}

func (o *Outbox) offerWith(e *errand, a *mail.Attestation, to *chain.Contact) {
	p := o.newParcel(e, a.Position.Number)
	o.seal(p, a)
	o.dispatch(p, a.Key, to)
}

// offerPiece offers the first few messages to a node that has said that it cannot take more at once. The usual offers go on, since it may be lying.
func (o *Outbox) offerPiece(e *errand, to quorum.PublicKey) {
	entry := o.Ledger.Get(mail.Outbox, e.stream)
	o.certifyAgain(e, o.within(entry, delivery.PieceBytes), entry.Forked || e.kept, func(p *parcel, key chain.Ref) {
		p.piece = true
		o.dispatch(p, key, &chain.Contact{Key: to})
	})
}

// certifyAgain asks for a round for an outbox up to a target, or only for what is certain of that, unless one is under way.
func (o *Outbox) certifyAgain(e *errand, target mail.Position, onlyCertain bool, dispatch func(*parcel, chain.Ref)) {
	if certain := o.Ledger.Get(mail.Outbox, e.stream).Certain(); onlyCertain && certain.Number < target.Number {
		target = certain
	}
	if e.rounds == 0 && target.Number > 0 {
		o.certify(e, &round.Request{Stream: e.stream, After: target.Number, Position: target, Everyone: true, Takeover: e.state == watched}, dispatch)
	}
}

// dispatch sends a parcel as an offer.
func (o *Outbox) dispatch(p *parcel, key chain.Ref, to *chain.Contact) {
	e := p.errand
	p.offer = true
	surplus := -maxOffers
	for _, other := range e.parcels {
		if other.offer {
			surplus++
		}
	}
	if surplus > 0 {
		oldest := e.parcels[slices.IndexFunc(e.parcels, func(p *parcel) bool { return p.offer })]
		o.forgetParcels(e, func(p *parcel) bool { return p == oldest })
	}
	o.Atlas.Tell(o.destination(e), key)
	o.sendOffer(e, p, to)
}

// sendOffer sends an offer direct if the destination's members are known, and else by the relays while they are asked for.
func (o *Outbox) sendOffer(e *errand, p *parcel, to *chain.Contact) {
	recipient, now := e.stream.Recipient, o.Env.Now
	members, listed := o.Trust.Members(recipient)
	switch {
	case to != nil:
		p.to = []chain.Contact{*to}
		o.Relay.SendTo(recipient, o.label(p), p.to...)
		return
	case len(members) > 0:
		p.to = o.addressees(e, members)
		o.Relay.SendTo(recipient, o.label(p), p.to...)
	default:
		o.Relay.Send(recipient, o.label(p), nil, 0, func(*peer.Answer) {})
	}
	keep := relocateEvery
	if o.Env.Strained() {
		keep = delivery.StrainedListing
	}
	stale := now.Sub(e.since) > staleAfter*o.Env.Timeout() && now.Sub(listed) > keep
	if (len(members) == 0 || stale) && now.Sub(e.located) > relocateEvery {
		e.located = now
		o.Trust.Locate(recipient, func() {
			if o.alive(e) && e.held > 0 {
				o.offer(e, nil)
			}
		})
	}
}

// addressees returns the members of its destination to which an errand is offered now.
func (o *Outbox) addressees(e *errand, members []chain.Node) (to []chain.Contact) {
	// On loaded machines offers are kept few, and promise no time.
	if roster := o.Atlas.Own().Roster; e.offered && roster.Has(o.Env.Self.Key) && !o.loaded() {
		for _, member := range facing(members, roster.Seat(o.Env.Self.Key), len(roster)) {
			to = append(to, member.Contact)
		}
		// After a lap that may not be enough, since fewer may hold the outbox, or the list of members may be out of date.
		if o.Env.Now.Sub(e.since) < o.neglectedAfter()+o.step*time.Duration(len(roster)) && o.Atlas.Seated() {
			return to
		}
	}
	if next := o.untried(e, members); !slices.Contains(to, next) {
		to = append(to, next)
	}
	return to
}

// facing returns those of a section's members that face one seat of another, if both stood in rows of the same length.
// So any share of the seats faces at least that share of the members.
func facing(members []chain.Node, seat, seats int) []chain.Node {
	return members[seat*len(members)/seats : ((seat+1)*len(members)+seats-1)/seats]
}

// untried returns a member that has not had this node's offer of an errand yet, or else starts again. It goes
// by the clock, so that all of a node's offers to a section share a connection, and a round there.
func (o *Outbox) untried(e *errand, members []chain.Node) chain.Contact {
	turn := uint64(o.Env.Now.UnixNano()/int64(lag.Timeout(0)))*primeStride + uint64(o.Env.Self.Key[0])
	if e.tried.Len() >= len(members) {
		e.tried = 0
	}
	seat := int(turn % uint64(len(members)))
	for e.tried.Has(seat) {
		seat = (seat + 1) % len(members)
	}
	e.tried = e.tried.With(seat)
	return members[seat].Contact
}

// primeStride is larger than any section, so steps of it visit every seat, and not in their order.
const primeStride = 211

// publish gives the members a certificate for their turns, so that they need run no round for it.
func (o *Outbox) publish(e *errand, a *mail.Attestation) {
	if !o.offerable(e, e.shared) {
		e.shared = a
		o.Env.Mention(o.Atlas.Own().Members, &peer.Accepted{Attestation: *a})
	}
}

// destinationLost offers again at once what was presented to a node that has gone.
func (o *Outbox) destinationLost(node quorum.PublicKey) {
	var stranded []*errand
	for p := range maps.Values(o.parcels) {
		if !p.offer && p.certificate != nil && p.errand.state == carried && len(p.greetings) == 1 && p.greetings[0].from == node {
			stranded = append(stranded, p.errand)
		}
	}
	if len(stranded) == 0 {
		return
	}
	for _, e := range o.inOrder(func(e *errand) bool { return slices.Contains(stranded, e) }) {
		o.become(e, overdue)
		o.offer(e, nil)
	}
}

// turns is a member's part in carrying what others have left.
type turns struct {
	nextTurn env.Timer
	step     time.Duration // from one member's turn to the next, when that timer was set
	earned   int           // receipts for what it has offered in its turn, which it has yet to follow with other offers
	more     env.Timer
	relayed  bool // it has sent a large outbox by the relays in this turn
}

// planTurn sets the timer for this member's next turn, if anything may need it.
// It sets it anew if the timeout has shrunk, as it does soon after a restart or a pause.
func (o *Outbox) planTurn() {
	roster, step := o.Atlas.Own().Roster, o.Env.Timeout()/2
	if o.nextTurn.Running() && 3*step > 2*o.step || len(o.errands) == 0 || !roster.Has(o.Env.Self.Key) {
		return
	}
	o.step = step
	lap := step * time.Duration(len(roster))
	into := time.Duration(o.Env.Now.Add(-step*time.Duration(roster.Seat(o.Env.Self.Key))).UnixNano()) % lap
	o.Env.Set(&o.nextTurn, lap-into, o.takeTurn)
}

// neglectedAfter is how long an outbox is left to its coordinator. It allows for an unhurried release.
func (o *Outbox) neglectedAfter() time.Duration {
	return env.Unhurried + o.Deferring(2*o.Env.Timeout())
}

// takeTurn starts this member's turn, in which it offers no outbox twice.
func (o *Outbox) takeTurn() {
	for _, e := range o.errands {
		e.offered = false
	}
	o.relayed = false
	if o.loaded() {
		o.takeOver(strainedOffered)
	} else {
		o.takeOver(maxOffered)
	}
}

// goOn offers a further outbox for one that has had its receipt in this member's turn, unless the
// section is busy. So a backlog goes as fast as it can be delivered, and while its destination is dark this costs nothing.
func (o *Outbox) goOn() {
	if o.earned++; o.more.Running() {
		return
	}
	o.Env.Set(&o.more, o.Env.Timeout()/10, func() {
		most := min(o.earned, maxOffered)
		if o.earned = 0; !o.Env.Busy() {
			o.takeOver(most)
		}
	})
}

// takeOver offers up to so many outboxes that have been without a receipt for too long. It takes from each account in
// turn, and within it for each destination, or what one member has stuffed in, or what waits for a dead section, would bury the rest.
func (o *Outbox) takeOver(most int) {
	if o.Rounds.Stalled() && o.Env.Busy() {
		return
	}
	able := o.Atlas.Seated() && !o.Rounds.Stalled() // to run a round, without which it can carry only what has been accepted
	before := o.Env.Now.Add(-o.neglectedAfter() - o.Env.Backoff())
	_, serving := o.Atlas.Serving()
	errands := o.inOrder(func(e *errand) bool {
		idle := e.state == watched && e.rounds == 0 || e.kept && (!able || !serving) // a round that it waits for may never end
		return idle && !e.offered && e.held > 0 && e.since.Before(before) && o.Atlas.Own().Prefix.Contains(e.slot) && (able || e.kept)
	})
	o.Env.Rand.Shuffle(len(errands), func(i, j int) { errands[i], errands[j] = errands[j], errands[i] })
	interleave(errands, o.destination)
	interleave(errands, func(e *errand) allowance.Account { return o.Book.Payer(e.slot) })
	interleave(errands, func(e *errand) bool { return e.kept }) // half of the turn is for what a client has been promised
	if o.stranded() {
		o.askNeighbours(errands)
		return
	}
	certified := 0
	for _, e := range errands[:min(len(errands), most)] {
		// With a handover near, the voters would not take all of it.
		free := able && o.Book.Throttle.Spares(o.Env.Now, o.Env.Self.Key, o.Book.Weight(e.slot))
		if e.kept && (!free || e.refused || !serving) && o.carryKept(e) {
			o.Env.Counters.Takeovers++
			e.offered, e.refused = true, false
			continue
		}
		if !free && (!able || !e.kept) {
			continue
		}
		if !free || o.bestCertificate(e) == nil {
			if certified++; certified > maxCertified {
				continue
			}
		}
		if o.weigh(e, o.Ledger.Get(mail.Outbox, e.stream)); !o.retire(e) {
			o.Env.Counters.Takeovers++
			if e.offered = true; free {
				o.offer(e, nil)
			} else {
				o.certifyAgain(e, o.reach(o.Ledger.Get(mail.Outbox, e.stream)), true, func(p *parcel, key chain.Ref) { o.dispatch(p, key, nil) })
			}
		}
	}
}

// interleave puts the first errand of each kind first, then the second of each, and so on.
func interleave[K comparable](errands []*errand, kindOf func(*errand) K) {
	ranks, taken := map[*errand]int{}, map[K]int{}
	for _, e := range errands {
		kind := kindOf(e)
		ranks[e], taken[kind] = taken[kind], taken[kind]+1
	}
	slices.SortStableFunc(errands, func(a, b *errand) int { return ranks[a] - ranks[b] })
}
