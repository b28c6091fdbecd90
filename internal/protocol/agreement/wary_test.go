package agreement

import (
	"testing"

	"github.com/lanternet/lanternet/quorum"
)

// The member has precommitted x in round 0, and so has seat 2, which is the last to leave that round.
func TestAWaryMemberVotesOnlyOnceItCanContradictNothing(t *testing.T) {
	s := newScript(t)
	s.lock(0, "x")
	s.disk = nil
	s.restart()
	s.member.Beware()
	s.propose(0, "y", nil)
	s.expect(Position{}, "")
	s.member.Furthest(0b111, 0)
	for round := range uint32(3) {
		for seat := range 2 {
			s.hear(seat, &Message{Status: Status{Position: Position{Round: round}}})
		}
		if s.member.own.Round != round || !s.member.Wary() {
			t.Fatalf("it is in round %d of %d, and wary: %v", s.member.own.Round, round, s.member.Wary())
		}
	}
	polka := s.proof(Position{0, Prevote}, "x", 0, 2, 3)
	if s.hear(2, &Message{Status: Status{Position: Position{Round: 1}, Proof: polka}}); !s.member.Wary() {
		t.Fatal("it has not waited for the polka's value")
	}
	s.hear(2, &Message{Status: Status{Position: Position{Round: 1}, Proof: polka}, Value: []byte("x")})
	s.propose(2, "y", nil)
	s.expect(Position{2, Prevote}, "")
}

func TestAWaryMemberSitsOutTheRoundThatItMayHaveBegunAlone(t *testing.T) {
	s := newScript(t)
	s.member.Beware()
	s.member.Furthest(0b111, 0)
	s.enter(1)
	s.propose(1, "x", nil)
	if s.expect(Position{1, Precommit}, ""); s.member.own.Prevote != nil {
		t.Fatal("it has prevoted")
	}
	s.enter(2)
	s.propose(2, "x", nil)
	s.expect(Position{2, Prevote}, "x")
}

// Otherwise a liar that names a far round would have such members race through all those before it.
func TestAWaryMemberHurriesOnlyThroughTheLastTwoRounds(t *testing.T) {
	s := newScript(t)
	s.member.Beware()
	s.member.Furthest(0b111, 2)
	s.enter(1)
	s.expect(Position{Round: 1}, "")
}

func TestNobodyWaitsForAPolkaOnceOverAThirdHaveRefused(t *testing.T) {
	s := newScript(t)
	s.propose(0, "x", nil)
	s.hear(1, &Message{Status: Status{Position: Position{0, Prevote}}})
	s.expect(Position{0, Prevote}, "x")
	s.hear(2, &Message{Status: Status{Position: Position{0, Prevote}}})
	s.expect(Position{0, Precommit}, "")
}

// Seats 1 and 2 may both be locked on x by the member's forgotten vote, and it can do without only one of them.
func TestAWaryMemberSparesNoMoreThanItMay(t *testing.T) {
	s := newScript(t)
	s.member.Beware()
	s.member.Bound(0b111, func(seats quorum.Seats) bool { return seats.Len() <= 1 }, 0)
	polka := s.proof(Position{0, Prevote}, "x", 1, 2, 3)
	s.hear(0, &Message{Status: Status{Position: Position{Round: 2}}})
	if s.hear(1, &Message{Status: Status{Position: Position{Round: 2}, Proof: polka}}); s.member.own.Round != 2 || s.member.Awaited() != 0b110 {
		t.Fatalf("in round %d it waits for %b", s.member.own.Round, s.member.Awaited())
	}
	s.hear(1, &Message{Status: Status{Position: Position{Round: 2}, Proof: polka}, Value: []byte("x")})
	s.propose(2, "y", nil)
	s.expect(Position{2, Prevote}, "")
}
