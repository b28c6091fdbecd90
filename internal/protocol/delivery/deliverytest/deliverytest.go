// Package deliverytest gives the parts of the message path their surroundings, so that each can be tested alone.
package deliverytest

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/delivery"
	"github.com/lanternet/lanternet/internal/protocol/directory"
	"github.com/lanternet/lanternet/internal/protocol/leader"
	"github.com/lanternet/lanternet/internal/protocol/passes"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/internal/protocol/repair"
	"github.com/lanternet/lanternet/internal/protocol/restore"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/internal/protocol/space"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/trust"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Limits are those of every node.
var Limits = space.Limits{Disk: 1 << 30, Mailbox: 1 << 20}

// Node is a member that serves its section. What it sends never arrives, unless a test hands it over.
type Node struct {
	*delivery.Member
	Key quorum.PublicKey
	// Touched, if set, hears of each change to a box.
	Touched func(slot stream.Slot, before, after *stream.Entry)

	t    testing.TB
	port atlastest.Node
}

// Section is the members of one section, by seat.
type Section []*Node

// Sections returns the sections 0 and 1.
func Sections(t testing.TB, seats int) (zero, one Section) {
	t.Helper()
	var nodes Section
	for _, port := range atlastest.Nodes(t, 1, seats) {
		nodes = append(nodes, newNode(t, port))
	}
	return nodes[:seats], nodes[seats:]
}

func newNode(t testing.TB, port atlastest.Node) *Node {
	e, a := port.Env, port.Atlas
	p := delivery.Parts{
		Env: e, Atlas: a, Leaders: leader.New(e, a), Ledger: stream.Open(e.Net, e.Store),
		Book: allowance.New(e.Self.Key, Limits.Waiting()), Passes: passes.Open(e), Restores: restore.Open(e, a),
	}
	p.Space, p.Relay = space.Open(p.Ledger, Limits), relay.New(e, a, p.Leaders)
	p.Trust = trust.New(e, a, p.Relay, directory.Open(e, a, nil), nil)
	p.Repair = repair.New(e, a, p.Trust, p.Ledger, p.Book, p.Space)
	p.Rounds = round.New(e, a, p.Trust, p.Repair, p.Ledger, p.Book, p.Space)
	n := &Node{Member: &delivery.Member{Parts: p}, Key: e.Self.Key, t: t, port: port}
	p.Ledger.Changed = func(slot stream.Slot, before, after *stream.Entry) {
		p.Space.Changed(before, after)
		if n.Touched != nil {
			n.Touched(slot, before, after)
		}
	}
	return n
}

// Run ends the node's turn, lets some time pass, and returns what the node has sent.
func (n *Node) Run(d time.Duration) []atlastest.Sent {
	n.t.Helper()
	return n.port.Run(n.t, d)
}

// Heard takes the events that have been queued for a call.
func (n *Node) Heard(id call.ID) (events []call.Event) {
	for _, reply := range n.Env.Replies {
		if reply.Call == id {
			events = append(events, reply.Event)
		}
	}
	n.Env.Replies = slices.DeleteFunc(n.Env.Replies, func(r call.Reply) bool { return r.Call == id })
	return events
}

// Refusal takes a call's events, and returns why the call was refused, or nil.
func (n *Node) Refusal(id call.ID) error {
	for _, event := range n.Heard(id) {
		if refused, ok := event.(call.Refused); ok {
			return refused.Reason
		}
	}
	return nil
}

// Identity returns the identity with some name whose address is in the section.
func (s Section) Identity(name string) *quorum.Secret {
	for try := 0; ; try++ {
		secret := quorum.NewSecret(sha256.Sum256(fmt.Append(nil, name, "/", try)))
		if s[0].Atlas.Own().Prefix.Contains(mail.AddressOf(secret.Public())) {
			return secret
		}
	}
}

// Attest has these members sign a claim, whether or not they are a quorum.
func (s Section) Attest(claim mail.Claim) *mail.Attestation {
	own := s[0].Atlas.Own()
	a := &mail.Attestation{Claim: claim, Key: own.Ref}
	digest := a.Digest(s[0].Env.Net)
	tally := s[0].Env.Net.NewTally(own.Roster, digest)
	for _, n := range s {
		tally.Add(n.Key, n.Env.Sign(digest))
	}
	a.Certificate, _ = tally.Certificate(len(s))
	return a
}

// Mail is the start of a stream, with the certificate of its source.
type Mail struct {
	mail.Stream
	Messages    []mail.Message
	Head        mail.Position
	Certificate *mail.Attestation
}

// Write returns a stream of the present epoch, which the section has certified.
func (s Section) Write(sender, recipient *quorum.Secret, payloads ...string) Mail {
	e := s[0].Env
	m := Mail{Stream: mail.Stream{
		Sender: sender.Public(), Recipient: mail.AddressOf(recipient.Public()),
		Nonce: mail.Dated([8]byte{}, mail.EpochAt(e.Net, e.Now)),
	}}
	for _, payload := range payloads {
		message, head := mail.NewMessage(e.Net, sender, m.Stream, m.Head, []byte(payload))
		m.Messages, m.Head = append(m.Messages, message), head
	}
	m.Certificate = s.Attest(mail.Claim{Box: mail.Outbox, Stream: m.Stream, Position: m.Head})
	return m
}

// Store puts mail in one of the node's boxes.
func (n *Node) Store(box mail.Box, m Mail) {
	n.t.Helper()
	update, attested := &stream.Update{Box: box, Stream: m.Stream, Messages: m.Messages}, mail.Position{}
	if box == mail.Inbox {
		update.Attestation, attested = m.Certificate, m.Head
	}
	n.Ledger.Signatures.Vet(update)
	if _, err := n.Ledger.Apply(update, attested); err != nil {
		n.t.Fatal(err)
	}
}
