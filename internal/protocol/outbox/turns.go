package outbox

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/mail"
)

// In case the coordinator is gone or hostile, the members take turns at offering, two in each timeout.
//
// The sum for P4, with a third of both sections hostile and timeouts of a second. The turns begin after 5 s, and a
// lap of 30 seats takes 15. Over a third of the members are honest and hold what was accepted. Each offers it to those
// who face it, so between them they reach over a third of the destination, and one of those is honest. That one may
// leave the offer to its leader for 1.5 s. Its holder has sent a wide question for the members within 2.5 s of its
// turn (search.go). This leaves 6 s for the answer, the keys and the rounds. A hot destination changes none of this.
//
// So no budget may hold up accepted mail. A member's first offer of it needs no leave. After that each turn probes
// each destination with one outbox of each account, and a receipt from there makes all its mail as good as new.
// Every other offer comes out of the member's budget.

const (
	// In one turn a member offers at most maxOffered outboxes, and has at most maxCertified of those certified again.
	maxOffered, maxCertified = 256, 48
	// A loaded member makes no first offers, and has at most loadedProbes.
	loadedProbes = 8
	// Under load a receipt may be longestLate, and only after that is it taken for lost.
	longestLate = time.Minute
)

// turns is a member's part in carrying what others have left.
type turns struct {
	nextTurn  env.Timer
	step      time.Duration // from one member's turn to the next, when that timer was set
	takeovers load.Budget
	probed    map[kind]bool           // in this turn
	reached   map[address.Prefix]bool // by offers, since it last made any
	more      env.Timer
	mayWiden  bool      // no search has begun in this turn
	widening  env.Timer // of the turn's searches
	relayed   bool      // it has sent a large outbox by the relays in this turn
}

func newTurns(g *load.Gauge) turns {
	return turns{takeovers: g.Budget(load.Takeovers), probed: map[kind]bool{}, reached: map[address.Prefix]bool{}}
}

// kind is the outboxes that one account has brought for one destination.
type kind struct {
	payer       allowance.Account
	destination address.Prefix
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
	o.relayed, o.mayWiden, o.probed = false, true, map[kind]bool{}
	o.takeOver()
}

// goOn follows a receipt that this member has fetched in its coordinator's place. So a backlog goes as fast as it
// can be delivered, and costs only probes while its destination is dark.
func (o *Outbox) goOn(destination address.Prefix) {
	o.reached[destination] = true
	o.takeovers.Earn(o.Env.Now, 1+offerGain)
	if !o.more.Running() {
		o.Env.Set(&o.more, o.Env.Timeout()/10, o.takeOver)
	}
}

// takeOver offers the neglected outboxes for which there is leave.
func (o *Outbox) takeOver() {
	able := o.Atlas.Seated() && !o.Rounds.Stalled() // to run a round, without which it can carry only what has been accepted
	errands := o.neglected(able)
	if o.stranded() {
		o.askNeighbours(errands)
		return
	}
	for _, e := range errands {
		e.faced = e.faced && !o.reached[o.destination(e)]
	}
	clear(o.reached)
	rounds := maxCertified
	for _, e := range errands[:min(len(errands), maxOffered)] {
		k := kind{o.Book.Payer(e.slot), o.destination(e)}
		switch {
		case o.owes(e, k):
			e.faced = o.takeUp(e, able, &rounds) && e.kept
			o.probed[k] = true
		case o.takeovers.Allows(o.Env.Now) && o.takeUp(e, able, &rounds):
			o.takeovers.Take(o.Env.Now, 1)
		}
	}
}

// owes reports whether an offer in this turn needs no leave. The section's word does not count against accepted
// mail, since a third and one loaded member can give it.
func (o *Outbox) owes(e *errand, k kind) bool {
	switch {
	case !e.kept:
		return !o.probed[k] && !o.Env.Loaded()
	case o.Env.Lagging():
		return !o.probed[k] && len(o.probed) < loadedProbes
	}
	return !e.faced || !o.probed[k]
}

// neglected returns the outboxes that have been without a receipt for too long. It takes from each account in turn,
// and within it for each destination, or what one member has stuffed in, or what waits for a dead section, would bury
// the rest.
func (o *Outbox) neglected(able bool) []*errand {
	before := o.Env.Now.Add(-o.neglectedAfter())
	_, serving := o.Atlas.Serving()
	led := o.Leaders.AtWorkSince(o.Env.Now.Add(-patience))
	errands := o.inOrder(func(e *errand) bool {
		if e.offered || e.held == 0 || !e.since.Before(before) {
			return false
		}
		idle := e.state == watched && e.rounds == 0
		switch {
		case !o.Atlas.Own().Prefix.Contains(e.slot):
			return false
		case e.kept:
			return idle || !able || !serving // a round that it waits for may never end
		case led && o.onlyLate(e):
			return false // its client and its coordinator see to it
		}
		return idle && able
	})
	o.Env.Rand.Shuffle(len(errands), func(i, j int) { errands[i], errands[j] = errands[j], errands[i] })
	interleave(errands, o.destination)
	interleave(errands, func(e *errand) allowance.Account { return o.Book.Payer(e.slot) })
	interleave(errands, func(e *errand) bool { return e.kept }) // half of the turn is for what a client has been promised
	return errands
}

// takeUp offers an outbox in this member's turn, and reports whether it could. So many more may be certified again.
func (o *Outbox) takeUp(e *errand, able bool, rounds *int) bool {
	_, serving := o.Atlas.Serving()
	// With a handover near, the voters would not take all of it.
	free := able && o.Book.Throttle.Spares(o.Env.Now, o.Env.Self.Key, o.Book.Weight(e.slot))
	if stuck := !free || e.refused || !serving; e.kept && stuck && o.carryKept(e) {
		o.Env.Counters.Takeovers++
		e.offered, e.refused = true, false
		return true
	}
	if !free && (!able || !e.kept) {
		return false
	}
	if !free || o.bestCertificate(e) == nil {
		if leave := e.kept || o.Leaders.Leads() || o.Rounds.MayProbe(); *rounds == 0 || !leave {
			return false
		}
		*rounds--
	}
	o.weigh(e, o.Ledger.Get(mail.Outbox, e.stream))
	if o.retire(e) {
		return false
	}
	o.Env.Counters.Takeovers++
	e.offered = true
	if free {
		o.offer(e, nil)
	} else {
		reach := o.reach(o.Ledger.Get(mail.Outbox, e.stream))
		o.certifyAgain(e, reach, true, func(p *parcel) { o.dispatch(p, nil) })
	}
	return true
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

// onlyLate reports whether load explains why an errand has no receipt.
func (o *Outbox) onlyLate(e *errand) bool {
	return o.Env.Loaded() && o.Env.Now.Sub(e.since) < longestLate
}
