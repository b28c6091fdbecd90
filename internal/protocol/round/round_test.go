package round_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/atlas/atlastest"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/round"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/term/termtest"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// section is seven members that run rounds, and nothing else. The first is also the sender.
type section struct {
	t      *testing.T
	nodes  []*termtest.Node
	rounds []*round.Rounds
}

func newSection(t *testing.T) *section {
	t.Parallel()
	s := &section{t: t, nodes: termtest.Nodes(t, 0, 7)}
	for _, n := range s.nodes {
		s.rounds = append(s.rounds, round.New(n.Env, n.Atlas, n.Trust, n.Repair, n.Ledger, n.Book, n.Space))
	}
	return s
}

// store has a member store the first message to a recipient, and returns the request for its round.
func (s *section) store(coordinator int, recipient byte, payload string) *round.Request {
	sender := s.nodes[0].Env
	between := mail.Stream{Sender: sender.Self.Key, Recipient: address.Address{recipient}}
	message, position := mail.NewMessage(sender.Net, sender.Secret, between, mail.Position{}, []byte(payload))
	update := &stream.Update{Stream: between, Messages: []mail.Message{message}}
	if _, err := s.nodes[coordinator].Ledger.Apply(update, mail.Position{}); err != nil {
		s.t.Fatal(err)
	}
	return &round.Request{Stream: between, Position: position}
}

// certify has a member store a stream's first message and coordinate its round. It returns the attestation, or nil.
func (s *section) certify(coordinator int, payload string) (attestation *mail.Attestation) {
	request := s.store(coordinator, 1, payload)
	request.Done = func(a *mail.Attestation, _ error) { attestation = a }
	s.rounds[coordinator].Ask(request)
	for range 100 {
		for i, from := range s.nodes {
			s.rounds[i].Flush()
			for _, sent := range from.Run(100 * time.Millisecond) {
				s.deliver(from.Key, sent)
			}
		}
	}
	return attestation
}

func (s *section) deliver(from quorum.PublicKey, sent atlastest.Sent) {
	to := slices.IndexFunc(s.nodes, func(n *termtest.Node) bool { return n.Key == sent.To })
	if to < 0 {
		return
	}
	switch m := sent.Message.(type) {
	case *peer.Propose:
		s.rounds[to].Propose(from, m)
	case *peer.Vote:
		s.rounds[to].Vote(from, m)
	case *peer.Decline:
		s.rounds[to].Decline(from, m)
	}
}

// part returns some of the members, cut off from the rest.
func (s *section) part(from, to int) *section {
	return &section{s.t, s.nodes[from:to], s.rounds[from:to]}
}

func TestACertificateTakesAQuorumThatHasNotSealed(t *testing.T) {
	for sealed, certified := range map[int]bool{0: true, 2: true, 3: false} {
		t.Run(fmt.Sprint(sealed, " sealed"), func(t *testing.T) {
			s := newSection(t)
			for _, n := range s.nodes[7-sealed:] {
				n.Atlas.Seal()
			}
			a, n := s.certify(0, "hello"), s.nodes[0]
			if (a != nil) != certified {
				t.Fatalf("certified: %v", !certified)
			}
			if certified && a.Check(n.Env.Net, n.Term.Trusted, n.Term.Roster.Quorum()) != nil {
				t.Error("the certificate does not verify")
			}
		})
	}
}

func TestNoTwoMessagesAreCertifiedForOneNumber(t *testing.T) {
	s := newSection(t)
	if s.part(0, 5).certify(0, "one") == nil {
		t.Fatal("a quorum does not certify the first")
	}
	if s.certify(6, "another") != nil {
		t.Error("a member that missed the first has had a rival certified")
	}
}

func TestAChanceBunchOfRequestsDoesNotWaitForARoundToEnd(t *testing.T) {
	s := newSection(t)
	for range 8 {
		s.certify(0, "so that a round is known to take 100 ms or more")
	}
	coordinator, node := s.rounds[0], s.nodes[0]
	var waits []time.Duration
	for i := range byte(6) {
		request, asked := s.store(0, 2+i, "one of a bunch"), node.Env.Now
		coordinator.Ask(request)
		for coordinator.Flush(); !request.Proposed() && node.Env.Now.Sub(asked) < time.Second; coordinator.Flush() {
			node.Run(time.Millisecond) // and no vote comes
		}
		waits = append(waits, node.Env.Now.Sub(asked))
	}
	if slices.Max(waits[:4]) > 0 || waits[4] == 0 || waits[5] <= waits[4] || waits[5] > 50*time.Millisecond {
		t.Errorf("the requests waited %v, and not four for nothing and two for a growing part of a round", waits)
	}
}
