package membership_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/admission"
	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/leader"
	"github.com/lanternet/lanternet/internal/protocol/membership"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/recovery"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/term/termtest"
)

// start begins a run on a node's store as it stands.
func start(n *termtest.Node) *membership.Membership {
	n.Atlas.Seal()
	n.Atlas.Unseat()
	applicant := admission.NewApplicant(n.Env, netip.Addr{}, address.Prefix{})
	leaders := leader.New(n.Env, n.Atlas)
	m := membership.New(n.Env, n.Atlas, n.Trust, n.Repair, n.Ledger, n.Book, leaders, applicant, membership.Start{})
	m.Changed()
	return m
}

func signsMail(n *termtest.Node) bool {
	_, serving := n.Atlas.Serving()
	return serving
}

// restart starts the first members of a section of seven, and lets them copy from each other for a while.
func restart(t *testing.T, count int) ([]*termtest.Node, []*membership.Membership) {
	nodes, members := termtest.Nodes(t, 0, 7)[:count], []*membership.Membership{}
	for _, n := range nodes {
		members = append(members, start(n))
	}
	for range 100 {
		sent := make([][]atlastest.Sent, count)
		for i, n := range nodes {
			if ended := n.Repair.Flush(); ended {
				members[i].Copied()
			}
			sent[i] = n.Run(100 * time.Millisecond)
		}
		for _, n := range nodes {
			for i, from := range nodes {
				for _, question := range termtest.To[*peer.Compare](sent[i], n.Key) {
					n.Repair.Compare(from.Key, question)
				}
				for _, answer := range termtest.To[*peer.Contents](sent[i], n.Key) {
					n.Repair.Surveys.Contents(from.Key, answer)
				}
			}
		}
	}
	return nodes, members
}

func TestAfterAPowerCutABareQuorumSignsNothing(t *testing.T) {
	t.Parallel()
	nodes, members := restart(t, 5)
	for i, m := range members {
		if awaited := m.Awaited(); signsMail(nodes[i]) || !slices.Equal(awaited, nodes[i].Term.Roster[5:]) {
			t.Errorf("member %d is at stage %v, and awaits %v", i, m.Stage(), awaited)
		}
	}
}

func TestAMemberStopsSigningOnLateProofOfARollback(t *testing.T) {
	t.Parallel()
	nodes, members := restart(t, 6)
	n, m := nodes[0], members[0]
	if !signsMail(n) || m.Stage() != call.Member {
		t.Fatalf("with six of seven back it is at stage %v", m.Stage())
	}
	// The same node has had a run of which this disk knows nothing.
	twin := termtest.Nodes(t, 0, 7)[0]
	twin.Env.Rand.Uint64()
	lost := recovery.NewCounters(twin.Env)
	lost.Owe(n.Term.Members)
	lost.EndTurn(true)
	m.Shown(&termtest.To[*peer.Marked](twin.Run(0), nodes[1].Key)[0].Mark)
	if signsMail(n) || m.Stage() != call.CatchingUp || !term.LoadStanding(n.Env, n.Atlas).RolledBack {
		t.Errorf("it is at stage %v", m.Stage())
	}
}
