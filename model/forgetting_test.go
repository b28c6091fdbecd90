package model

import "testing"

// How far the first member is in losing its record, and getting over that.
const (
	remembers = iota
	wary
	recovered
)

// lapse is the state of an agreement in which the first member may lose its record. The votes that it has cast stay public.
type lapse struct {
	Members  [honest]voter
	Stage    uint8
	Furthest uint8 // the latest round that the others were in when it asked
	Reached  uint8 // the latest that it had been in itself, which others may have seen
}

// forgetting models internal/protocol/agreement/wary.go. Each step is synced at once.
type forgetting struct{ voting }

const (
	votesAtOnce  flaw = "voting at once after forgetting"
	votesTooSoon flaw = "voting one round too soon after forgetting"
	takesNoLock  flaw = "taking no lock after forgetting"
	locksTooSoon flaw = "taking a lock before the others have left the round"

	twoVotes = "an honest member votes for two values in one step"
)

func (a forgetting) Broken(s lapse) string {
	for round := range a.rounds {
		for step := uint8(prevoted); step <= precommitted; step++ {
			if both := vote(round, step, x|y); s.Members[0].cast&both == both {
				return twoVotes
			}
		}
	}
	return a.voting.Broken(ballots{Saved: s.Members})
}

func (forgetting) Finished(lapse) bool { return false }

func (forgetting) Owes(lapse) promise { return nothing }

// mayEnter reports whether a quorum has reached the round before.
func (a forgetting) mayEnter(s lapse, round uint8) bool {
	reached := 0
	for i, member := range s.Members {
		if member.round+1 >= round || i == 0 && s.Reached+1 >= round {
			reached++
		}
	}
	return reached >= a.need()
}

func (a forgetting) Moves(s lapse, move mover[lapse]) {
	for i, me := range s.Members {
		turn := ballots{Saved: s.Members, Memory: me, Ahead: true}
		turn.Saved[0], turn.Saved[i] = me, s.Members[0]
		abstains := i == 0 && s.Stage == wary && a.flaw != votesAtOnce
		a.steps(turn, func(name string, fair bool, after ballots) {
			// A vote for nothing only narrows what a member may do next, so it is left out.
			if signs := after.Memory.cast != me.cast; signs && abstains || !signs && (after.Memory.round == me.round || !a.mayEnter(s, after.Memory.round)) {
				return
			}
			next := s
			next.Members[i] = after.Memory
			next.Reached = max(s.Reached, next.Members[0].round)
			if next.Members[1].cast > next.Members[2].cast { // the two are alike
				next.Members[1], next.Members[2] = next.Members[2], next.Members[1]
			}
			move(name, fair, next)
		})
	}
	me, one, other := s.Members[0], s.Members[1], s.Members[2]
	switch next := s; s.Stage {
	case remembers:
		// To ask later only makes it wait longer. Nor does a loss matter after which it cannot vote again in these rounds.
		next.Stage, next.Furthest, next.Members[0] = wary, max(one.round, other.round), voter{cast: me.cast}
		if next.Furthest+2 < a.rounds {
			move("forget, and ask the others", false, next)
		}
	case wary:
		a.recover(s, move)
	}
}

func (a forgetting) recover(s lapse, move mover[lapse]) {
	first, latest := s.Furthest+2, s.Members[1]
	if a.flaw == votesTooSoon {
		first--
	}
	if s.Members[0].round < first || min(s.Members[1].round, s.Members[2].round) <= s.Furthest && a.flaw != locksTooSoon {
		return
	}
	if other := s.Members[2]; latest.lock == 0 || other.lock != 0 && other.lockRound > latest.lockRound {
		latest = other
	}
	lock := func(v values, round uint8) {
		next := s
		next.Stage, next.Furthest, next.Members[0].lock, next.Members[0].lockRound = recovered, 0, v, round
		move("recover", true, next)
	}
	if a.flaw == takesNoLock {
		lock(0, 0)
		return
	}
	lock(latest.lock, latest.lockRound)
	for round := latest.lockRound; round <= s.Members[0].round; round++ {
		for v := x; v <= y; v++ {
			if support(&s.Members, vote(round, prevoted, v)) >= a.need() {
				lock(v, round)
			}
		}
	}
}

func TestAMemberThatForgets(t *testing.T) {
	if !*large {
		t.Parallel()
	}
	model := func(f flaw) forgetting { return forgetting{voting{3, true, f}} }
	check(t, "three rounds", model(sound), "")
	for _, f := range []flaw{votesAtOnce, votesTooSoon} {
		check(t, string(f), model(f), twoVotes)
	}
	for _, f := range []flaw{takesNoLock, locksTooSoon} {
		check(t, string(f), model(f), twoDecisions)
	}
}
