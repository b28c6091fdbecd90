package admission

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/quorum"
)

// The four anchors of a bench. Three make a certificate.
const (
	forgetful = iota
	holder
	absent
	hostile // it signs and keeps anything, and shows nothing
)

type bench struct {
	*chaintest.Builder
	anchors []*Issuer
	cut     int // is out of reach, unless it is negative
}

func newBench(t *testing.T) *bench {
	b := &bench{Builder: chaintest.New(chaintest.Config{}), cut: -1}
	b.Revise(func(terms *chain.Terms) {
		node := b.NewNode(address.Prefix{})
		terms.Anchors = append(slices.Clone(terms.Anchors), chain.Anchor{Signer: b.NewNode(address.Prefix{}).Key, Contact: node.Contact})
		terms.Threshold = 3
		if err := ticket.Deal(terms, limits, [32]byte{}); err != nil {
			t.Fatal(err)
		}
	})
	b.anchors = make([]*Issuer, 4)
	for seat := range b.anchors {
		b.start(seat, kv.NewMemory())
	}
	b.exchange()
	return b
}

func (b *bench) start(seat int, store kv.Store) {
	anchor := b.Network.Latest().Anchors[seat]
	b.anchors[seat] = NewIssuer(&env.Env{
		Net: b.Network, Self: anchor.Contact, Anchor: b.Secret(anchor.Signer), Store: store, Now: b.Now, Rand: rand.New(rand.NewPCG(1, 2)), Log: slog.New(slog.DiscardHandler),
	})
	b.anchors[seat].Changed()
}

// exchange carries the anchors' messages until there are none, and reports whether any gave out proofs.
func (b *bench) exchange() (drawn bool) {
	for busy := true; busy; {
		busy = false
		for seat, s := range b.anchors {
			for _, frame := range s.env.Frames(s.env.Now) {
				messages, _ := peer.Decode(frame.Data)
				to := slices.IndexFunc(b.anchors, func(other *Issuer) bool { return other.env.Self.Key == frame.To.Key })
				for _, m := range messages {
					if _, ok := m.(*peer.Drawn); ok {
						drawn = true
					} else if to >= 0 && to != b.cut && seat != b.cut {
						b.deliver(s, to, m)
						busy = true
					}
				}
			}
		}
	}
	return drawn
}

func (b *bench) deliver(sender *Issuer, to int, message peer.Message) {
	s, from := b.anchors[to], sender.env.Self.Key
	if to == hostile {
		s.env.Store = kv.NewMemory()
	}
	switch m := message.(type) {
	case *peer.Keep:
		s.Keep(from, m)
	case *peer.Kept:
		s.Kept(from, m)
	case *peer.AskTickets:
		s.AskTickets(from, m)
	case *peer.Tickets:
		s.Tickets(from, m)
	}
}

// certify makes a claim for the first slot of an address, with the first so many anchors' signatures.
func (b *bench) certify(node quorum.PublicKey, ip ticket.IP, signers int) ticket.Ticket {
	claim := limits.NewClaim(b.Network, b.Now, node, ip, 0)
	return ticket.Ticket{Claim: claim, Certificate: b.Certify(b.Network.Latest().Signers(), signers, claim.Digest(b.Network))}
}

// draws reports whether any of some anchors gives its proofs for a claim. One honest anchor's complete the hostile one's.
func (b *bench) draws(t ticket.Ticket, seats ...int) bool {
	for _, seat := range seats {
		b.anchors[seat].Draw(t.Node, &peer.Draw{Ticket: t})
	}
	return b.exchange()
}

// signs reports whether an anchor gives a node the first slot of an address that has answered for long enough.
func (s *Issuer) signs(node quorum.PublicKey, ip ticket.IP) bool {
	for end := s.env.Now.Add(limits.DialBack); !s.env.Now.After(end); s.env.Now = s.env.Now.Add(limits.Every()) {
		s.visit(node, &peer.Apply{IP: ip}, true)
	}
	return s.visit(node, &peer.Apply{IP: ip, Claim: new(limits.NewClaim(s.env.Net, s.env.Now, node, ip, 0))}, true) != nil
}

// Two nodes at one address ask for the same slot, one after the other. Only one honest anchor remembers the first, and on a later page than its first.
func TestAnAnchorWithAnEmptyDiskSignsNoSlotTwice(t *testing.T) {
	b, ip := newBench(t), ticket.IP{198, 51, 100, 1}
	b.cut = absent
	for i := range byte(peer.PageTickets + 1) {
		b.draws(b.certify(quorum.PublicKey{3}, ticket.IP{10, 0, 0, i}, 3), forgetful)
	}
	if !b.draws(b.certify(quorum.PublicKey{1}, ip, 3), forgetful) || b.anchors[forgetful].signs(quorum.PublicKey{2}, ip) {
		t.Fatal("with its disk, it does not give the slot to the first alone")
	}
	for _, b.cut = range []int{holder, -1} {
		b.start(forgetful, kv.NewMemory())
		b.exchange()
		s := b.anchors[forgetful]
		if s.signs(quorum.PublicKey{2}, ip) {
			t.Error("it has signed for a slot that is taken")
		}
		if waits := b.cut == holder; waits != slices.Equal(s.Awaited(), []chain.Contact{b.anchors[holder].env.Self}) || waits == s.signs(quorum.PublicKey{2}, ticket.IP{198, 51, 100, 2}) {
			t.Errorf("with anchor %d cut off, it waits for %v, and serves: %v", b.cut, s.Awaited(), s.serving())
		}
	}
}

// The first claim is kept back until the anchor that has forgotten it has signed the second too.
func TestOfTwoCertificatesForASlotOnlyOneIsDrawn(t *testing.T) {
	b, ip := newBench(t), ticket.IP{198, 51, 100, 1}
	b.cut = holder
	second := b.draws(b.certify(quorum.PublicKey{2}, ip, 3), forgetful)
	b.cut = -1
	if first := b.draws(b.certify(quorum.PublicKey{1}, ip, 3), forgetful, holder, absent); first || !second {
		t.Errorf("the claims have been drawn: %v and %v", first, second)
	}
}

func TestAHostileAnchorCannotMakeUpThatASlotIsTaken(t *testing.T) {
	b, ip := newBench(t), ticket.IP{198, 51, 100, 1}
	b.start(forgetful, kv.NewMemory())
	s, liar, invented := b.anchors[forgetful], b.anchors[hostile].env.Self.Key, b.certify(quorum.PublicKey{1}, ip, 2)
	s.Tickets(liar, &peer.Tickets{AskTickets: peer.AskTickets{Session: s.session}, Tickets: []ticket.Ticket{invented}})
	b.exchange()
	if s.Keep(liar, &peer.Keep{Ticket: invented}); !s.signs(quorum.PublicKey{2}, ip) {
		t.Error("it refuses a slot that is free")
	}
}

// Those that are heard see just what they would after a power cut beside one dead anchor, or at the start of a network, when they must go on.
func TestAnchorsThatAllRestartSignNoSlotTwice(t *testing.T) {
	b, ip := newBench(t), ticket.IP{198, 51, 100, 1}
	b.cut = absent
	b.draws(b.certify(quorum.PublicKey{1}, ip, 3), forgetful)
	b.cut = holder
	b.start(absent, b.anchors[absent].env.Store)
	b.start(hostile, kv.NewMemory())
	b.start(forgetful, kv.NewMemory())
	b.exchange()
	var err error
	if b.draws(b.certify(quorum.PublicKey{2}, ip, 3), forgetful) {
		err = errors.New("a second claim has been drawn for the slot")
	}
	knownbug.Expect(t, "DK7", "a second claim", err)
}

func TestAnAnchorGoesOnWithoutOneThatItsOperatorHasGivenUp(t *testing.T) {
	b := newBench(t)
	b.cut = absent
	b.start(forgetful, kv.NewMemory())
	b.anchors[forgetful].GoWithout([]quorum.PublicKey{b.anchors[absent].env.Self.Key})
	if b.exchange(); !b.anchors[forgetful].serving() {
		t.Error("it still waits")
	}
}

// An anchor that is set up afresh has the network file that it was given, and hears of later revisions only in time.
func TestAnAnchorWithAnOldNetworkFileSignsNoSlotTwice(t *testing.T) {
	b, ip := newBench(t), ticket.IP{198, 51, 100, 1}
	old := b.Network
	b.Revise(func(*chain.Terms) {})
	for _, s := range b.anchors {
		s.env.Net = b.Network
	}
	b.cut = absent
	if !b.draws(b.certify(quorum.PublicKey{1}, ip, 3), forgetful) {
		t.Fatal("the first claim is not drawn")
	}
	latest := b.Network
	b.cut, b.Network = -1, old
	b.start(forgetful, kv.NewMemory())
	b.exchange()

	s := b.anchors[forgetful]
	b.Network, s.env.Net = latest, latest
	s.Changed()
	s.catchUp() // as its timer would
	b.exchange()
	if s.signs(quorum.PublicKey{2}, ip) {
		t.Error("it has signed for a slot that is taken")
	}
	if !s.signs(quorum.PublicKey{2}, ticket.IP{198, 51, 100, 2}) {
		t.Error("it does not serve")
	}
}

// rivals gives the first anchor another revision than the rest, who issue a ticket under theirs. All then take the next.
func (b *bench) rivals() (issued ticket.Ticket, misled *chain.Network) {
	old := b.Network
	b.Revise(func(terms *chain.Terms) { terms.Expires = terms.Expires.Add(-time.Hour) })
	misled, b.Network = b.Network, old
	b.Revise()
	for _, s := range b.anchors {
		s.env.Net = b.Network
	}
	issued = b.certify(quorum.PublicKey{1}, ticket.IP{198, 51, 100, 1}, 3)
	b.anchors[holder].keep(issued)
	misled, _ = misled.Revise(b.Revise(func(terms *chain.Terms) { terms.Retires = b.Now.Add(24 * time.Hour) }))
	for _, s := range b.anchors {
		s.env.Net = b.Network
	}
	return issued, misled
}

func TestAnAnchorThatHadARivalRevisionCatchesUpAfterTheCure(t *testing.T) {
	b := newBench(t)
	_, b.Network = b.rivals()
	b.cut = absent // so that it cannot do without the holder
	b.start(forgetful, kv.NewMemory())
	if b.exchange(); len(b.anchors[forgetful].unheard()) > 1 {
		t.Errorf("it has yet to copy %v", b.anchors[forgetful].unheard())
	}
}

func TestATicketUnderARivalRevisionCountsEverywhereAfterTheCure(t *testing.T) {
	b := newBench(t)
	issued, misled := b.rivals()
	if !issued.Current(b.Network, b.Now) {
		t.Fatal("its holder would apply again")
	}
	knownbug.Expect(t, "LD16", "refuse", knownbug.If(!issued.Current(misled, b.Now), "those who had the other revision refuse it"))
}

// The anchor never signed the claim, and only keeps its certificate.
func TestAnyAnchorThatKeepsATicketHelpsToGiveItBack(t *testing.T) {
	b, node, ip := newBench(t), quorum.PublicKey{1}, ticket.IP{198, 51, 100, 1}
	b.draws(b.certify(node, ip, 3), holder)
	if b.anchors[absent].visit(node, &peer.Apply{IP: ip}, true) == nil {
		t.Error("it does not sign for the ticket's holder")
	}
	if b.anchors[absent].visit(quorum.PublicKey{2}, &peer.Apply{IP: ip}, true) != nil {
		t.Error("it signs for another node")
	}
}
