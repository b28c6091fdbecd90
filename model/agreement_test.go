package model

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/quorum"
)

// Every roster in these models is three honest members and a liar.
const honest, liars = 3, 1

// roster returns one of that size, so that thresholds come from the real code.
func roster() quorum.Roster { return make(quorum.Roster, honest+liars) }

// values is a set of the two rival values, x and y.
type values uint8

const (
	x values = 1 << iota
	y
)

func (v values) String() string { return [...]string{"-", "x", "y", "xy"}[v] }

// The steps of a round.
const (
	waiting = iota
	prevoted
	precommitted
)

// votes is a set of signed votes: a set of values for each round and step.
type votes uint16

func vote(round, step uint8, v values) votes { return votes(v) << (4*round + 2*(step-prevoted)) }

// voter is an honest member's record.
type voter struct {
	round, step uint8
	lockRound   uint8
	lock        values
	cast        votes
}

func (v voter) String() string {
	text := fmt.Sprintf("at %d.%d lock %v%d votes", v.round, v.step, v.lock, v.lockRound)
	for cast := v.cast; cast != 0; cast >>= 4 {
		text += fmt.Sprintf(" %v/%v", values(cast&3), values(cast>>2&3))
	}
	return "(" + text + ")"
}

// ballots is the state of an agreement. The liar needs none: it has signed
// every vote there is, and shows each member what it likes.
type ballots struct {
	// Saved is what is on disk. Its votes are public, and any member may hear any of them at any time, or never.
	Saved [honest]voter
	// Nobody sees a member's steps until it syncs, so it loses no generality
	// to have only one member ahead of its disk at a time: the first.
	Memory voter
	Ahead  bool
}

// voting models internal/protocol/agreement. Any proposal may come at any time, as if
// every leader were hostile, and so may any timeout or jump to a later round.
type voting struct {
	rounds uint8
	// batched lets a member take several steps before it syncs. Without it each
	// step is synced at once, which leaves room for more rounds.
	batched bool
	flaw
}

const (
	smallQuorum    flaw = "a quorum one too small"
	forgetsLock    flaw = "forgetting the lock on restart"
	sendsUnsynced  flaw = "sending before the sync"
	anyPolkaOpens  flaw = "an earlier polka opens a lock"
	locksOldPolkas flaw = "precommitting on an earlier round's polka"
	neverUnlocks   flaw = "no polka opens a lock"

	twoDecisions = "two values are decided"
)

// need returns how many honest members make a quorum with the liar.
func (f flaw) need() int {
	if f == smallQuorum {
		return roster().Quorum() - liars - 1
	}
	return roster().Quorum() - liars
}

func support(members *[honest]voter, v votes) (n int) {
	for _, member := range members {
		if member.cast&v != 0 {
			n++
		}
	}
	return n
}

// decided returns the values that at least need honest members precommitted in one round.
func (a voting) decided(s ballots, need int) (set values) {
	for round := range a.rounds {
		for v := x; v <= y; v++ {
			if support(&s.Saved, vote(round, precommitted, v)) >= need {
				set |= v
			}
		}
	}
	return set
}

func (a voting) Broken(s ballots) string {
	if a.decided(s, a.need()) == x|y {
		return twoDecisions
	}
	return ""
}

func (a voting) Finished(s ballots) bool { return a.decided(s, roster().Quorum()) != 0 }

// Owes promises that, whatever has happened, one more round can decide without the liar.
func (a voting) Owes(s ballots) promise {
	for _, v := range append(s.Saved[:], s.Memory) {
		if v.round == a.rounds-1 && v.step != waiting {
			return nothing
		}
	}
	return someRun
}

// sorted forgets which member is which, since they are all alike.
func (s ballots) sorted() ballots {
	rank := func(v voter) uint64 {
		return uint64(v.cast) | uint64(v.round)<<16 | uint64(v.step)<<24 | uint64(v.lock)<<32 | uint64(v.lockRound)<<40
	}
	idle := s.Saved[:]
	if s.Ahead {
		idle = idle[1:]
	}
	slices.SortFunc(idle, func(a, b voter) int { return cmp.Compare(rank(a), rank(b)) })
	return s
}

func (s ballots) synced() ballots {
	s.Saved[0] = s.Memory
	return ballots{Saved: s.Saved}.sorted()
}

func (a voting) Moves(s ballots, move mover[ballots]) {
	if s.Ahead {
		a.steps(s, move)
		move("sync and send", true, s.synced())
		move("crash", false, a.restart(s))
		return
	}
	for i, member := range s.Saved {
		turn := ballots{Saved: s.Saved, Memory: member, Ahead: true}
		turn.Saved[0], turn.Saved[i] = member, s.Saved[0]
		a.steps(turn.sorted(), move)
	}
}

func (a voting) restart(s ballots) ballots {
	switch disk := &s.Saved[0]; a.flaw {
	case forgetsLock:
		disk.lock, disk.lockRound = 0, 0
	case sendsUnsynced:
		disk.cast = s.Memory.cast
	}
	return ballots{Saved: s.Saved}.sorted()
}

// steps lists what the member that is ahead may do in memory.
func (a voting) steps(s ballots, move mover[ballots]) {
	me, heard := s.Memory, s.Saved
	heard[0] = me // its own votes count at once
	take := func(name string, fair bool, next voter) {
		if s.Memory = next; a.batched {
			move(name, fair, s)
		} else {
			move(name, fair, s.synced())
		}
	}
	if next := me; me.round+1 < a.rounds {
		next.round, next.step = me.round+1, waiting
		take("next round", true, next)
	}
	if next := me; me.step < precommitted {
		next.step++
		take("vote for nothing", true, next)
	}
	for v := x; v <= y; v++ {
		if may, shown := a.mayPrevote(me, &heard, v); may && me.step == waiting {
			next := me
			next.step, next.cast = prevoted, me.cast|vote(me.round, prevoted, v)
			take("prevote", shown, next)
		}
		if n := a.polka(me, &heard, v); n >= a.need() && me.step < precommitted {
			take("lock and precommit", n >= roster().Quorum(), voter{
				round: me.round, step: precommitted, lock: v, lockRound: me.round,
				cast: me.cast | vote(me.round, precommitted, v),
			})
		}
	}
}

// polka counts the honest prevotes on which a member might precommit v.
func (a voting) polka(me voter, heard *[honest]voter, v values) int {
	n := support(heard, vote(me.round, prevoted, v))
	if a.flaw == locksOldPolkas && me.round > 0 {
		n = max(n, support(heard, vote(me.round-1, prevoted, v)))
	}
	return n
}

// mayPrevote is the locking rule. A polka that only the liar may have seen
// can open a lock, but only an honest member's is sure to be shown.
func (a voting) mayPrevote(me voter, heard *[honest]voter, v values) (may, shown bool) {
	if me.lock == 0 || me.lock == v {
		return true, true
	}
	first := me.lockRound + 1
	switch a.flaw {
	case anyPolkaOpens:
		first = 0
	case neverUnlocks:
		first = a.rounds
	}
	for round := first; round < a.rounds; round++ {
		may = may || support(heard, vote(round, prevoted, v)) >= a.need()
		shown = shown || support(heard, vote(round, precommitted, v)) > 0
	}
	return may, shown
}

func TestAgreement(t *testing.T) {
	if !*large { // whose search needs the memory to itself
		t.Parallel()
	}
	check(t, "two rounds with crashes", voting{2, true, sound}, "")
	check(t, "three rounds", voting{3, false, sound}, "")
	if *large {
		check(t, "three rounds with crashes", voting{3, true, sound}, "")
	}
	for _, f := range []flaw{smallQuorum, forgetsLock, sendsUnsynced} {
		check(t, string(f), voting{2, true, f}, twoDecisions)
	}
	for _, f := range []flaw{anyPolkaOpens, locksOldPolkas} {
		check(t, string(f), voting{3, false, f}, twoDecisions)
	}
	check(t, string(neverUnlocks), voting{3, false, neverUnlocks}, stuck)
}
