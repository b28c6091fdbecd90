package model

import (
	"cmp"
	"slices"
	"testing"

	"github.com/lanternet/lanternet/quorum"
)

// The first member may come back from a snapshot, and never finds out. The roster has seven seats, the fewest at which two quorums can have
// nobody in common but a minority: that member and two liars. The other four are its fellows. The liars say whatever ends a wait soonest.
const fellows, wideLiars = 4, 2

var (
	wideRoster = make(quorum.Roster, 1+fellows+wideLiars)
	// signers is how many honest members make a quorum with the liars.
	signers = wideRoster.Quorum() - wideLiars
)

const sparesTooMany flaw = "doing without one member too many"

// spare is how many fellows the member need not hear.
func (f flaw) spare() int {
	spare := wideRoster.Quorum() - 1 - (len(wideRoster)-1)/2
	if f == sparesTooMany {
		spare++
	}
	return spare
}

// fenced is a fellow's part in a round for x, in which the first member may have voted. The rival y needs no tokens.
type fenced struct {
	Holds  values
	Token  uint8 // 0 is the first, 1 the second while the first still counts, and 2 the second alone
	Second bool  // the round names that
	Heard  bool
}

type fences struct {
	Fellows      [fellows]fenced
	Holds, Voted values // the first member's
	Made, Back   bool
}

// fencing models internal/protocol/repair/fence.go.
type fencing struct{ flaw }

const (
	answersInGrace flaw = "answering while the former token counts"
	foreseenTokens flaw = "tokens that can be foreseen"
	unsignedTokens flaw = "tokens that are not signed"

	twoCertificates = "rival messages are certified"
)

func (fencing) Finished(fences) bool { return false }
func (fencing) Owes(fences) promise  { return nothing }

func (fencing) Broken(s fences) string {
	var votes [y + 1]int
	for v := x; v <= y; v++ {
		if s.Voted&v != 0 {
			votes[v]++
		}
	}
	for _, fellow := range s.Fellows {
		votes[fellow.Holds]++
	}
	if min(votes[x], votes[y]) >= signers {
		return twoCertificates
	}
	return ""
}

func (f fencing) Moves(s fences, move mover[fences]) {
	heard := 0
	for i, fellow := range s.Fellows {
		take := func(name string, after fenced, shown values) {
			next := s
			next.Fellows[i], next.Holds = after, s.Holds|shown
			slices.SortFunc(next.Fellows[:], func(a, b fenced) int { return cmp.Or(cmp.Compare(a.Holds, b.Holds), cmp.Compare(a.Token, b.Token)) })
			move(name, false, next)
		}
		honoured := fellow.Second && fellow.Token > 0 || !fellow.Second && fellow.Token < 2 || f.flaw == unsignedTokens
		for v := x; v <= y; v++ {
			if next := fellow; fellow.Holds == 0 && (v == y || s.Made && honoured) {
				next.Holds = v
				take("vote", next, 0)
			}
		}
		if next := fellow; !s.Made && (fellow.Token > 0 || f.flaw == foreseenTokens) {
			next.Second = true
			take("name the second token", next, 0)
		}
		if next := fellow; s.Back {
			next.Token = min(fellow.Token+1, 2)
			take("change the token", next, 0)
		}
		if next := fellow; fellow.Token == 2 || fellow.Token == 1 && f.flaw == answersInGrace {
			next.Heard = true
			take("be copied", next, fellow.Holds)
		}
		if fellow.Heard {
			heard++
		}
	}
	for v := x; v <= y; v++ {
		if next := s; (v == x) == (s.Made && !s.Back) && s.Holds&^v == 0 && (!s.Back || heard >= fellows-f.spare()) {
			next.Holds, next.Voted = v, s.Voted|v
			move("vote itself", false, next)
		}
	}
	next := s
	if next.Made = true; s.Made && !s.Back {
		next.Back, next.Holds = true, 0
		move("restore", false, next)
	} else {
		move("make the round", false, next)
	}
}

func TestAVoteOnMailThatIsForgotten(t *testing.T) {
	t.Parallel()
	check(t, "sound", fencing{}, "")
	for _, f := range []flaw{answersInGrace, foreseenTokens, unsignedTokens, sparesTooMany} {
		check(t, string(f), fencing{f}, twoCertificates)
	}
}

// requests is the state of a key's closing.
type requests struct {
	Given    quorum.Seats // requests to close that have left
	Sealed   bool         // the first member has, in either run
	Back     bool
	Denied   quorum.Seats // fellows that have told it since that they had made no request
	Betrayed bool
}

// qualming models how internal/protocol/recovery/votecheck.go ends.
type qualming struct{ flaw }

const signsAfterSeal = "a member signs mail after its seal"

func (qualming) Finished(requests) bool { return false }
func (qualming) Owes(requests) promise  { return nothing }

func (qualming) Broken(s requests) string {
	if s.Betrayed {
		return signsAfterSeal
	}
	return ""
}

func (q qualming) Moves(s requests, move mover[requests]) {
	for i := range 1 + fellows {
		next := s
		next.Given = s.Given.With(i)
		move("ask to close", false, next)
		if next := s; s.Back && i > 0 && !s.Given.Has(i) {
			next.Denied = s.Denied.With(i)
			move("deny a request", true, next)
		}
	}
	next := s
	switch {
	case s.Back:
		next.Betrayed = s.Sealed && s.Denied.Len() >= fellows-q.spare()
		move("sign if it may", true, next)
	case !s.Sealed && s.Given.Len() >= signers:
		next.Sealed = true
		move("seal", false, next)
	default:
		next.Back = true
		move("restore", false, next)
	}
}

func TestASealThatIsForgotten(t *testing.T) {
	t.Parallel()
	check(t, "sound", qualming{}, "")
	check(t, string(sparesTooMany), qualming{sparesTooMany}, signsAfterSeal)
}

// qualms is like lapse, with two more members.
type qualms struct {
	Members [1 + fellows]voter
	Stage   uint8
	Reached uint8
}

// sparing models agreement.Bound over three rounds, in which only a bound of zero lets the member vote again.
type sparing struct {
	// second is what is voted for in the second round. In the first it is x, and in the third y.
	second values
	flaw
}

const (
	sparedRounds = 3

	boundsTooLow flaw = "passing over one round too many"
	locksTooFew  flaw = "taking the locks of one member too few"
)

func (sparing) Finished(qualms) bool { return false }
func (sparing) Owes(qualms) promise  { return nothing }

func (s *qualms) support(v votes) (n int) {
	for _, member := range s.Members {
		if member.cast&v != 0 {
			n++
		}
	}
	return n
}

func (sparing) Broken(s qualms) string {
	var decided values
	for round := range uint8(sparedRounds) {
		for step := uint8(prevoted); step <= precommitted; step++ {
			if both := vote(round, step, x|y); s.Members[0].cast&both == both {
				return twoVotes
			}
		}
		for v := x; v <= y; v++ {
			if s.support(vote(round, precommitted, v)) >= signers {
				decided |= v
			}
		}
	}
	if decided == x|y {
		return twoDecisions
	}
	return ""
}

// inRound counts the fellows that have reached a round.
func (s *qualms) inRound(round uint8) (n int) {
	for _, member := range s.Members[1:] {
		if member.round >= round {
			n++
		}
	}
	return n
}

func (a sparing) Moves(s qualms, move mover[qualms]) {
	for i, me := range s.Members {
		a.steps(s, i, func(name string, after voter) {
			next := s
			next.Members[i] = after
			next.Reached = max(s.Reached, next.Members[0].round)
			slices.SortFunc(next.Members[1:], func(a, b voter) int { return cmp.Or(cmp.Compare(a.cast, b.cast), cmp.Compare(a.round, b.round)) })
			move(name, false, next)
		})
		if i == 0 && s.Stage == wary && me.round == sparedRounds-1 {
			a.recover(s, move)
		}
	}
	spare := a.spare()
	if a.flaw == boundsTooLow {
		spare++
	}
	if next := s; s.Stage == remembers && s.inRound(1) <= spare {
		next.Stage, next.Members[0] = wary, voter{cast: s.Members[0].cast}
		move("restore, and ask the others", false, next)
	}
}

// steps lists a member's votes for values, and its going on to the next round.
func (a sparing) steps(s qualms, i int, take func(string, voter)) {
	me := s.Members[i]
	reached := s.inRound(me.round)
	if s.Reached >= me.round {
		reached++
	}
	if next := me; me.round+1 < sparedRounds && reached >= signers {
		next.round, next.step = me.round+1, waiting
		take("next round", next)
	}
	for v := x; v <= y && (i > 0 || s.Stage != wary); v++ {
		if v != [...]values{x, a.second, y}[me.round] {
			continue
		}
		free := me.lock == 0 || me.lock == v
		for round := me.lockRound + 1; round < sparedRounds; round++ {
			free = free || s.support(vote(round, prevoted, v)) >= signers
		}
		if next := me; free && me.step == waiting {
			next.step, next.cast = prevoted, me.cast|vote(me.round, prevoted, v)
			take("prevote", next)
		}
		if me.step < precommitted && s.support(vote(me.round, prevoted, v)) >= signers {
			take("lock and precommit", voter{me.round, precommitted, me.round, v, me.cast | vote(me.round, precommitted, v)})
		}
	}
}

// recover has the member take the latest lock of any fellows that are enough and have left the first round, or any later polka.
func (a sparing) recover(s qualms, move mover[qualms]) {
	need := fellows - a.spare()
	if a.flaw == locksTooFew {
		need--
	}
	lock := func(v values, round uint8) {
		next := s
		next.Stage, next.Members[0].lock, next.Members[0].lockRound = recovered, v, round
		move("recover", true, next)
	}
	for heard := range quorum.Seats(1 << fellows) {
		var latest voter
		left := 0
		for i := range heard.All() {
			fellow := s.Members[1+i]
			if left += int(min(fellow.round, 1)); latest.lock == 0 || fellow.lock != 0 && fellow.lockRound > latest.lockRound {
				latest = fellow
			}
		}
		if heard.Len() != need || left < need {
			continue
		}
		lock(latest.lock, latest.lockRound)
		for round := latest.lockRound; round < sparedRounds; round++ {
			for v := x; v <= y; v++ {
				if s.support(vote(round, prevoted, v)) >= signers {
					lock(v, round)
				}
			}
		}
	}
}

func TestABallotThatIsForgotten(t *testing.T) {
	if !*large {
		t.Parallel()
	}
	check(t, "no votes in the second round", sparing{}, "")
	check(t, string(locksTooFew), sparing{flaw: locksTooFew}, twoDecisions)
	if *large {
		check(t, "the first value again", sparing{second: x}, "")
		check(t, "the rival at once", sparing{second: y}, "")
		check(t, string(boundsTooLow), sparing{x, boundsTooLow}, twoDecisions)
	}
}
