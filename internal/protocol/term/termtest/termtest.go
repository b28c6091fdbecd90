// Package termtest gives the owners of membership's jobs their surroundings, so that each can be tested alone.
package termtest

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/admission"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/directory"
	"github.com/lanternet/lanternet/internal/protocol/leader"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/quorum"
)

// Node is a member that serves under its section's key. Nothing but the owner under test sets timers on it.
type Node struct {
	term.Parts
	Key   quorum.PublicKey
	Space *space.Accounts

	t    testing.TB
	port atlastest.Node
}

// Nodes returns the members of a section under each prefix of some length, in tree order and by seat.
// Each section is one member above its least size, and one under its greatest.
func Nodes(t testing.TB, depth, seats int) (nodes []*Node) {
	t.Helper()
	for _, n := range atlastest.Nodes(t, depth, seats) {
		e, a := n.Env, n.Atlas
		limits := space.Limits{Disk: 1 << 30, Mailbox: 1 << 20}
		p := term.Parts{
			Env: e, Atlas: a, Ledger: stream.Open(e.Net, e.Store), Book: allowance.New(e.Self.Key, limits.Waiting()),
			Door: admission.NewDoor(e), Standing: term.LoadStanding(e, a), Term: term.New(e, a),
		}
		p.Trust = trust.New(e, a, relay.New(e, a, leader.New(e, a)), directory.Open(e, a, nil), nil)
		accounts := space.Open(p.Ledger, limits)
		p.Repair = repair.New(e, a, p.Trust, p.Ledger, p.Book, accounts)
		p.Term.Begin(*a.Own())
		p.Repair.Rebase(p.Term.Ref)
		p.Term.Phase, p.Term.Agreement = term.Serving, p.Term.LoadVotes(nil)
		nodes = append(nodes, &Node{p, e.Self.Key, accounts, t, n})
	}
	return nodes
}

// Run ends the node's turn, lets some time pass, and returns what the node has sent. None of that arrives.
func (n *Node) Run(d time.Duration) []atlastest.Sent {
	n.t.Helper()
	return n.port.Run(n.t, d)
}

// Hello returns what a member of the node's section says that serves.
func (n *Node) Hello() *peer.Hello { return &peer.Hello{Head: n.Term.Ref, Serving: true, Able: true} }

// To returns the messages of one kind that were sent to a node.
func To[M peer.Message](sent []atlastest.Sent, to quorum.PublicKey) (messages []M) {
	for _, s := range sent {
		if m, ok := s.Message.(M); ok && s.To == to {
			messages = append(messages, m)
		}
	}
	return messages
}
