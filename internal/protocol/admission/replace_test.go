package admission

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/quorum"
)

// answer has a node answer every anchor's dials for as long as a ticket takes.
func (b *bench) answer(node quorum.PublicKey, ip ticket.IP) {
	for end := b.Now.Add(limits.DialBack + time.Hour); b.Now.Before(end); {
		b.Advance(limits.Every())
		for _, s := range b.anchors {
			s.env.Now = b.Now
			s.visit(node, &peer.Apply{IP: ip}, true)
		}
	}
}

// allSign reports whether each of some anchors signs a claim.
func (b *bench) allSign(claim ticket.Claim, seats ...int) bool {
	for _, seat := range seats {
		signed := b.anchors[seat].visit(claim.Node, &peer.Apply{IP: claim.IP, Claim: &claim}, true)
		if signed == nil || *signed != claim {
			return false
		}
	}
	return true
}

// The hostile anchor completes each certificate. Whichever honest anchor is cut off, one place is drawn.
func TestOfAClaimAndItsReplacementOnlyOneIsDrawn(t *testing.T) {
	node, ip := quorum.PublicKey{1}, ticket.IP{198, 51, 100, 1}
	for cut := range hostile {
		for _, drawnFirst := range []bool{false, true} {
			b := newBench(t)
			b.cut = cut
			b.answer(node, ip)
			first := b.certify(node, ip, 3)
			if !b.allSign(first.Claim, forgetful, holder) || drawnFirst && !b.draws(first, forgetful, holder) {
				t.Fatal("the first claim is refused")
			}
			b.answer(node, ip)
			if b.allSign(b.certify(quorum.PublicKey{2}, ip, 3).Claim, forgetful) {
				t.Fatal("another node has replaced the claim")
			}
			second := b.certify(node, ip, 3)
			if replaced := b.allSign(second.Claim, forgetful, holder); replaced == drawnFirst {
				t.Fatalf("the first claim is drawn: %v, and replaced: %v", drawnFirst, replaced)
			}
			if !drawnFirst && b.draws(first, forgetful, holder, absent) {
				t.Errorf("with anchor %d cut off, a claim that was replaced is drawn", cut)
			}
			if b.cut = -1; b.draws(second, forgetful, holder) == drawnFirst {
				t.Errorf("both claims are drawn, or neither: %v", drawnFirst)
			}
		}
	}
}

func TestAnAnchorGivesATicketBackAtAnotherAddress(t *testing.T) {
	b, node, moved := newBench(t), quorum.PublicKey{1}, &peer.Apply{IP: ticket.IP{198, 51, 100, 2}}
	held := b.certify(node, ticket.IP{198, 51, 100, 1}, 3)
	b.anchors[holder].visit(node, moved, true) // so that its index is older than the ticket
	b.draws(held, holder)
	b.start(forgetful, b.anchors[forgetful].env.Store)
	b.exchange()
	for _, seat := range []int{forgetful, holder} {
		if signed := b.anchors[seat].visit(node, moved, true); signed == nil || *signed != held.Claim {
			t.Errorf("anchor %d signs %v", seat, signed)
		}
		if b.anchors[seat].visit(quorum.PublicKey{2}, moved, true) != nil {
			t.Errorf("anchor %d signs for another node", seat)
		}
	}
}
