package register_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/register/entry"
)

func TestAnAnchorKeepsNoEntryThatTooFewHaveSigned(t *testing.T) {
	a, s := known(t)
	forged := a.entered(s.renewal(2))
	forged.Certificate.Signers, forged.Certificate.Signatures = 0b11, forged.Certificate.Signatures[:2]
	a.tell(s.Roster[0], forged)
	a.settle()
	claim := s.renewal(1)
	s.file(claim)
	a.settle()
	s.demand(claim, everyAnchor)
}

func TestAnAnchorsSignatureWaitsForItsDisk(t *testing.T) {
	a, s := known(t)
	n := a.all[0]
	n.keeper.Register(s.Roster[0], &peer.Register{Key: s.Ref, Claim: s.renewal(1)})
	if promised := n.Promised(); len(promised) != 1 || promised[0].Key != s.Roster[0] {
		t.Errorf("the turn has promises for %v, want one for the member", promised)
	}
}

// Three anchors have missed an entry. The fourth has it, and is slow.
func TestAnAnchorGivesTheOthersTimeToShowAnEntry(t *testing.T) {
	a, s := known(t)
	a.settle() // so that the copies after the start are over
	all, real := a.all, s.renewal(1)
	a.tell(s.Roster[0], a.entered(real), all[3])
	a.expire()
	a.all = all[:3]
	rival := s.renewal(2)
	s.file(rival)
	a.run(time.Second, 20*time.Millisecond)
	a.tell(all[3].Self.Key, a.entered(real))
	a.settle()
	if seats := a.signers(s)[rival.Statement.Digest(a.net)]; seats != 0 {
		t.Errorf("anchors %b have signed a rival", seats)
	}
}

func TestNobodyAsksForARefoundingInAMembersName(t *testing.T) {
	a, s := known(t)
	a.expire()
	forge := func() {
		word := entry.NewWord(a.net, s.secrets[0], entry.Stalled, s.Ref.ID, a.now)
		word.Key = s.Roster[3]
		a.tell(s.Roster[0], &peer.Register{Key: s.Ref, Stalled: &word})
	}
	if kept := s.refounded(0b111, 20*time.Minute, forge); kept != 0 {
		t.Errorf("three of seven were refounded as %b", kept)
	}
}

// One anchor hears only four of the five members that ask. For one of the anchors that is its turn to lead.
func TestARefoundingLeavesOutNoMemberThatAsks(t *testing.T) {
	for deaf := range 4 {
		a, s := known(t)
		a.expire()
		fifth := func() {
			word := entry.NewWord(a.net, s.secrets[4], entry.Stalled, s.Ref.ID, a.now)
			for _, n := range a.all {
				if n.seat != deaf {
					n.keeper.Register(s.Roster[4], &peer.Register{Key: s.Ref, Stalled: &word})
					n.Frames(a.now) // What it passes on is lost.
				}
			}
		}
		if kept := s.refounded(0b1111, 16*time.Minute, fifth); kept != 0b11111 {
			t.Errorf("it keeps %b", kept)
		}
	}
}
