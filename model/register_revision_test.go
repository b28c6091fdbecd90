package model

import (
	"fmt"
	"testing"
)

// Two keys of one section get their successors while a second revision replaces the anchors, and may turn the register
// on or off (journal/register.md). Each key names the revision whose anchors serve it. The section is honest, and moves
// as one. A key's secrets leak once it is replaced and has expired. Each set of anchors moves as one, and the old set
// may never hear of the revision.

const (
	neverEnrols       flaw = "the anchors serve only keys that their own entries made"
	enrolsUnconfirmed flaw = "the anchors serve any key whose links verify"
	servesAnyChild    flaw = "the anchors serve an entered statement's key, though it names no register"
	servesOldKeys     flaw = "the new anchors serve keys that name the old register"
	offAtOnce         flaw = "members stop registering once they know that the register is off"
	oldStopAtOnce     flaw = "the old anchors serve no key once there is a new revision"
	neverRetires      flaw = "a key stays bound to anchors that are gone and retired"
	retiresRunning    flaw = "a revision retires anchors that still run, and do not hear of it"
)

type revisedKey struct {
	decided, expired bool
	accepted         heirs
	entry            [2]heir // in the old anchors' register, and in the new ones'
	followed         [2]bool // those anchors have accepted the key while it was live
}

type revisionState struct {
	keys      [2]revisedKey
	namesNew  bool // the second key names the second revision
	gone      bool // the old anchors are, for good
	published bool
}

// revising is a pair of revisions. The second may retire the old anchors at once, and not after an overlap.
type revising struct {
	on      [2]bool
	retires bool
	flaw    flaw
}

// named returns the index of the revision that a key names.
func (s revisionState) named(k int) int {
	if k == 1 && s.namesNew {
		return 1
	}
	return 0
}

// bound reports whether a key's members sign only an entered statement.
func (m revising) bound(s revisionState, k int) bool {
	switch {
	case m.retires && s.published && s.named(k) == 0 && m.flaw != neverRetires:
		return false
	case m.flaw == offAtOnce && s.published:
		return m.on[1]
	}
	return m.on[s.named(k)]
}

// knows reports whether a set of anchors takes a key for genuine.
func (m revising) knows(s revisionState, set, k int) bool {
	return k == 0 || s.keys[0].entry[set] == fullRoot || s.keys[1].followed[set]
}

// serves reports whether a set of anchors would enter a key's successor, if it knew the key.
func (m revising) serves(s revisionState, set, k int) bool {
	if set == 1 {
		return s.published && m.on[1] && (s.named(k) == 1 || m.flaw == servesOldKeys)
	}
	if s.gone || s.published && m.flaw == oldStopAtOnce {
		return false
	}
	return m.on[0] && (s.named(k) == 0 || m.flaw == servesAnyChild)
}

type revisionStep func(name string, fair bool, change func(*revisionState))

func (m revising) Moves(s revisionState, move mover[revisionState]) {
	do := func(name string, fair bool, change func(*revisionState)) {
		next := s
		change(&next)
		move(name, fair, next)
	}
	if m.retires {
		do("the old anchors go", false, func(s *revisionState) { s.gone = true })
	}
	if !m.retires || s.gone || m.flaw == retiresRunning {
		do("the revision comes", s.gone, func(s *revisionState) { s.published = true })
	}
	m.end(s, 0, do)
	if s.keys[0].accepted.has(fullRoot) {
		m.end(s, 1, do)
		m.follow(s, do)
	}
}

// follow has anchors accept the second key, as they must before they sign any checkpoint for it.
func (m revising) follow(s revisionState, do revisionStep) {
	for set := range 2 {
		if m.flaw == neverEnrols || !m.serves(s, set, 1) {
			continue
		}
		if !s.keys[1].expired {
			do("the anchors accept the key", true, func(s *revisionState) { s.keys[1].followed[set] = true })
		}
		if m.flaw == enrolsUnconfirmed && s.keys[0].expired && s.keys[0].entry[set] == nobody {
			do("they serve a forgery", false, func(s *revisionState) { s.keys[0].entry[set] = forgedRoot })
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
		if key.entry[set] != nobody {
			do("the entry's link", set == 1 || !s.gone, accept(key.entry[set]))
			continue
		}
		for h, offered := range offers {
			if offered && m.serves(s, set, k) && m.knows(s, set, k) {
				do("anchors enter one", heir(h) == fullRoot, func(s *revisionState) { s.keys[k].entry[set] = heir(h) })
			}
		}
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
		set := s.named(k)
		if !m.on[set] || m.retires && set == 0 || !m.knows(s, set, k) {
			return nothing
		}
	}
	return everyRun
}

func TestTheRegisterThroughRevisions(t *testing.T) {
	kept, turnedOn := revising{on: [2]bool{true, true}}, revising{on: [2]bool{false, true}}
	turnedOff, lost := revising{on: [2]bool{true, false}}, revising{on: [2]bool{true, true}, retires: true}
	for _, m := range []revising{{}, kept, turnedOn, turnedOff, lost, {on: turnedOff.on, retires: true}} {
		check(t, fmt.Sprintf("on %v retires %t", m.on, m.retires), m, "")
	}
	for _, c := range []struct {
		flaw flaw
		in   revising
		want string
	}{
		{neverEnrols, turnedOn, stuck},
		{enrolsUnconfirmed, turnedOn, twoSuccessors},
		{servesAnyChild, turnedOff, twoSuccessors},
		{servesOldKeys, kept, twoSuccessors},
		{offAtOnce, turnedOff, twoSuccessors},
		{oldStopAtOnce, kept, stuck},
		{neverRetires, lost, stuck},
		{retiresRunning, lost, twoSuccessors},
	} {
		c.in.flaw = c.flaw
		check(t, string(c.flaw), c.in, c.want)
	}
}
