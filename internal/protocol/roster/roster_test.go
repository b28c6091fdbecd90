package roster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/merge"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/roster"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/term/termtest"
	"github.com/lanternet/lanternet/quorum"
)

// member is the first of a section of seven, which has a sibling.
type member struct {
	*termtest.Node
	*roster.Roster
	detector *health.Detector
	nodes    []*termtest.Node
}

func newMember(t *testing.T) *member {
	t.Parallel()
	nodes := termtest.Nodes(t, 1, 7)
	m := &member{Node: nodes[0], detector: health.New(nodes[0].Parts), nodes: nodes}
	m.Roster = roster.New(m.Parts, m.detector, merge.New(m.Parts, nil))
	m.Begin()
	m.detector.Follow(m.Term.Peers())
	m.Follow(m.Term.Peers())
	return m
}

// kill lets some time pass in which the last members do not answer.
func (m *member) kill(dead int, d time.Duration) {
	for range d / time.Second {
		for seat, n := range m.nodes[1:7] {
			m.detector.Probe(n.Key)
			if seat < 6-dead {
				m.detector.Heard(n.Key, n.Hello())
			}
		}
		m.Run(time.Second)
	}
}

func notice(leaver, signer *termtest.Node) *peer.Leave {
	leave := &peer.Leave{Node: leaver.Key}
	leave.Signature = signer.Env.Sign(leave.Digest(leaver.Env.Net, leaver.Standing.Address))
	return leave
}

func TestWhoIsDueForEviction(t *testing.T) {
	silence := chain.DefaultParams().Silence
	for name, c := range map[string]struct {
		dead int
		time time.Duration
		due  int
	}{
		"nobody before a silence is over":    {2, silence - time.Second, 0},
		"the dead after that":                {2, silence, 2},
		"nobody if it may be cut off itself": {3, 2 * silence, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMember(t)
			m.kill(c.dead, c.time)
			if due := m.Evictor.Assess(); !slices.Equal(due, m.Term.Roster[7-c.due:]) {
				t.Errorf("%d members are due, want the last %d", len(due), c.due)
			}
		})
	}
}

func TestAMemberThatAHandoverMissedIsEvictedOnlyIfItIgnoresTheRollCall(t *testing.T) {
	m := newMember(t)
	var p successor.Proposal
	for _, key := range m.Term.Roster[:5] {
		p.Readies = append(p.Readies, peer.Ready{Node: key})
	}
	m.NoteDecision(&p)
	honest, ignoring := m.nodes[5], m.nodes[6]
	for range health.IdleSilences * m.Env.Net.Params.Silence / term.Tick(m.Env) {
		if due := m.Evictor.Assess(); len(due) > 0 {
			t.Fatalf("%d members are due too early", len(due))
		}
		m.RollCall.CallMembers()
		for _, c := range termtest.To[*peer.RollCall](m.Run(0), honest.Key) {
			answer := &peer.Present{Signature: honest.Env.Sign(c.Digest(m.Env.Net))}
			m.RollCall.Present(honest.Key, answer)
			m.RollCall.Present(ignoring.Key, answer)
		}
	}
	if due := m.Evictor.Assess(); !slices.Equal(due, []quorum.PublicKey{ignoring.Key}) {
		t.Errorf("%v are due", due)
	}
}

func TestGenuineNoticesCountOnceAndMayForceAMerge(t *testing.T) {
	m := newMember(t)
	first, second, stranger := m.nodes[1], m.nodes[2], m.nodes[7]
	if m.AddLeave(notice(first, second)) || m.AddLeave(notice(stranger, stranger)) || m.Releasable() {
		t.Error("a false notice, or a stranger's, is taken")
	}
	if !m.AddLeave(notice(first, first)) || m.AddLeave(notice(first, first)) {
		t.Error("a notice must count just once")
	}
	if wish, _ := m.Wish(); wish != chain.Change || !m.Releasable() {
		t.Errorf("with one leaver it wishes for %v", wish)
	}
	m.AddLeave(notice(second, second))
	if wish, wanted := m.Wish(); wish != chain.Ask || !wanted {
		t.Errorf("with too few staying it wishes for %v", wish)
	}
}

func TestANewcomerIsAdmissibleWhileItIsReachableAndKeepsAsking(t *testing.T) {
	m := newMember(t)
	newcomer, q := m.nodes[7], m.Candidates
	elsewhere := newcomer.Standing.JoinRequest(nil, quorum.Hash{})
	newcomer.Standing.Address = m.Term.Prefix.Fill(newcomer.Standing.Address)
	join := newcomer.Standing.JoinRequest(nil, quorum.Hash{})
	forged := *join
	forged.Contact.Endpoint = "mallory:1"
	if q.Add(newcomer.Key, elsewhere) || q.Add(newcomer.Key, &forged) || q.Add(m.nodes[1].Key, join) {
		t.Fatal("a request is taken that is for another section, forged or replayed")
	}
	clock := func(off time.Duration) func() {
		return func() { q.NoteClock(newcomer.Key, &peer.Hello{Stamp: m.Env.Now.Add(off).UnixMicro()}) }
	}
	for _, step := range []struct {
		name       string
		do         func()
		admissible int
	}{
		{"it has asked", func() { q.Add(newcomer.Key, join) }, 0},
		{"it was dialled back", func() { q.Reached(m.Env.Probes[0]) }, 1},
		{"its clock is wrong", clock(time.Hour), 0},
		{"its clock is right", clock(0), 1},
		{"it has stopped asking", func() { m.Run(2 * time.Minute) }, 0},
	} {
		step.do()
		q.Prune()
		if joins := q.Admissible(); len(joins) != step.admissible {
			t.Errorf("%s, and %d are admissible", step.name, len(joins))
		}
	}
}
