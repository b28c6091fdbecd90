package agreement

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// script plays seats 0 to 2 against a real member in seat 3.
type script struct {
	*testing.T
	all    []Config
	now    time.Time
	member *Agreement
	disk   []byte
	out    Output // of the last turn

	valid bool
	asked int
}

func newScript(t *testing.T) *script {
	s := &script{T: t, all: configs(4, quorum.Ed25519()), now: time.Unix(1e9, 0), valid: true}
	// The scripts are written for a generation in which the seats lead in their own order.
	for c := &s.all[0]; c.Leader(0) != 0 || c.Leader(1) != 1 || c.Leader(2) != 2; {
		for i := range s.all {
			s.all[i].Generation++
		}
	}
	s.all[3].Valid = func(time.Time, []byte) bool { s.asked++; return s.valid }
	s.restart()
	return s
}

func (s *script) restart() {
	var err error
	if s.member, err = New(s.all[3], s.disk); err != nil {
		s.Fatal(err)
	}
	s.wait(0)
}

func (s *script) wait(d time.Duration) {
	s.now = s.now.Add(d)
	if s.out = s.member.Flush(s.now); s.out.Record != nil {
		s.disk = s.out.Record
	}
}

func (s *script) hear(seat int, m *Message) {
	s.member.Receive(s.now, s.all[0].Roster[seat], m)
	s.wait(0)
}

func (s *script) hash(value string) quorum.Hash { return s.all[0].Hash([]byte(value)) }

// status is a seat's message once it has voted for value at every step up to at.
func (s *script) status(seat int, at Position, value string) *Message {
	m := &Message{Status: Status{Position: at}}
	m.Prevote = s.all[seat].Vote(Position{at.Round, Prevote}, s.hash(value))
	if at.Step == Precommit {
		m.Precommit = s.all[seat].Vote(at, s.hash(value))
	}
	return m
}

func (s *script) proof(at Position, value string, seats ...int) *Proof {
	p := &Proof{Position: at, Hash: s.hash(value)}
	for _, seat := range seats {
		p.Certificate.Signers = p.Certificate.Signers.With(seat)
		p.Certificate.Signatures = append(p.Certificate.Signatures, s.all[seat].Vote(at, p.Hash).Signature)
	}
	return p
}

func (s *script) enter(round uint32) {
	for seat := range 3 {
		s.hear(seat, &Message{Status: Status{Position: Position{Round: round}}})
	}
}

func (s *script) propose(round uint32, value string, polka *Proof) {
	leader := s.all[0].Leader(round)
	m := s.status(leader, Position{round, Prevote}, value)
	m.Value, m.Proof = []byte(value), polka
	s.hear(leader, m)
}

// lock brings the member to precommit value.
func (s *script) lock(round uint32, value string) {
	s.enter(round)
	s.propose(round, value, nil)
	for seat := range 3 {
		s.hear(seat, s.status(seat, Position{round, Prevote}, value))
	}
	s.expect(Position{round, Precommit}, value)
}

// expect checks the member's position, and its vote there. An empty value is a vote for nothing.
func (s *script) expect(at Position, value string) {
	s.Helper()
	own := s.member.own
	vote := []*Vote{nil, own.Prevote, own.Precommit}[at.Step]
	if own.Position != at || (vote == nil) != (value == "") || vote != nil && vote.Hash != s.hash(value) {
		s.Fatalf("at %v with vote %v, want %q at %v", own.Position, vote, value, at)
	}
}

// told returns the last message of the last turn for a seat.
func (s *script) told(seat int) (m *Message) {
	s.Helper()
	for _, send := range s.out.Sends {
		if send.To.Has(seat) {
			m = send.Message
		}
	}
	if m == nil {
		s.Fatalf("seat %d was told nothing", seat)
	}
	return m
}

func TestALockSurvivesARestart(t *testing.T) {
	s := newScript(t)
	s.lock(0, "x")
	s.restart()
	if m := s.told(0); m.Precommit == nil || !m.Proof.proves(s.hash("x")) {
		t.Fatal("it did not repeat its precommit with the polka")
	}
	s.enter(1)
	s.propose(1, "y", nil)
	s.expect(Position{1, Prevote}, "")
}

func TestAVoteSurvivesARestart(t *testing.T) {
	s := newScript(t)
	s.propose(0, "x", nil)
	s.restart()
	s.propose(0, "y", nil)
	s.expect(Position{0, Prevote}, "x")
}

func TestOnlyALaterPolkaOpensALock(t *testing.T) {
	s := newScript(t)
	later := Position{2, Prevote}
	relabelled := s.proof(Position{0, Prevote}, "y", 0, 1, 2)
	relabelled.Position = later
	for name, c := range map[string]struct {
		polka *Proof
		want  string
	}{
		"later":             {s.proof(later, "y", 0, 1, 2), "y"},
		"earlier":           {s.proof(Position{0, Prevote}, "y", 0, 1, 2), ""},
		"too small":         {s.proof(later, "y", 0, 1), ""},
		"for another value": {s.proof(later, "z", 0, 1, 2), ""},
		"relabelled":        {relabelled, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.lock(1, "x")
			s.enter(4)
			s.propose(4, "y", c.polka)
			s.expect(Position{4, Prevote}, c.want)
		})
	}
}

// A polka kept back from an earlier round must not turn a member that is not
// locked against the leader, or its keeper could spoil round after round.
func TestAnOldPolkaIsNotALock(t *testing.T) {
	s := newScript(t)
	s.enter(1)
	s.hear(0, &Message{Status: Status{Proof: s.proof(Position{0, Prevote}, "x", 0, 1, 2)}, Value: []byte("x")})
	s.propose(1, "y", nil)
	s.expect(Position{1, Prevote}, "y")
}

func TestALeaderProposesItsBestPolkaAgain(t *testing.T) {
	s := newScript(t)
	s.lock(0, "x")
	s.restart()
	s.valid, s.asked = false, 0
	s.enter(3)
	s.expect(Position{3, Prevote}, "x")
	s.wait(firstPause)
	if m := s.told(0); string(m.Value) != "x" || !m.Proof.proves(s.hash("x")) || s.member.Wanted() || s.asked > 0 {
		t.Fatalf("it sent %q, having asked Valid %d times", m.Value, s.asked)
	}
}

func TestValidIsNotAskedAboutAPolka(t *testing.T) {
	s := newScript(t)
	s.valid = false
	s.enter(1)
	s.propose(1, "x", s.proof(Position{0, Prevote}, "x", 0, 1, 2))
	if s.expect(Position{1, Prevote}, "x"); s.asked > 0 {
		t.Fatal("Valid was asked")
	}
}

func TestValidMayChangeItsMind(t *testing.T) {
	s := newScript(t)
	s.valid = false
	s.propose(0, "x", nil)
	if s.wait(time.Hour); len(s.out.Sends) > 0 || !s.out.WakeAt.IsZero() || s.asked != 1 {
		t.Fatal("an invalid proposal woke it")
	}
	s.enter(0)
	s.expect(Position{}, "")
	s.valid = true
	s.wait(s.out.WakeAt.Sub(s.now))
	s.expect(Position{0, Prevote}, "x")
}

func TestOnlyTheLeaderProposes(t *testing.T) {
	s := newScript(t)
	m := s.status(1, Position{0, Prevote}, "x")
	m.Value = []byte("x")
	s.hear(1, m)
	s.expect(Position{}, "")
}

func TestAnEarlyProposalIsKept(t *testing.T) {
	s := newScript(t)
	s.propose(5, "x", nil)
	s.expect(Position{}, "")
	s.hear(2, &Message{Status: Status{Position: Position{Round: 5}}})
	s.expect(Position{5, Prevote}, "x")
}

func TestBadVotesDoNotCount(t *testing.T) {
	s := newScript(t)
	s.propose(0, "x", nil)
	otherKey := s.all[1]
	otherKey.Key[31]++
	m := s.status(1, Position{0, Prevote}, "x")
	m.Prevote = otherKey.Vote(m.Position, m.Prevote.Hash)
	s.hear(1, m)
	s.hear(0, s.status(0, m.Position, "x")) // a repeat
	s.member.Receive(s.now, quorum.PublicKey{1}, s.status(2, m.Position, "x"))
	s.expect(m.Position, "x")
	s.hear(2, s.status(2, m.Position, "x"))
	s.expect(Position{0, Precommit}, "x")
}

func TestAValueWithAQuorumIsFetched(t *testing.T) {
	s := newScript(t)
	s.propose(0, "what the leader told this member", nil)
	for seat := range 3 {
		s.hear(seat, s.status(seat, Position{0, Precommit}, "x"))
	}
	if want := s.told(1).Want; want == nil || *want != s.hash("x") {
		t.Fatal("it did not ask")
	}
	s.hear(0, &Message{Value: []byte("y")})
	s.hear(1, &Message{Value: []byte("x")})
	s.restart()
	if value, _ := s.member.Decision(); string(value) != "x" {
		t.Fatalf("decided %q", value)
	}
}

func TestAStragglerIsGivenTheDecision(t *testing.T) {
	s := newScript(t)
	decision := &Message{Status: Status{Proof: s.proof(Position{7, Precommit}, "x", 0, 1, 2)}}
	if s.hear(0, decision); s.out.Sends[0].Message.Want == nil {
		t.Fatal("it did not ask for the value")
	}
	decision.Value = []byte("x")
	s.hear(0, decision)
	s.hear(1, &Message{})
	if m := s.told(1); string(m.Value) != "x" || !m.Proof.decides() {
		t.Fatalf("it answered %+v", m)
	}
	if s.hear(1, &Message{}); len(s.out.Sends) > 0 {
		t.Fatal("it sent the value twice at once")
	}
}

func TestAFloodChangesNothingAndIsNotKept(t *testing.T) {
	s := newScript(t)
	big := make([]byte, MaxValue)
	for round := range uint32(1000) {
		m := s.status(1, Position{round * 4_000_001, Precommit}, "x")
		m.Value = big
		if s.hear(1, m); s.out.Record != nil || len(s.out.Sends) > 0 {
			t.Fatal("one member moved it")
		}
	}
	for i := range 1000 {
		s.hear(1, s.status(1, Position{0, Precommit}, string(rune(i))))
	}
	if len(s.member.round.tallies) > 2 {
		t.Fatalf("%d tallies for one member's votes", len(s.member.round.tallies))
	}
}

func TestNewRefusesWhatDoesNotFit(t *testing.T) {
	s := newScript(t)
	s.lock(0, "x")
	otherKey, outsider := s.all[3], s.all[3]
	otherKey.Key[0]++
	outsider.Secret = quorum.NewSecret([32]byte{99})
	for name, c := range map[string]struct {
		config Config
		record []byte
	}{
		"another key's record": {otherKey, s.disk},
		"a torn record":        {s.all[3], s.disk[:len(s.disk)-1]},
		"an outsider":          {outsider, nil},
	} {
		if _, err := New(c.config, c.record); err == nil {
			t.Errorf("accepted %s", name)
		}
	}
}

// FuzzMessage checks that what decodes has one spelling, and that no single
// member's message can be harmful: the fuzzer has only that member's signature.
func FuzzMessage(f *testing.F) {
	all := configs(4, hashes{})
	hash, at := all[0].Hash([]byte("x")), Position{0, Precommit}
	vote := all[0].Vote(at, hash)
	proof := &Proof{at, hash, quorum.Certificate{Signers: 1, Signatures: []quorum.Signature{vote.Signature}}}
	f.Add(wire.Encode(&Message{}))
	f.Add(wire.Encode(&Message{Status{at, vote, vote, proof}, []byte("x"), &hash, true}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var m, untouched Message
		if wire.Decode(data, &m) != nil || wire.Decode(data, &untouched) != nil {
			return
		}
		if !bytes.Equal(wire.Encode(&m), data) {
			t.Fatal("two spellings")
		}
		a, _ := New(all[3], nil)
		a.Receive(time.Unix(1e9, 0), all[0].Roster[0], &m)
		a.Flush(time.Unix(2e9, 0))
		if a.own.Proof != nil || a.own.Round > 0 || !reflect.DeepEqual(m, untouched) {
			t.Fatalf("it came to %+v", a.own)
		}
	})
}

func TestEverySeatLeadsOnceAndNeighboursSeldomInARow(t *testing.T) {
	config, runs := configs(25, quorum.Ed25519())[0], 0
	for config.Generation = range 1000 {
		var led quorum.Seats
		for round := range uint32(25) {
			led = led.With(config.Leader(round))
		}
		if led.Len() != 25 {
			t.Fatalf("only %d seats lead in generation %d", led.Len(), config.Generation)
		}
		if max(config.Leader(0), config.Leader(1), config.Leader(2), config.Leader(3)) < 8 {
			runs++
		}
	}
	if runs > 20 {
		t.Errorf("the first eight seats have the first four turns in %d generations of 1,000", runs)
	}
}

// The last leader chooses the key's birth, and so its ID.
func TestTheOrderOfLeadersFollowsFromTheGenerationAlone(t *testing.T) {
	roster := make(quorum.Roster, 25)
	one, other := Config{Generation: 7, Roster: roster}, Config{Generation: 7, Roster: roster, Key: quorum.Hash{1, 2, 3}}
	for round := range uint32(len(roster)) {
		if one.Leader(round) != other.Leader(round) {
			t.Fatalf("the leader of round %d depends on the key", round)
		}
	}
}
