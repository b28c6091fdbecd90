package model

import (
	"slices"
	"testing"

	"github.com/lanternet/lanternet/quorum"
)

// Eleven seats are the fewest at which a minority has room for a hostile third and two old disks. The first member comes back from a snapshot.
// So may the second, before or after it, and that one is sure again if its qualms end. The liars say whatever ends a wait soonest.
const twiceHonest, twiceLiars = 8, 3

var (
	twiceRoster  = make(quorum.Roster, twiceHonest+twiceLiars)
	twiceSigners = twiceRoster.Quorum() - twiceLiars
	twiceSpare   = twiceRoster.Quorum() - 1 - (len(twiceRoster)-1)/2
)

// The second member's disk.
const (
	neverRestored = iota
	unsureAgain
	sureAgain
)

// spares is the rule of internal/protocol/recovery/votecheck.go for the agreement.
func (f flaw) spares(seats quorum.Seats, secondUnsure bool) bool {
	all := seats
	if secondUnsure {
		all = seats.With(1)
	}
	wrong := twiceRoster.Witnesses()
	if f == sparesTooMany {
		wrong--
	}
	return seats.Len() <= twiceSpare || all.Len()+wrong < twiceRoster.Quorum()
}

type twoRequests struct {
	Given, Remembered quorum.Seats
	Second            uint8
}

// requesting shows why the end of qualms cannot go by the rule of the agreement.
type requesting struct{ flaw }

const trustsTheSure flaw = "believing that a member which is sure has made no request"

func (requesting) Finished(twoRequests) bool { return false }
func (requesting) Owes(twoRequests) promise  { return nothing }

// Broken supposes that the first member has sealed if it could, and comes back now.
func (r requesting) Broken(s twoRequests) string {
	unheard := s.Remembered &^ 1
	ends := unheard.Len() <= twiceSpare || r.flaw == trustsTheSure && r.spares(unheard, s.Second == unsureAgain)
	if ends && s.Given.Len() >= twiceSigners {
		return signsAfterSeal
	}
	return ""
}

func (requesting) Moves(s twoRequests, move mover[twoRequests]) {
	for i := range twiceHonest {
		move("ask to close", false, twoRequests{s.Given.With(i), s.Remembered.With(i), s.Second})
	}
	move("restore the second", false, twoRequests{s.Given, s.Remembered &^ 2, unsureAgain})
	if s.Second == unsureAgain && (s.Remembered&^2).Len() <= twiceSpare {
		move("end its qualms", true, twoRequests{s.Given, s.Remembered, sureAgain})
	}
}

func TestARequestThatAnotherHasForgotten(t *testing.T) {
	t.Parallel()
	check(t, "sound", requesting{}, "")
	check(t, string(trustsTheSure), requesting{trustsTheSure}, signsAfterSeal)
}

type twoRounds struct {
	Rounds       [twiceHonest]uint8
	Second, Peak uint8 // the second member's disk, and the latest round that it has ever told of
}

// outrunning models the round that agreement.Bound is given.
type outrunning struct{ flaw }

const (
	sureInAnyRound flaw = "ending qualms whatever the rounds"
	noLapsedRound  flaw = "believing that a member which is sure has forgotten no round"

	outrunsItsBound = "a member has been in a round in which it would vote again"
)

func (outrunning) Finished(twoRounds) bool { return false }
func (outrunning) Owes(twoRounds) promise  { return nothing }

func beyond(rounds [twiceHonest]uint8, round uint8) (seats quorum.Seats) {
	for i := range rounds {
		if rounds[i] > round {
			seats = seats.With(i)
		}
	}
	return seats
}

// Broken supposes that the first member comes back now.
func (o outrunning) Broken(s twoRounds) string {
	for round := range s.Rounds[0] {
		if (round > 0 || o.flaw == noLapsedRound) && s.Rounds[0] >= round+2 && o.spares(beyond(s.Rounds, round)&^1, s.Second == unsureAgain) {
			return outrunsItsBound
		}
	}
	return ""
}

func (o outrunning) Moves(s twoRounds, move mover[twoRounds]) {
	told := s.Rounds
	told[1] = s.Peak
	for i, round := range s.Rounds {
		if next := s; round < 4 && (round == 0 || beyond(told, round-1).Len() >= twiceSigners) {
			next.Rounds[i]++
			next.Peak = max(s.Peak, next.Rounds[1])
			slices.Sort(next.Rounds[2:])
			move("next round", false, next)
		}
	}
	next := s
	next.Second, next.Rounds[1] = unsureAgain, 0
	move("restore the second", false, next)
	if next := s; s.Second == unsureAgain && ((beyond(s.Rounds, 0)&^2).Len() <= twiceSpare || o.flaw == sureInAnyRound) {
		next.Second = sureAgain
		move("end its qualms", true, next)
	}
}

func TestARoundThatAnotherHasForgotten(t *testing.T) {
	t.Parallel()
	check(t, "sound", outrunning{}, "")
	for _, f := range []flaw{sureInAnyRound, noLapsedRound, sparesTooMany} {
		check(t, string(f), outrunning{f}, outrunsItsBound)
	}
}

// twoLocks is a round in which the first member has precommitted, and has forgotten it. So no qualms can end.
type twoLocks struct {
	Cast, Locked quorum.Seats
	Unlocked     quorum.Seats // have shown the first member that they have left the round with no lock
	Back, Noted  bool         // the second has been restored, and the first has heard that it is unsure
}

// locking models whom agreement.Awaited does without.
type locking struct{ flaw }

const (
	unflaggedBallots flaw = "ballots that do not say who is unsure"

	missesALock = "a member takes no lock, though its precommit helps to decide"
)

func (locking) Finished(twoLocks) bool { return false }
func (locking) Owes(twoLocks) promise  { return nothing }

func (l locking) Broken(s twoLocks) string {
	if 1+s.Cast.Len() >= twiceSigners && l.spares((1<<twiceHonest-2)&^s.Unlocked, s.Noted) {
		return missesALock
	}
	return ""
}

func (l locking) Moves(s twoLocks, move mover[twoLocks]) {
	for i := 1; i < twiceHonest; i++ {
		wary := i == 1 && s.Back
		if next := s; !s.Unlocked.Has(i) && !wary {
			next.Cast, next.Locked = s.Cast.With(i), s.Locked.With(i)
			move("lock and precommit", false, next)
		}
		if next := s; !s.Locked.Has(i) {
			next.Unlocked, next.Noted = s.Unlocked.With(i), s.Noted || wary && l.flaw != unflaggedBallots
			move("leave the round, and say so", true, next)
		}
	}
	next := s
	next.Back, next.Locked = true, s.Locked&^2
	move("restore the second", false, next)
}

func TestALockThatAnotherHasForgotten(t *testing.T) {
	t.Parallel()
	check(t, "sound", locking{}, "")
	for _, f := range []flaw{unflaggedBallots, sparesTooMany} {
		check(t, string(f), locking{f}, missesALock)
	}
}
