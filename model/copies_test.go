package model

import "testing"

// This is one letter that two copies of a sender rank, and later mail that follows its receipt
// (internal/protocol/clientcore/rank.go). The first copy's clock is fast. A liar may be alone in seeing a signature, and
// serves the letter with the highest. It also has a high rank that the sender has signed for another recipient.
// followers_test.go cannot show this, since its section learns of each guess as it certifies the message.

const (
	blindRepeat flaw = "a repeat does not know the letter's first rank"
	liarsRank   flaw = "a rank above one member's word is not announced"
	clocksRank  flaw = "a rank from the clock of an hour ago is not announced"
	sameFloor   flaw = "later mail may be ranked as low as a recipient's first"
)

const (
	firstRank, foreignRank = 30, 20
	// The least ranks by the slow clock, for a recipient's first mail and for later mail, and the fast clock's lead.
	firstFloor, laterFloor, clockLead = 4, 10, 4
)

type copyStep uint8

const (
	undecided copyStep = iota
	chosen
	stored
	cleared
	hasSigned
)

type copiesState struct {
	begun, delivered bool
	known            uint8 // the highest rank of the pair that a quorum has, or 0 if there is no outbox
	saved            uint8 // the letter's rank as it was saved and shown, or 0 if it asks
	steps            [2]copyStep
	ranks            [2]uint8
	later            uint8
}

type copies struct{ flaw flaw }

func (c copies) least(who int, above uint8) uint8 {
	floor := uint8(firstFloor)
	if above > 0 && c.flaw != sameFloor {
		floor = laterFloor
	}
	return floor + clockLead*uint8(1-who)
}

func (c copies) Moves(s copiesState, move mover[copiesState]) {
	if !s.begun {
		for _, known := range []uint8{0, 1, laterFloor + clockLead} {
			move("save the letter unranked", true, copiesState{begun: true, known: known})
			move("show the letter", true, copiesState{
				begun: true, known: known, saved: firstRank, steps: [2]copyStep{hasSigned}, ranks: [2]uint8{firstRank},
			})
		}
		return
	}
	for who := range s.steps {
		c.rank(s, who, move)
	}
	if next := s; s.delivered && s.later == 0 {
		next.later = max(s.known+2, c.least(1, s.known))
		move("later mail asks for its rank", true, next)
	}
}

func (c copies) rank(s copiesState, who int, move mover[copiesState]) {
	own := s.saved
	if c.flaw == blindRepeat {
		own = 0
	}
	next := s
	next.steps[who]++
	switch step := s.steps[who]; {
	case step == undecided && !s.delivered:
		for _, above := range []uint8{s.known, foreignRank} {
			next.ranks[who], next.steps[who] = max(above+1, c.least(who, above), own), chosen
			unanimous := above == s.known || c.flaw == liarsRank
			foreseen := next.ranks[who] == max(above+1, own) || c.flaw == clocksRank
			if above == 0 || unanimous && foreseen {
				next.steps[who] = cleared
			}
			move("a copy asks", true, next)
		}
	case step == chosen && s.known == 0:
		next.ranks[who] = max(c.least(who, 0), own)
		move("no outbox takes its announcement", true, next)
	case step == chosen:
		next.known = max(s.known, s.ranks[who])
		move("it announces", true, next)
	case step == stored && !s.delivered:
		move("a quorum lacks the letter", true, next)
	case step == cleared:
		move("it signs", true, next)
	case step == hasSigned && !s.delivered:
		next = s
		next.delivered, next.known = true, max(s.known, s.ranks[who])
		move("that signature has a receipt", true, next)
	}
}

func (copies) Broken(s copiesState) string {
	for who, rank := range s.ranks {
		if s.later > 0 && s.steps[who] == hasSigned && rank >= s.later {
			return readLate
		}
	}
	return ""
}

func (copies) Finished(s copiesState) bool { return s.later > 0 }

func (copies) Owes(copiesState) promise { return someRun }

func TestRanksThatOnlyALiarHasSeen(t *testing.T) {
	t.Parallel()
	check(t, "two copies", copies{}, "")
	for _, planted := range []flaw{blindRepeat, liarsRank, clocksRank, sameFloor} {
		check(t, string(planted), copies{planted}, readLate)
	}
}
