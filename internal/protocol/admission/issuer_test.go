package admission

import (
	"log/slog"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/quorum"
)

// The simulator has the whole exchange, in admission_test.go. These are for what only a hostile applicant, or weeks, would show.

var limits = ticket.DefaultLimits()

func newIssuer(t *testing.T) *Issuer {
	b := chaintest.New(chaintest.Config{})
	b.Revise(func(terms *chain.Terms) {
		if err := ticket.Deal(terms, limits, [32]byte{}); err != nil {
			t.Fatal(err)
		}
	})
	anchor := b.Network.Latest().Anchors[0]
	s := NewIssuer(&env.Env{
		Net: b.Network, Self: anchor.Contact, Anchor: b.Secret(anchor.Signer), Store: kv.NewMemory(), Now: b.Now, Log: slog.New(slog.DiscardHandler),
	})
	s.Intact()
	return s
}

// visit applies, has the dial succeed or not, and returns the claim that the anchor then signs, if any.
func (s *Issuer) visit(from quorum.PublicKey, m *peer.Apply, answers bool) (signed *ticket.Claim) {
	s.Apply(from, m)
	for _, contact := range s.env.Probes {
		if answers {
			s.Reached(contact)
		}
	}
	s.env.Probes = nil
	for _, frame := range s.env.Frames(s.env.Now) {
		messages, _ := peer.Decode(frame.Data)
		for _, message := range messages {
			if claim := message.(*peer.Dialled).Claim; claim != nil {
				signed = claim
			}
		}
	}
	return signed
}

func TestAnAnchorSignsOnlyForWhomItHasJustDialledThere(t *testing.T) {
	s, node, paid, other := newIssuer(t), quorum.PublicKey{1}, ticket.IP{198, 51, 100, 1}, ticket.IP{198, 51, 100, 2}
	for end := s.env.Now.Add(limits.DialBack); !s.env.Now.After(end); s.env.Now = s.env.Now.Add(limits.Every()) {
		s.visit(node, &peer.Apply{IP: paid}, true)
	}
	claim := func(node quorum.PublicKey, ip ticket.IP) *peer.Apply {
		return &peer.Apply{IP: paid, Claim: new(limits.NewClaim(s.env.Net, s.env.Now, node, ip, 0))}
	}
	if s.visit(quorum.PublicKey{2}, claim(quorum.PublicKey{2}, paid), false) != nil {
		t.Error("a node that is not at an address has spent its credit")
	}
	if s.visit(node, claim(node, other), true) != nil {
		t.Error("one address has paid for another's slot")
	}
	if s.visit(node, claim(quorum.PublicKey{2}, paid), true); s.visit(node, claim(node, paid), true) == nil {
		t.Error("the credit has gone to a node that was not dialled")
	}
}

// Were the anchor to lose power before the sync, it could sign for the slot again.
func TestAnAnchorsSignatureWaitsForTheSync(t *testing.T) {
	s, node, ip := newIssuer(t), quorum.PublicKey{1}, ticket.IP{198, 51, 100, 1}
	for end := s.env.Now.Add(limits.DialBack); !s.env.Now.After(end); s.env.Now = s.env.Now.Add(limits.Every()) {
		s.visit(node, &peer.Apply{IP: ip}, true)
	}
	s.Apply(node, &peer.Apply{IP: ip, Claim: new(limits.NewClaim(s.env.Net, s.env.Now, node, ip, 0))})
	s.Reached(s.env.Probes[0])
	signed := false
	for _, frame := range s.env.Frames(s.env.Now) {
		messages, _ := peer.Decode(frame.Data)
		for _, message := range messages {
			if message.(*peer.Dialled).Claim == nil {
				continue
			}
			if signed = true; !frame.Durable {
				t.Error("the signature does not wait for the sync")
			}
		}
	}
	if !signed {
		t.Error("the anchor has not signed")
	}
}

func TestAnAnchorForgetsAddressesThatHaveGone(t *testing.T) {
	s := newIssuer(t)
	const each = 100
	for round := range byte(6) {
		for i := range byte(each) {
			s.visit(quorum.PublicKey{1}, &peer.Apply{IP: ticket.IP{198, 51, round, i}}, true)
		}
		s.env.Now = s.env.Now.Add(2 * limits.Lifetime)
	}
	accounts, first := 0, kv.Key(kv.Accounts)
	s.env.Store.Scan(first, kv.Beyond(first), func(_, _ []byte) bool { accounts++; return true })
	if accounts < each || accounts > 2*each {
		t.Errorf("it holds %d accounts, of which %d are in use", accounts, each)
	}
}
