package model

import "testing"

// Four anchors come to the entry of one key (journal/register.md). Three are honest, each with a clock of its own, and
// the fourth signs and votes for anything, or is silent. While the key is live by its clock, an anchor holds the first
// statement that it is shown. Afterwards the anchors hold a hearing, which is ideal but for one thing: it can decide
// only a value that two honest anchors have each found valid by themselves, as the first polka for a value takes.

const (
	holdsAfterVoting  flaw = "an anchor whose clock is set back holds a statement though it has voted"
	holdsWhenExpired  flaw = "there is no hearing, and an anchor holds the first statement at any age"
	votesAgainstHold  flaw = "an anchor prevotes for a rival of the statement that it holds"
	proposesNoHold    flaw = "an anchor does not propose the statement that it holds"
	childOnOneHolding flaw = "a key is taken for genuine on the word of two anchors that hold its statement"

	twoEntries = "two statements have entries"
	falseChild = "the anchors serve the child of a statement that has lost"
)

type entryAnchor struct {
	expired bool
	holds   heir
	valid   heirs // what it has prevoted for by its own judgement
}

type entryState struct {
	anchors [3]entryAnchor
	decided heir
	// gone says that the members no longer repeat their claim, having lost their quorum.
	gone bool
}

type entering struct{ flaw flaw }

func (s entryState) count(test func(entryAnchor) bool) (n int) {
	for _, a := range s.anchors {
		if test(a) {
			n++
		}
	}
	return n
}

func (s entryState) holders(h heir) int {
	return s.count(func(a entryAnchor) bool { return a.holds == h })
}

func (m entering) Moves(s entryState, move mover[entryState]) {
	do := func(name string, fair bool, change func(*entryState)) {
		next := s
		change(&next)
		move(name, fair, next)
	}
	do("the members go", false, func(s *entryState) { s.gone = true })
	for i, a := range s.anchors {
		do("an anchor's clock passes the expiry", true, func(s *entryState) { s.anchors[i].expired = true })
		do("it is set back", false, func(s *entryState) { s.anchors[i].expired = false })
		open := !a.expired && (a.valid == 0 || m.flaw == holdsAfterVoting)
		if open && a.holds == nobody && !s.gone {
			do("it holds the members' claim", true, func(s *entryState) { s.anchors[i].holds = fullRoot })
		}
		for _, h := range []heir{fullRoot, refounded, forgedRoot} {
			if a.expired {
				m.hear(s, i, h, do)
			}
		}
	}
	for _, h := range []heir{fullRoot, refounded, forgedRoot} {
		if votes := s.count(func(a entryAnchor) bool { return a.valid.has(h) }); votes >= 2 && s.decided == nobody {
			do("the hearing decides", votes == 3, func(s *entryState) { s.decided = h })
		}
	}
}

// hear has an anchor judge a successor of a key that has expired by its clock.
func (m entering) hear(s entryState, i int, h heir, do func(string, bool, func(*entryState))) {
	shown := !s.gone || s.holders(fullRoot) > 0 && m.flaw != proposesNoHold
	if h == fullRoot && !shown {
		return
	}
	switch a := s.anchors[i]; {
	case m.flaw == holdsWhenExpired:
		if a.holds == nobody {
			do("it holds what it sees", h != forgedRoot, func(s *entryState) { s.anchors[i].holds = h })
		}
	case a.holds == nobody || a.holds == h || m.flaw == votesAgainstHold:
		do("it prevotes", h != forgedRoot, func(s *entryState) { s.anchors[i].valid = a.valid.with(h) })
	}
}

func (m entering) Broken(s entryState) string {
	lost := s.decided != nobody && s.decided != fullRoot
	switch {
	case lost && s.holders(fullRoot) >= 2: // with the liar's, those signatures are an entry, and serve its child
		return twoEntries
	case lost && s.holders(fullRoot) == 1 && m.flaw == childOnOneHolding:
		return falseChild
	}
	return ""
}

func (entering) Finished(s entryState) bool {
	return s.decided != nobody || s.anchors[0].holds != nobody && s.holders(s.anchors[0].holds) == 3
}

func (entering) Owes(entryState) promise { return everyRun }

func TestTheRegistersEntry(t *testing.T) {
	check(t, "sound", entering{}, "")
	check(t, string(holdsAfterVoting), entering{holdsAfterVoting}, twoEntries)
	check(t, string(votesAgainstHold), entering{votesAgainstHold}, twoEntries)
	check(t, string(childOnOneHolding), entering{childOnOneHolding}, falseChild)
	check(t, string(holdsWhenExpired), entering{holdsWhenExpired}, stuck)
	check(t, string(proposesNoHold), entering{proposesNoHold}, stuck)
}
