package agreement

import (
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

const (
	// firstTimeout gives a leader a few round trips to gather a value.
	firstTimeout = 2 * time.Second
	// timeoutGrowth is added each round once an honest leader has surely
	// failed, in case the network is slower than that.
	timeoutGrowth = 125 * time.Millisecond
	// maxTimeout keeps a long run of failed rounds from slowing the recovery.
	maxTimeout = 5 * time.Second
	// rejudgeAfter spaces out the calls of Valid, which may check many signatures.
	rejudgeAfter = 100 * time.Millisecond
)

// timeout is how long a member stays at a position once a quorum has reached
// it. The last step outlasts the one before, so that the next leader hears of
// a lock taken at the last moment.
func (c *Config) timeout(at Position) time.Duration {
	slow := max(0, time.Duration(at.Round)+1-time.Duration(c.Roster.Witnesses()))
	full := min(firstTimeout+slow*timeoutGrowth, maxTimeout)
	return [...]time.Duration{Waiting: full, Prevote: full / 8, Precommit: full / 4}[at.Step]
}

// round is what a member has gathered in its present round. A crash may lose it.
type round struct {
	proposal  *proposal
	voted     [Precommit + 1]quorum.Seats // only a member's first vote at each step counts
	refused   quorum.Seats                // those that prevoted for nothing
	tallies   map[ballot]*quorum.Tally
	bare      *Proof // a quorum whose value is not yet in hand
	deadlines [Precommit + 1]time.Time
}

type ballot struct {
	step Step
	hash quorum.Hash
}

type proposal struct {
	value     []byte
	hash      quorum.Hash
	polka     *Proof    // verified, if the value is proposed again
	rejudgeAt time.Time // set once Valid has said no
}

// advance applies the rules until none fits.
func (a *Agreement) advance(now time.Time) {
	for !a.decided() && (a.complete() || a.catchUp() || a.recover() || a.precommit() || a.prevote(now) || a.expire(now)) {
	}
}

// complete joins a quorum of votes to its value.
func (a *Agreement) complete() bool {
	bare := a.round.bare
	if bare == nil {
		return false
	}
	value := a.valueOf(bare.Hash)
	if value != nil {
		a.adopt(bare, value)
	}
	return value != nil
}

// catchUp joins the latest round that an honest member is known to have reached.
func (a *Agreement) catchUp() bool {
	if proof := a.own.Proof; proof != nil && proof.Round > a.own.Round {
		a.enter(proof.Round)
		return true
	}
	rounds := make([]uint32, 0, quorum.MaxSeats)
	for _, peer := range a.peers {
		if peer.latest != nil {
			rounds = append(rounds, peer.latest.Round)
		}
	}
	spare := len(rounds) - a.config.Roster.Witnesses()
	if spare < 0 {
		return false
	}
	a.activate()
	slices.Sort(rounds)
	if rounds[spare] <= a.own.Round {
		return false
	}
	a.enter(rounds[spare])
	return true
}

// precommit locks on a value that has a polka in this round.
func (a *Agreement) precommit() bool {
	polka := a.own.Proof
	if a.own.Step == Precommit || polka == nil || polka.Round != a.own.Round || a.Wary() {
		return false
	}
	a.own.lock = polka
	a.vote(Precommit, &polka.Hash)
	return true
}

// prevote answers the round's proposal.
func (a *Agreement) prevote(now time.Time) bool {
	if best := a.own.Proof; best != nil && a.mustPropose() {
		a.round.proposal = &proposal{value: a.own.value, hash: best.Hash}
	}
	p, lock := a.round.proposal, a.own.lock
	if p == nil || a.own.Step != Waiting || a.Wary() {
		return false
	}
	switch {
	case lock.proves(p.hash), a.own.Proof.proves(p.hash), p.polka != nil && p.polka.improves(lock):
		a.vote(Prevote, &p.hash)
	case lock != nil:
		a.vote(Prevote, nil)
	case a.judge(now, p):
		a.vote(Prevote, &p.hash)
	default:
		return false
	}
	return true
}

// judge asks Valid about a new value. It asks again only while the round's
// timeout runs or the leader insists, so a bad proposal cannot keep a member busy.
func (a *Agreement) judge(now time.Time, p *proposal) bool {
	if !p.rejudgeAt.IsZero() && (now.Before(p.rejudgeAt) || a.round.deadlines[Waiting].IsZero()) {
		return false
	}
	p.rejudgeAt = now.Add(rejudgeAfter)
	return a.config.Valid(now, p.value)
}

// expire starts the timeouts of the steps that a quorum has reached, and gives
// up on a step whose time is over.
func (a *Agreement) expire(now time.Time) bool {
	// Only over a third can lead a member to the last round. The next would be the first, from which it would catch up again, for ever.
	if !a.active || a.own.Round == math.MaxUint32 {
		return false
	}
	need, deadlines := a.config.Roster.Quorum(), &a.round.deadlines
	for step := range Precommit + 1 {
		if at := (Position{a.own.Round, step}); deadlines[step].IsZero() && a.reached(at).Len() >= need {
			wait := a.config.timeout(at)
			if a.own.Proof != nil && a.own.Prevote != nil && a.round.refused.Len() <= len(a.peers)-need {
				wait = max(wait, firstTimeout) // a polka has come too late before, and hostile refusals may again have outrun a slow member
			}
			if at == (Position{}) && a.repeated {
				wait /= 4 // the first leader has had its time, before anyone else was told
			}
			deadlines[step] = now.Add(wait + a.allowance)
		}
	}
	over := func(step Step) bool { return !deadlines[step].IsZero() && a.due(now, deadlines[step]) }
	switch {
	case over(Precommit), a.round.refused.Len() >= need: // in which case there can be no polka
		a.enter(a.own.Round + 1)
	case over(a.own.Step), a.own.Step == Waiting && !deadlines[Waiting].IsZero() && a.leaderless(), a.own.Step < Precommit && a.futile():
		a.vote(a.own.Step+1, nil)
	default:
		return false
	}
	return true
}

// futile reports whether it is no use to wait for a proposal or a polka in this round. The member must sit it out, or so many
// have refused that only a liar's second vote could make one. The last step keeps its time, so that the next leader hears of any lock.
func (a *Agreement) futile() bool {
	return a.wary.sitsOut(a.own.Round) || a.round.refused.Len() > len(a.peers)-a.config.Roster.Quorum()
}

// reached returns the members known to be at a position or beyond. Counting
// those beyond is what lets a member forget the rounds that it has left.
func (a *Agreement) reached(at Position) quorum.Seats {
	var seats quorum.Seats
	for seat, peer := range a.peers {
		if seat == a.seat && !a.own.Before(at) || peer.latest != nil && !peer.latest.Before(at) {
			seats = seats.With(seat)
		}
	}
	return seats
}

// leaderless reports whether the leader is said to be absent, and has indeed
// been silent in this round and the last.
func (a *Agreement) leaderless() bool {
	leader := a.config.Leader(a.own.Round)
	return a.absent.Has(leader) && !a.reached(Position{Round: max(a.own.Round, 1) - 1}).Has(leader)
}

func (a *Agreement) leads() bool { return a.config.Leader(a.own.Round) == a.seat }

func (a *Agreement) mustPropose() bool {
	return a.active && !a.decided() && a.leads() && a.own.Step == Waiting && a.round.proposal == nil
}

// vote takes a step, for the value with this hash or else for nothing.
func (a *Agreement) vote(step Step, hash *quorum.Hash) {
	a.own.Step = step
	if hash != nil {
		vote := a.config.Vote(a.own.Position, *hash)
		if step == Prevote {
			a.own.Prevote = vote
		} else {
			a.own.Precommit = vote
		}
	}
	a.changed()
	a.count(a.seat, &a.own.Status)
}

// enter starts a later round, with whatever came early for it.
func (a *Agreement) enter(number uint32) {
	if a.news && a.own.Step != Waiting {
		a.announce(false) // others may need these votes to leave the round as quickly
	}
	a.own.Status = Status{Position: Position{Round: number}, Proof: a.own.Proof}
	a.round = round{}
	a.changed()
	for seat, peer := range a.peers {
		if peer.latest != nil && peer.latest.Round == number {
			a.hear(seat, peer.latest)
		}
	}
}

// wakeAt returns when the next timer is due.
func (a *Agreement) wakeAt() time.Time {
	if a.audience() == 0 && a.decided() {
		return time.Time{}
	}
	delayed := func(at time.Time) time.Time {
		if at.IsZero() {
			return at
		}
		return at.Add(a.delay)
	}
	wake := delayed(a.repeatAt)
	if a.decided() {
		return wake
	}
	timers := []time.Time{delayed(a.round.deadlines[a.own.Step]), delayed(a.round.deadlines[Precommit])}
	if p := a.round.proposal; p != nil && a.own.Step == Waiting && !timers[0].IsZero() {
		timers = append(timers, p.rejudgeAt)
	}
	for _, at := range timers {
		if !at.IsZero() && at.Before(wake) {
			wake = at
		}
	}
	return wake
}
