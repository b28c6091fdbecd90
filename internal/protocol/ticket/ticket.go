package ticket

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// IP is an IPv4 address. Those of IPv6 cost next to nothing, so they have no slots.
type IP [4]byte

// Claim is what the anchors sign. The applicant words it, since they agree on nothing among themselves.
type Claim struct {
	Under quorum.Hash // the ID of a revision of the network file
	Node  quorum.PublicKey
	// IP is the address that pays. The node may move away from it afterwards.
	IP IP
	// Slot is named here. If each anchor only counted, different majorities of them would sign more claims than any one.
	Slot            int
	Issued, Expires time.Time
}

// Code implements the canonical encoding.
func (m *Claim) Code(c *wire.Coder) {
	m.Under.Code(c)
	m.Node.Code(c)
	c.Fixed(m.IP[:])
	wire.Small(c, &m.Slot, MaxSlots-1)
	c.Time(&m.Issued)
	c.Time(&m.Expires)
}

// Digest returns what the anchors sign, which is also the input of the VRFs.
func (m *Claim) Digest(n *chain.Network) quorum.Hash { return n.Digest("ticket", m) }

// Proof is that of one VRF for a claim, or zero.
type Proof [ecvrf.ProofSize]byte

// Code implements the canonical encoding.
func (p *Proof) Code(c *wire.Coder) { c.Fixed(p[:]) }

// Ticket is a claim with the anchors' certificate and, once it has been drawn, a proof for each VRF key.
type Ticket struct {
	Claim
	Certificate quorum.Certificate
	Proofs      []Proof
}

// Code implements the canonical encoding.
func (t *Ticket) Code(c *wire.Coder) {
	t.Claim.Code(c)
	t.Certificate.Code(c)
	wire.List(c, &t.Proofs, maxKeys)
}

// Current reports whether neither the claim nor its revision has run out.
func (m *Claim) Current(n *chain.Network, at time.Time) bool {
	_, inForce := n.InForce(at, m.Under)
	return inForce && at.Before(m.Expires)
}

// Rules returns the revision that the claim is under, and its rules. Those are nil unless it is in force, and has tickets.
func (m *Claim) Rules(n *chain.Network, at time.Time) (*chain.Terms, *Rules) {
	terms, inForce := n.InForce(at, m.Under)
	if !inForce {
		return nil, nil
	}
	rules, _ := Of(terms)
	return terms, rules
}

// certified checks all of a ticket but its proofs, and returns the rules that it is under.
func (t *Ticket) certified(n *chain.Network, at time.Time) (*Rules, error) {
	if !t.Current(n, at) {
		return nil, errors.New("the ticket has expired, or its revision is not in force")
	}
	terms, rules := t.Rules(n, at)
	if rules == nil {
		return nil, errors.New("the ticket's revision has no tickets")
	}
	if err := n.VerifyAtLeast(terms.Threshold, terms.Signers(), t.Digest(n), &t.Certificate); err != nil {
		return nil, fmt.Errorf("the ticket's certificate: %w", err)
	}
	return rules, nil
}

// Draw returns a ticket with the proofs that an anchor can make. It makes none before the
// claim is certified, and so its slot is spent. Otherwise an applicant could look at a place, and decline it.
func (s Secrets) Draw(n *chain.Network, now time.Time, t Ticket) (Ticket, error) {
	if _, err := t.certified(n, now); err != nil {
		return t, err
	}
	input := t.Digest(n)
	t.Proofs = make([]Proof, len(s))
	for i, secret := range s {
		if secret != nil {
			t.Proofs[i] = Proof(ecvrf.Prove(secret, input[:]))
		}
	}
	return t, nil
}

// Gather takes the good proofs that t lacks from an anchor's answer, and reports whether t now has all.
func (t *Ticket) Gather(n *chain.Network, rules *Rules, proofs []Proof) bool {
	if t.Proofs == nil {
		t.Proofs = make([]Proof, len(rules.Keys))
	}
	input := t.Digest(n)
	for i, proof := range proofs[:min(len(proofs), len(t.Proofs))] {
		if t.Proofs[i] != (Proof{}) {
			continue
		}
		if good, _ := ecvrf.Verify(rules.Keys[i][:], proof[:], input[:]); good {
			t.Proofs[i] = proof
		}
	}
	return !slices.Contains(t.Proofs, Proof{})
}

// Place checks a ticket, and returns the first bits of its node's address. They are enough to fix
// its section at any depth. The node draws the rest anew for each admission, so that no notice of leaving holds twice.
func (t *Ticket) Place(n *chain.Network, at time.Time) (address.Prefix, error) {
	rules, err := t.certified(n, at)
	if err != nil {
		return address.Prefix{}, err
	}
	// With fewer, each that was left out would be another draw.
	if len(t.Proofs) != len(rules.Keys) {
		return address.Prefix{}, errors.New("the ticket lacks a proof")
	}
	input, outputs := t.Digest(n), []byte(nil)
	for i, proof := range t.Proofs {
		good, output := ecvrf.Verify(rules.Keys[i][:], proof[:], input[:])
		if !good {
			return address.Prefix{}, errors.New("one of the ticket's proofs is false")
		}
		outputs = append(outputs, output...)
	}
	place := n.Digest("place", wire.Func(func(c *wire.Coder) { c.Fixed(outputs) }))
	return address.Address(place).Prefix(chain.MaxDepth), nil
}

// Displaced returns who must make way for the holders of some tickets, out of a section's nodes in the order of its census.
//
// A seat must not outlast its ticket, or an attacker who never leaves would gather seats without end. But a node
// makes way only for a ticket that was issued after its own had expired, one for one, and never leaves fewer than floor. So
// nobody is displaced while the anchors are down, however often the holders of old tickets come and go.
func Displaced(nodes []chain.Node, floor int, tickets []*Ticket) (displaced []quorum.PublicKey) {
	for _, t := range tickets {
		if t == nil || len(nodes)-len(displaced) <= floor {
			continue
		}
		i := slices.IndexFunc(nodes, func(node chain.Node) bool {
			return !node.Expires.After(t.Issued) && !slices.Contains(displaced, node.Key)
		})
		if i >= 0 {
			displaced = append(displaced, nodes[i].Key)
		}
	}
	return displaced
}
