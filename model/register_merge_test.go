package model

import (
	"fmt"
	"testing"
)

// One section has asked to merge, and its sibling has accepted (journal/register.md). Either may be under the register,
// and either may expire and be refounded at any point. The sibling passes through up to three keys. Each section and
// the anchors move as one. The asker may lose its quorum, or be captured and sign anything.

const (
	refoundsYielded     flaw = "a yield is no successor, since it makes no key"
	dropsThePledge      flaw = "a refounding drops the pledge"
	noStandInForHalves  flaw = "the anchors' certificate never stands in for a yield's"
	absorbsOnALink      flaw = "members absorb on the yield's link, without its entry"
	registersAnyAbsorb  flaw = "an absorption is registered without its yield"
	enrolsAnExpiredHalf flaw = "the anchors enrol the yield of an expired key"

	certifiedOwners = "the anchors certify two owners of one address"
	forgedYield     = "a forged yield is absorbed"

	siblingKeys = 3
)

// askerEnd is a statement that ends the asker's key.
type askerEnd uint8

const (
	askerChanges askerEnd = 1 << iota // or is refounded
	askerYields
	askerForged // a yield of another root, by leaked secrets
)

type halvesState struct {
	// The asker. Linked is a set: the statements whose links exist.
	decided, entry, linked askerEnd
	askerExpired, short    bool
	refounded              bool // the asker is, in spite of its entry

	// The sibling's latest key.
	key            uint8
	absorbs        askerEnd // what its members have decided to absorb
	changes        bool     // or they have decided that
	siblingExpired bool
	unpledged      bool
	merged         askerEnd
}

type halves struct {
	askerOn, siblingOn, captured bool
	flaw                         flaw
}

type halvesStep func(name string, fair bool, change func(*halvesState))

func (m halves) Moves(s halvesState, move mover[halvesState]) {
	do := func(name string, fair bool, change func(*halvesState)) {
		next := s
		change(&next)
		move(name, fair, next)
	}
	m.asker(s, do)
	if s.merged == 0 {
		m.sibling(s, do)
	}
}

func (m halves) asker(s halvesState, do halvesStep) {
	do("the asker expires", s.short, func(s *halvesState) { s.askerExpired = true })
	do("it loses its quorum", false, func(s *halvesState) { s.short = true })
	for _, end := range []askerEnd{askerChanges, askerYields} {
		if s.decided == 0 && !s.short || m.captured {
			do("the asker decides", !m.captured, func(s *halvesState) { s.decided |= end })
		}
		if s.decided&end == 0 {
			continue
		}
		if m.askerOn && s.entry == 0 {
			do("that is registered", true, func(s *halvesState) { s.entry = end })
		}
		if !s.short && (s.entry == end || (!m.askerOn || m.captured) && !s.askerExpired) {
			do("its members sign", !m.captured, func(s *halvesState) { s.linked |= end })
		}
	}
	if !m.askerOn {
		m.enrolYield(s, do)
		return
	}
	if !s.askerExpired {
		return
	}
	if s.entry == 0 {
		do("the asker is refounded", true, func(s *halvesState) { s.entry = askerChanges })
	}
	if s.entry == askerYields && m.flaw == refoundsYielded {
		do("the asker is refounded", true, func(s *halvesState) { s.refounded = true })
	}
	if s.entry != askerYields || m.flaw != noStandInForHalves {
		do("the anchors' link", true, func(s *halvesState) { s.linked |= s.entry })
	}
}

// enrolYield enters the yield of a key outside the register, for a sibling that is under it.
func (m halves) enrolYield(s halvesState, do halvesStep) {
	if !m.siblingOn || s.entry != 0 {
		return
	}
	if s.linked&askerYields != 0 && !s.askerExpired {
		do("the yield is enrolled", true, func(s *halvesState) { s.entry = askerYields })
	}
	if m.flaw == enrolsAnExpiredHalf && s.askerExpired && s.linked != 0 {
		do("a forgery is enrolled", false, func(s *halvesState) {
			s.entry, s.linked = askerForged, s.linked|askerForged
		})
	}
}

// absorbable reports whether the sibling's members would prevote to absorb a yield.
func (m halves) absorbable(s halvesState, yield askerEnd) bool {
	if s.linked&yield == 0 || s.unpledged {
		return false
	}
	needsEntry := m.siblingOn && m.flaw != absorbsOnALink && m.flaw != registersAnyAbsorb
	return s.entry == yield || !needsEntry && !s.askerExpired
}

func (m halves) sibling(s halvesState, do halvesStep) {
	renew := func(s *halvesState) {
		s.key, s.absorbs, s.changes, s.siblingExpired = s.key+1, 0, false, false
	}
	last := s.key == siblingKeys-1
	do("the sibling expires", false, func(s *halvesState) { s.siblingExpired = true })
	if s.absorbs == 0 && !s.changes {
		if !last {
			do("the sibling changes", false, func(s *halvesState) { s.changes = true })
		}
		for _, yield := range []askerEnd{askerYields, askerForged} {
			if m.absorbable(s, yield) {
				do("it decides to absorb", true, func(s *halvesState) { s.absorbs = yield })
			}
		}
	}
	// An entry and its link are one move here: register_test.go has what comes between them.
	if m.siblingOn || !s.siblingExpired {
		if s.changes {
			do("the change is linked", true, renew)
		}
		if s.absorbs != 0 && (!m.siblingOn || s.entry == s.absorbs || m.flaw == registersAnyAbsorb) {
			do("the merged key", true, func(s *halvesState) { s.merged = s.absorbs })
		}
	}
	if m.siblingOn && s.siblingExpired && !last {
		do("the sibling is refounded", false, func(s *halvesState) {
			renew(s)
			s.unpledged = s.unpledged || m.flaw == dropsThePledge
		})
	}
}

func (m halves) Broken(s halvesState) string {
	switch {
	case s.merged == askerForged:
		return forgedYield
	case s.merged == 0:
		return ""
	case m.siblingOn && (s.entry == askerChanges || s.refounded):
		return certifiedOwners
	case !m.captured && (s.linked&askerChanges != 0 || s.refounded):
		return twoSuccessors
	}
	return ""
}

// Finished says that the sibling serves. Unless the asker is captured, its addresses must have an owner too.
func (m halves) Finished(s halvesState) bool {
	return s.merged != 0 || s.absorbs == 0 && (m.captured || s.linked&askerChanges != 0)
}

// Owes excuses a key outside the register that has expired or will, since that needs a rescue.
func (m halves) Owes(s halvesState) promise {
	askerStalls := !m.askerOn && s.entry == 0 && (s.askerExpired || s.short)
	if askerStalls && !m.captured || !m.siblingOn && s.siblingExpired {
		return nothing
	}
	return everyRun
}

func TestTheRegisterThroughAMerge(t *testing.T) {
	for i := range 8 {
		m := halves{askerOn: i&1 != 0, siblingOn: i&2 != 0, captured: i&4 != 0}
		check(t, fmt.Sprintf("asker %t sibling %t captured %t", m.askerOn, m.siblingOn, m.captured), m, "")
	}
	both, captured := halves{askerOn: true, siblingOn: true}, halves{askerOn: true, siblingOn: true, captured: true}
	for _, c := range []struct {
		flaw flaw
		in   halves
		want string
	}{
		{refoundsYielded, both, certifiedOwners},
		{dropsThePledge, both, stuck},
		{noStandInForHalves, both, stuck},
		{absorbsOnALink, captured, stuck},
		{registersAnyAbsorb, captured, certifiedOwners},
		{enrolsAnExpiredHalf, halves{siblingOn: true}, forgedYield},
	} {
		c.in.flaw = c.flaw
		check(t, string(c.flaw), c.in, c.want)
	}
}
