package model

import (
	"math/bits"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/rescue/order"
	"github.com/lanternet/lanternet/quorum"
)

const (
	survivorsQuorum flaw = "a quorum of the survivors vouches, however few they are"
	ignoresDecision flaw = "a survivor that has decided on a successor vouches"
	votesUncopied   flaw = "a restarted anchor votes whether or not it has copied the others"
	copiesAnyone    flaw = "a copy counts though its source has restarted too"
)

// earlyWord is a key without a quorum, whose operators say truly, while it is live, that the absent have stopped.
// Nobody is hostile. The absent may return at any time, behind a partition that any of the survivors may share.
// A person who answers "y" after the expiry is right, as every rescue assumes.
type earlyWord struct {
	seats, survivors int
	flaw             flaw
}

type earlyWordState struct {
	returned, expired bool
	decided           int // survivors that have joined the absent in deciding on a successor
	linked, refounded bool
}

func (m earlyWord) Moves(s earlyWordState, move mover[earlyWordState]) {
	do := func(name string, fair bool, change func(*earlyWordState)) {
		next := s
		change(&next)
		move(name, fair, next)
	}
	do("the absent return", false, func(s *earlyWordState) { s.returned = true })
	do("the key expires", true, func(s *earlyWordState) { s.expired = true })
	if s.returned && !s.expired && s.decided < m.survivors {
		do("a survivor decides", false, func(s *earlyWordState) { s.decided++ })
	}
	if s.returned && !s.expired && m.seats-m.survivors+s.decided >= quorumOf(m.seats) {
		do("they make a link", false, func(s *earlyWordState) { s.linked = true })
	}
	vouching, needed := m.survivors-s.decided, order.Vouching(make(quorum.Roster, m.seats), 1<<(m.seats-m.survivors)-1)
	switch m.flaw {
	case survivorsQuorum:
		needed = quorumOf(m.survivors)
	case ignoresDecision:
		vouching = m.survivors
	}
	if s.expired && vouching >= needed {
		do("the early order is carried out", true, func(s *earlyWordState) { s.refounded = true })
	}
	if s.expired && !s.linked {
		do("a person signs again", true, func(s *earlyWordState) { s.refounded = true })
	}
}

func (earlyWord) Broken(s earlyWordState) string {
	if s.linked && s.refounded {
		return twoSuccessors
	}
	return ""
}

func (earlyWord) Finished(s earlyWordState) bool { return s.linked || s.refounded }
func (earlyWord) Owes(earlyWordState) promise    { return everyRun }

func TestATrueWordBeforeTheExpiryForksNoKey(t *testing.T) {
	for seats := 2; seats <= 25; seats++ {
		for survivors := 1; survivors < quorumOf(seats); survivors++ {
			m := earlyWord{seats: seats, survivors: survivors}
			if g, verdict, at := search(m); verdict != "" {
				t.Fatalf("%+v: %s: %v", m, verdict, g.trace(m, at))
			}
		}
	}
	check(t, string(survivorsQuorum), earlyWord{7, 1, survivorsQuorum}, twoSuccessors)
	check(t, "five survive of 25", earlyWord{25, 5, survivorsQuorum}, twoSuccessors)
	check(t, string(ignoresDecision), earlyWord{7, 4, ignoresDecision}, twoSuccessors)
}

// restoredAnchors is four honest anchors, of which three have entered a key's successor. Any may restart, or copy
// another at any time, and some may be restored from backups that lack the entry. Each set has a bit for each anchor.
type restoredAnchors struct {
	backups int
	flaw    flaw
}

type restoredAnchorsState struct {
	forgot, restored uint8
	restarted        uint8    // since the key was made, and has yet to copy enough
	copied, fromSure [4]uint8 // in this run, and of those the ones that had not restarted
	learnt           bool     // the fourth anchor, which was away, has copied the entry
	refounded        bool
}

func (s restoredAnchorsState) knows(anchor int) bool {
	return s.forgot&(1<<anchor) == 0 && (anchor < 3 || s.learnt)
}

func (m restoredAnchors) Moves(s restoredAnchorsState, move mover[restoredAnchorsState]) {
	do := func(name string, change func(*restoredAnchorsState)) {
		next := s
		change(&next)
		move(name, false, next)
	}
	voters := 0
	for i := range 4 {
		self := uint8(1) << i
		restart := func(s *restoredAnchorsState) { s.restarted, s.copied[i], s.fromSure[i] = s.restarted|self, 0, 0 }
		do("an anchor restarts", restart)
		if bits.OnesCount8(s.restored|self) <= m.backups {
			do("an anchor is restored", func(s *restoredAnchorsState) {
				restart(s)
				s.forgot, s.restored = s.forgot|self, s.restored|self
			})
		}
		for j := range 4 {
			if j != i && s.restarted&self != 0 {
				do("an anchor copies another", func(s *restoredAnchorsState) { m.copy(s, i, j) })
			}
		}
		if !s.knows(i) && (s.restarted&self == 0 || m.flaw == votesUncopied) {
			voters++
		}
	}
	if voters >= 3 {
		do("they refound the key", func(s *restoredAnchorsState) { s.refounded = true })
	}
}

func (m restoredAnchors) copy(s *restoredAnchorsState, i, j int) {
	if s.knows(j) {
		s.forgot, s.learnt = s.forgot&^(1<<i), s.learnt || i == 3
	}
	s.copied[i] |= 1 << j
	if s.restarted&(1<<j) == 0 || m.flaw == copiesAnyone {
		s.fromSure[i] |= 1 << j
	}
	if bits.OnesCount8(s.copied[i]) == 3 || bits.OnesCount8(s.fromSure[i]) >= 2 {
		s.restarted, s.copied[i], s.fromSure[i] = s.restarted&^(1<<i), 0, 0
	}
}

func (restoredAnchors) Broken(s restoredAnchorsState) string {
	if s.refounded {
		return twoEntries
	}
	return ""
}

func (restoredAnchors) Finished(restoredAnchorsState) bool { return true }
func (restoredAnchors) Owes(restoredAnchorsState) promise  { return nothing }

func TestRestoredAnchorsRefoundNoKeyTwice(t *testing.T) {
	check(t, "two are restored", restoredAnchors{backups: 2}, "")
	check(t, "all its signers are restored", restoredAnchors{backups: 3}, twoEntries)
	for _, planted := range []flaw{votesUncopied, copiesAnyone} {
		check(t, string(planted), restoredAnchors{2, planted}, twoEntries)
	}
}
