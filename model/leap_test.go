package model

import (
	"fmt"
	"testing"
)

// A verifier holds an expired key of a distant section, whose real line has gone on to two live keys. Anyone can sign
// a false branch from the expired key, or from a link since, given the old secrets. Anyone at all can make up a key
// that no link leads to. The verifier gets any evidence that can exist, in any order.

const (
	leapsOnTrails   flaw = "leaping on two trails"
	leapsOnWord     flaw = "leaping on the anchors' word alone"
	wordWithoutPast flaw = "a checkpoint counts as the anchors' word"
	leapsFromLive   flaw = "leaping from a live key"
	forgetsSkipped  flaw = "showing the section no branch from the skipped links"
	neverWalks      flaw = "walking only with the anchors"

	misled        = "a false key is accepted"
	movedBack     = "the verifier has gone back"
	silentlyMoved = "the verifier has changed branches without a report"
)

type leapKey uint8

const (
	heldKey     leapKey = iota // the expired one
	earlierLive                // real
	laterLive                  // real
	forkAtStart                // a false branch from the held key
	forkBetween                // a false branch from a link that a leap skips
	madeUp
	leapKeys
)

func (k leapKey) genuine() bool { return k <= laterLive }

type leapState struct {
	head     leapKey
	leapt    bool
	offered  [leapKeys]bool // the links to that key
	shown    bool           // a branch is on its way to the section
	reported bool
	broken   string
}

// leapModel is a verifier and what its attacker has.
type leapModel struct {
	flaw
	oldSecrets     bool
	captured       int // sections, on separate ways
	hostileAnchors bool
	anchorsDown    bool
	// astray says that the expired key was itself on a false branch, so that no real key descends from it.
	astray bool
}

func (m leapModel) linked(k leapKey) bool {
	return k.genuine() && !m.astray || m.oldSecrets && (k == forkAtStart || k == forkBetween)
}

func (m leapModel) trails(k leapKey) int {
	if k.genuine() {
		return 2
	}
	return m.captured
}

func (m leapModel) checkpoint(k leapKey) bool {
	return m.hostileAnchors || k.genuine() && !m.anchorsDown
}

// word reports whether the anchors say that a key descends from the held one.
func (m leapModel) word(k leapKey) bool {
	return m.checkpoint(k) && (m.hostileAnchors || !m.astray || m.flaw == wordWithoutPast)
}

// beyondAssumptions is what docs/security.md says it takes to mislead a verifier.
func (m leapModel) beyondAssumptions() bool {
	return m.oldSecrets && (m.captured == 2 || m.hostileAnchors) || m.hostileAnchors && m.captured > 0
}

func (m leapModel) leaps(k leapKey) bool {
	switch m.flaw {
	case leapsOnTrails:
		return m.trails(k) == 2
	case leapsOnWord:
		return m.word(k)
	}
	return m.word(k) && m.trails(k) > 0
}

func (m leapModel) Moves(s leapState, move mover[leapState]) {
	for k := earlierLive; k < leapKeys; k++ {
		try := func(name string, enabled bool, change func(*leapState)) {
			if next := s; enabled {
				change(&next)
				move(fmt.Sprint(name, " ", k), k.genuine(), next)
			}
		}
		take := func(next *leapState) {
			switch {
			case !k.genuine() && !m.beyondAssumptions():
				next.broken = misled
			case s.head == laterLive && k == earlierLive:
				next.broken = movedBack
			case m.astray && k.genuine() && !m.hostileAnchors:
				next.broken = silentlyMoved
			}
			next.head = k
		}
		confirmed := m.checkpoint(k) || m.trails(k) == 2 && m.flaw != neverWalks
		try("links to", m.linked(k), func(next *leapState) { next.offered[k] = true })
		try("walk to", s.head == heldKey && s.offered[k] && confirmed, take)
		try("leap to", (s.head == heldKey || m.flaw == leapsFromLive) && m.leaps(k), func(next *leapState) {
			take(next)
			next.leapt = true
		})
	}
	m.report(s, move)
}

// report finds a fork where the verifier holds the real link, and otherwise leaves that to the section.
func (m leapModel) report(s leapState, move mover[leapState]) {
	if s.head == heldKey || !s.head.genuine() {
		return
	}
	next := s
	if s.shown || s.offered[forkAtStart] || s.offered[forkBetween] && !s.leapt {
		next.reported = true
		move("report", true, next)
	} else if s.offered[forkBetween] && m.flaw != forgetsSkipped {
		next.shown = true
		move("show the section", true, next)
	}
}

func (leapModel) Broken(s leapState) string { return s.broken }

func (leapModel) Finished(s leapState) bool {
	forked := s.offered[forkAtStart] || s.offered[forkBetween]
	return s.head != heldKey && (s.reported || !forked)
}

func (m leapModel) Owes(leapState) promise {
	if m.astray || m.beyondAssumptions() {
		return nothing
	}
	return everyRun
}

func TestLeapsAndWalks(t *testing.T) {
	for bits := range 16 {
		for captured := range 3 {
			m := leapModel{sound, bits&1 != 0, captured, bits&2 != 0, bits&4 != 0, bits&8 != 0}
			if _, verdict, _ := search(m); verdict != "" {
				t.Errorf("%+v: %s", m, verdict)
			}
		}
	}
	for m, want := range map[leapModel]string{
		{flaw: leapsOnTrails, captured: 2}:        misled,
		{flaw: leapsOnWord, hostileAnchors: true}: misled,
		{flaw: wordWithoutPast, astray: true}:     silentlyMoved,
		{flaw: leapsFromLive}:                     movedBack,
		{flaw: forgetsSkipped, oldSecrets: true}:  stuck,
		{flaw: neverWalks, anchorsDown: true}:     stuck,
	} {
		check(t, string(m.flaw), m, want)
	}
}
