package model

import (
	"fmt"
	"slices"
	"testing"
)

// Two keys of one section get their successors while a second revision replaces the anchors, and may turn the register
// on or off (journal/register.md). The section is honest, and moves as one. A key's secrets leak once it is replaced
// and has expired. The old anchors are three honest ones and a liar, which signs whatever their agreement has decided.
// That agreement is ideal, and the new anchors move as one.

const (
	copiesRunning      flaw = "an old anchor goes on signing once it has been copied"
	copiesCertificates flaw = "an old anchor reports only what it has a certificate for"
	copiesTwo          flaw = "the new anchors copy one anchor too few"
	copiesNothing      flaw = "the new anchors start without a copy"
	neverEnrols        flaw = "the anchors serve only keys that a registered statement made"
	enrolsUnconfirmed  flaw = "the anchors enrol any key whose links verify"
	servesAnyChild     flaw = "the anchors serve a registered statement's key, though it names no register"
	offAtOnce          flaw = "members stop registering once they know that the register is off"
	offServesNothing   flaw = "anchors whose revision has it off serve no key"
	neverAbandons      flaw = "no revision can abandon the register of anchors that are gone"
	abandonsRunning    flaw = "a revision abandons the register of anchors that still run"
	servesAbandoned    flaw = "the new anchors serve the keys of an abandoned register"
)

type oldAnchor struct {
	signed [2]bool // the decision for each key
	closed bool
}

func (a oldAnchor) order() (n int) {
	for _, bit := range []bool{a.signed[0], a.signed[1], a.closed} {
		if n *= 2; bit {
			n++
		}
	}
	return n
}

type revisedKey struct {
	decided, expired bool
	accepted         heirs
	entry            [2]heir // in the old anchors' register, and in the new ones'
	enrolled         [2]bool
}

type revisionState struct {
	keys      [2]revisedKey
	namesNew  bool // the second key's root names the second revision
	anchors   [3]oldAnchor
	gone      bool // the old anchors are, for good
	published bool
	open      bool // the new anchors have their opening register
}

// revising is a pair of revisions. The second may abandon the register of the first, in place of copying it.
type revising struct {
	on       [2]bool
	abandons bool
	flaw     flaw
}

// named returns the index of the revision that a key's root names.
func (s revisionState) named(k int) int {
	if k == 1 && s.namesNew {
		return 1
	}
	return 0
}

func (s revisionState) signers(k int) (n int) {
	for _, a := range s.anchors {
		if a.signed[k] {
			n++
		}
	}
	return n
}

func (m revising) abandoned(s revisionState, k int) bool {
	return m.abandons && s.published && s.named(k) == 0
}

// bound reports whether a key's members sign only a registered statement.
func (m revising) bound(s revisionState, k int) bool {
	switch {
	case m.abandoned(s, k) && m.flaw != neverAbandons:
		return false
	case m.flaw == offAtOnce && s.published:
		return m.on[1]
	}
	return m.on[s.named(k)]
}

// knows reports whether a set of anchors has a key in its register.
func (m revising) knows(s revisionState, set, k int) bool {
	if k == 0 {
		return m.on[0]
	}
	return s.keys[0].entry[set] == fullRoot || s.keys[1].enrolled[set]
}

// serves reports whether a set of anchors would register a key's successor, if it knew the key.
func (m revising) serves(s revisionState, set, k int) bool {
	if !m.on[s.named(k)] && m.flaw != servesAnyChild {
		return false
	}
	if set == 0 {
		return !s.gone && s.named(k) == 0
	}
	if m.flaw == offServesNothing && !m.on[1] {
		return false
	}
	return s.open && (!m.abandoned(s, k) || m.flaw == servesAbandoned)
}

type revisionStep func(name string, fair bool, change func(*revisionState))

func (m revising) Moves(s revisionState, move mover[revisionState]) {
	do := func(name string, fair bool, change func(*revisionState)) {
		next := s
		change(&next)
		slices.SortFunc(next.anchors[:], func(a, b oldAnchor) int { return a.order() - b.order() })
		move(name, fair, next)
	}
	if m.abandons {
		do("the old anchors go", false, func(s *revisionState) { s.gone = true })
	}
	if !m.abandons || s.gone || m.flaw == abandonsRunning {
		do("the revision comes", s.gone, func(s *revisionState) { s.published = true })
	}
	if s.published && !s.open {
		m.takeOver(s, do)
	}
	m.end(s, 0, do)
	if s.keys[0].accepted.has(fullRoot) {
		m.end(s, 1, do)
		m.enrol(s, do)
	}
}

// takeOver has the old anchors close their register, and the new ones agree on the union of three reports.
func (m revising) takeOver(s revisionState, do revisionStep) {
	if m.abandons || !m.on[0] || m.flaw == copiesNothing {
		do("a new register", true, func(s *revisionState) { s.open = true })
		return
	}
	for i := range s.anchors {
		do("an old anchor closes", true, func(s *revisionState) { s.anchors[i].closed = true })
	}
	reports := [][]int{{0, 1, 2}, {0, 1}, {0, 2}, {1, 2}} // The liar makes up the third.
	if m.flaw == copiesTwo {
		reports = append(reports, []int{0}, []int{1}, []int{2})
	}
	for _, from := range reports {
		if slices.ContainsFunc(from, func(i int) bool { return !s.anchors[i].closed }) {
			continue
		}
		// The liar can add an entry only with the proof of its decision.
		for _, adds := range [][2]bool{{}, {true, false}, {false, true}, {true, true}} {
			do("the register is copied", len(from) == 3 && adds == [2]bool{}, func(s *revisionState) {
				for k := range s.keys {
					reported := slices.ContainsFunc(from, func(i int) bool { return s.anchors[i].signed[k] })
					if m.flaw == copiesCertificates {
						reported = s.signers(k) == 3 // With fewer, only the liar need have the certificate.
					}
					if reported || adds[k] {
						s.keys[k].entry[1] = s.keys[k].entry[0]
					}
				}
				s.open = true
			})
		}
	}
}

// enrol has anchors enter a key that they have confirmed while it was live, as they do for a checkpoint.
func (m revising) enrol(s revisionState, do revisionStep) {
	for set := range 2 {
		if m.flaw == neverEnrols || !m.serves(s, set, 1) {
			continue
		}
		if !s.keys[1].expired {
			do("the key is enrolled", true, func(s *revisionState) { s.keys[1].enrolled[set] = true })
		}
		if m.flaw == enrolsUnconfirmed && s.keys[0].expired && s.keys[0].entry[set] == nobody {
			do("a forgery is enrolled", false, func(s *revisionState) { s.keys[0].entry[set] = forgedRoot })
		}
	}
}

// end has the moves by which one key gets a successor.
func (m revising) end(s revisionState, k int, do revisionStep) {
	key := s.keys[k]
	accept := func(h heir) func(*revisionState) {
		return func(s *revisionState) { s.keys[k].accepted = s.keys[k].accepted.with(h) }
	}
	if k == 0 || s.keys[0].expired {
		do("a key expires", false, func(s *revisionState) { s.keys[k].expired = true })
	}
	if !key.decided {
		do("members decide", true, func(s *revisionState) { s.keys[k].decided = true })
		if k == 0 && s.published {
			do("they name the revision", true, func(s *revisionState) { s.keys[0].decided, s.namesNew = true, true })
		}
	}
	if key.decided && !key.expired && !m.bound(s, k) {
		do("an unregistered link", true, accept(fullRoot))
	}

	offers := [...]bool{fullRoot: key.decided, refounded: key.expired, forgedRoot: key.expired && key.accepted != 0}
	for set := range 2 {
		if key.entry[set] != nobody || !m.serves(s, set, k) || !m.knows(s, set, k) {
			continue
		}
		for h, offered := range offers {
			if offered {
				do("anchors decide", heir(h) == fullRoot, func(s *revisionState) { s.keys[k].entry[set] = heir(h) })
			}
		}
	}

	if key.entry[0] != nobody && !s.gone {
		for i, a := range s.anchors {
			if !a.closed || m.flaw == copiesRunning {
				do("an old anchor signs", true, func(s *revisionState) { s.anchors[i].signed[k] = true })
			}
		}
	}
	if s.signers(k) >= 2 {
		do("the old certificate", s.signers(k) == 3 && !s.gone, accept(key.entry[0]))
	}
	if key.entry[1] != nobody {
		do("the new certificate", true, accept(key.entry[1]))
	}
}

func (revising) Broken(s revisionState) string {
	for _, key := range s.keys {
		if key.accepted&(key.accepted-1) != 0 {
			return twoSuccessors
		}
	}
	return ""
}

func (revising) Finished(s revisionState) bool {
	return s.keys[1].accepted != 0 || s.keys[0].accepted.has(refounded)
}

// Owes excuses a key that has expired outside the register: such a key needs a rescue, as it does without one.
func (m revising) Owes(s revisionState) promise {
	for k, key := range s.keys {
		if !key.expired || key.accepted != 0 {
			continue
		}
		lost := m.abandons && s.named(k) == 0
		madeByRegistered := k == 0 || m.on[0] && !m.abandons
		if !m.on[s.named(k)] || lost || !madeByRegistered && !key.enrolled[1] {
			return nothing
		}
	}
	return everyRun
}

func TestTheRegisterThroughRevisions(t *testing.T) {
	kept, turnedOn := revising{on: [2]bool{true, true}}, revising{on: [2]bool{false, true}}
	turnedOff, lost := revising{on: [2]bool{true, false}}, revising{on: [2]bool{true, true}, abandons: true}
	for _, m := range []revising{{}, kept, turnedOn, turnedOff, lost, {on: turnedOff.on, abandons: true}} {
		check(t, fmt.Sprintf("on %v abandons %t", m.on, m.abandons), m, "")
	}
	for _, c := range []struct {
		flaw flaw
		in   revising
		want string
	}{
		{copiesRunning, kept, twoSuccessors},
		{copiesCertificates, kept, twoSuccessors},
		{copiesTwo, kept, twoSuccessors},
		{copiesNothing, kept, twoSuccessors},
		{neverEnrols, turnedOn, stuck},
		{enrolsUnconfirmed, turnedOn, twoSuccessors},
		{servesAnyChild, turnedOff, twoSuccessors},
		{offAtOnce, turnedOff, twoSuccessors},
		{offServesNothing, turnedOff, stuck},
		{neverAbandons, lost, stuck},
		{abandonsRunning, lost, twoSuccessors},
		{servesAbandoned, lost, twoSuccessors},
	} {
		c.in.flaw = c.flaw
		check(t, string(c.flaw), c.in, c.want)
	}
}
