package handover_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/handoff"
	"github.com/lanternet/lanternet/internal/protocol/handover"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/leader"
	"github.com/lanternet/lanternet/internal/protocol/merge"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/recovery"
	"github.com/lanternet/lanternet/internal/protocol/registrant"
	"github.com/lanternet/lanternet/internal/protocol/roster"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/term/termtest"
	"github.com/lanternet/lanternet/quorum"
)

// member has a handover, and its sources, without the rest of a node.
type member struct {
	*termtest.Node
	*handover.Handover
	handover.Sources
}

func (*member) ApproachSeat(*peer.Tree) {}

// start begins a run on a node's store as it stands.
func start(n *termtest.Node) *member {
	p := n.Parts
	*p.Standing, p.Term.Phase = *term.LoadStanding(p.Env, p.Atlas), term.Serving
	s := handover.Sources{Health: health.New(p), Merge: merge.New(p, nil), Giver: handoff.NewGiver(p)}
	disk := recovery.NewDisk(p, true, recovery.Without{})
	s.Recovery = recovery.New(p, disk, recovery.NewCounters(p.Env), s.Health, nil)
	s.Roster = roster.New(p, s.Health, s.Merge)
	s.Leaders, s.Register = leader.New(p.Env, p.Atlas), registrant.New(p)
	m := &member{Node: n, Sources: s}
	m.Handover = handover.New(p, s, m)
	p.Atlas.Activate()
	m.Activate()
	return m
}

func (m *member) signsMail() bool {
	_, serving := m.Atlas.Serving()
	return serving
}

func (m *member) receive(from quorum.PublicKey, message peer.Message) {
	switch message := message.(type) {
	case *peer.Prepare:
		m.Prepare(from, message)
	case *peer.Level:
		m.Level(from, message)
	case *peer.Ready:
		m.Ready(from, message)
	case *peer.Close:
		m.Close(from, message)
	case *peer.Report:
		m.Report(from, message)
	case *peer.Preview:
		m.Preview(from, message)
	case *peer.Ballot:
		m.Ballot(from, message)
	case *peer.LinkVote:
		m.LinkVote(from, message)
	case *peer.Linked:
		m.Linked(from, message)
	}
}

// run delivers some members' messages to each other, a tenth of a second after they are sent.
func run(members []*member, d time.Duration) {
	const step = 100 * time.Millisecond
	for range d / step {
		sent := make([][]atlastest.Sent, len(members))
		for i, m := range members {
			if ended := m.Repair.Flush(); ended {
				m.Copied()
			}
			m.Flush()
			sent[i] = m.Run(step)
		}
		for _, m := range members {
			for i, from := range members {
				for _, message := range termtest.To[peer.Message](sent[i], m.Key) {
					m.receive(from.Key, message)
				}
			}
		}
	}
}

func notice(n *termtest.Node) *peer.Leave {
	leave := &peer.Leave{Node: n.Key}
	leave.Signature = n.Env.Sign(leave.Digest(n.Env.Net, n.Standing.Address))
	return leave
}

// request returns a Close with the Readies of some nodes.
func request(nodes []*termtest.Node) *peer.Close {
	c := &peer.Close{Key: nodes[0].Term.Ref}
	for _, n := range nodes {
		ready := peer.Ready{Node: n.Key}
		ready.Signature = n.Env.Sign(ready.Digest(n.Env.Net, c.Key.ID))
		c.Readies = append(c.Readies, ready)
	}
	return c
}

func TestItTakesAQuorumToReleaseALeaver(t *testing.T) {
	for up, released := range map[int]bool{7: true, 5: true, 4: false} {
		t.Run(fmt.Sprint(up, " of 7"), func(t *testing.T) {
			t.Parallel()
			nodes, members := termtest.Nodes(t, 0, 7), []*member{}
			for _, n := range nodes[:up] {
				m := start(n)
				m.Leave(notice(nodes[6]))
				members = append(members, m)
			}
			run(members, time.Minute)
			for seat, m := range members {
				next := m.Atlas.Own()
				if next.Ref != members[0].Atlas.Own().Ref || next.Roster.Has(nodes[6].Key) == released {
					t.Errorf("member %d has key %v, with %d members", seat, next.Ref, len(next.Roster))
				}
				if !released && !m.signsMail() {
					t.Errorf("member %d has sealed a key that can have no successor", seat)
				}
			}
		})
	}
}

func TestAKeyIsLeftInPeaceUntilItIsDueForRenewal(t *testing.T) {
	t.Parallel()
	nodes := termtest.Nodes(t, 0, 7)
	m, asker := start(nodes[0]), nodes[1].Key
	m.Prepare(asker, &peer.Prepare{Key: m.Term.Ref, Snapshot: peer.Tree{Root: m.Term.Root}})
	m.Flush()
	due := m.Term.Birth.Add(m.Env.Net.Params.Renewal)
	sent := m.Run(due.Sub(m.Env.Now) - time.Second)
	if len(termtest.To[*peer.Ready](sent, asker)) > 0 || m.Term.Agreement.Active() {
		t.Error("one member's Prepare has made it want a successor")
	}
	m.Run(2 * time.Second)
	if !m.Term.Agreement.Active() {
		t.Error("it wants no successor when the key is due")
	}
}

func TestAMemberSealsOnAQuorumsRequestAndForGood(t *testing.T) {
	t.Parallel()
	nodes := termtest.Nodes(t, 0, 7)
	m, asker := start(nodes[0]), nodes[1].Key
	reports := func(signers []*termtest.Node) []*peer.Report {
		m.Close(asker, request(signers))
		return termtest.To[*peer.Report](m.Run(0), asker)
	}
	if len(reports(nodes[:4])) > 0 || !m.signsMail() {
		t.Fatal("it has sealed on the request of too few")
	}
	first := reports(nodes[:5])
	if len(first) != 1 || m.signsMail() {
		t.Fatalf("it has sent %d reports, and signs mail: %v", len(first), m.signsMail())
	}
	m = start(nodes[0])
	if m.signsMail() {
		t.Fatal("it signs mail again after a restart")
	}
	if again := reports(nodes[:1]); len(again) != 1 || again[0].State.Root != first[0].State.Root {
		t.Errorf("after a restart it reports %v", again)
	}
}
