package model

import (
	"fmt"
	"testing"
)

// standing is one stopped key, and three operators whose commands stay and sign without them (`rescue --wait`).
// The fourth operator is hostile, and signs anything. So two honest signatures make an order.
//
// While the key is live the absent may return and give it a successor that no anchor hears of. Its members may then
// leave and turn hostile, and show a survey the key as still stopped. Until then only a third do so.
// A person who answers "y" is right, as every rescue assumes. A command knows only what its surveys show.
type standing struct {
	// leak is how long after a successor a quorum of the old members can have turned. None has before the expiry.
	leak uint8
	flaw flaw
}

const (
	standingExpiry, standingEnd = 5, 8
	// standingGap is the longest time between two sightings, of which the first was before the expiry.
	standingGap = 2

	signsAhead      flaw = "signing in advance for the time after the expiry"
	anyGap          flaw = "going on after a gap in the sightings"
	thirdIsSighting flaw = "a third's word counts as a sighting"
	signsOnce       flaw = "a command that does not stay"
)

type standingWord uint8

const (
	notAsked standingWord = iota
	standsLive
	signedExpired // the order that lets the anchors confirm a successor
	lapsed
)

type standingState struct {
	now      uint8
	wentOn   uint8 // one more than the time of the successor, or zero
	word     [3]standingWord
	seen     [3]uint8
	ended    bool // by an order for the live key
	faltered bool // a survey was missed
}

func (m standing) Moves(s standingState, move mover[standingState]) {
	live := s.now < standingExpiry
	if live && s.wentOn == 0 {
		next := s
		next.wentOn = s.now + 1
		move("the absent return", false, next)
	}
	m.tick(s, move)
	for i, word := range s.word {
		switch {
		case word == notAsked && s.wentOn == 0:
			move(fmt.Sprint("operator ", i, " agrees"), true, m.sight(s, i))
		case word == standsLive && m.flaw != signsOnce:
			m.survey(s, i, move)
		}
	}
}

// tick lets time pass. That is fair once every command that stays has surveyed.
func (m standing) tick(s standingState, move mover[standingState]) {
	next := s
	next.now++
	for i, word := range s.word {
		next.faltered = next.faltered || word == standsLive && s.seen[i] < s.now && m.flaw != signsOnce
	}
	if s.now < standingEnd {
		move("time passes", next.faltered == s.faltered, next)
	}
}

func (m standing) survey(s standingState, i int, move mover[standingState]) {
	turned := s.now >= standingExpiry && s.now >= s.wentOn-1+m.leak
	if s.wentOn != 0 && !turned && m.flaw != thirdIsSighting {
		return
	}
	if s.now-s.seen[i] > standingGap && m.flaw != anyGap {
		s.word[i] = lapsed
	} else {
		s = m.sight(s, i)
	}
	move(fmt.Sprint("command ", i, " surveys"), s.wentOn == 0, s)
}

func (m standing) sight(s standingState, i int) standingState {
	s.word[i], s.seen[i] = standsLive, s.now
	if s.now >= standingExpiry || m.flaw == signsAhead {
		s.word[i] = signedExpired
	}
	s.ended = s.ended || s.count(standsLive) == len(s.word)
	return s
}

func (s standingState) count(word standingWord) (count int) {
	for _, other := range s.word {
		if other == word {
			count++
		}
	}
	return count
}

func (standing) Broken(s standingState) string {
	if s.wentOn != 0 && s.now >= standingExpiry && s.count(signedExpired) >= 2 {
		return "a fork"
	}
	return ""
}

func (standing) Finished(s standingState) bool {
	return s.ended || s.count(signedExpired) == len(s.word)
}

func (standing) Owes(s standingState) promise {
	if s.wentOn != 0 || s.faltered {
		return nothing
	}
	return everyRun
}

func TestAStandingWordForksNoKey(t *testing.T) {
	const leak = standingGap + 1
	check(t, "sound", standing{leak: leak}, "")
	for _, planted := range []flaw{signsAhead, anyGap, thirdIsSighting} {
		check(t, string(planted), standing{leak, planted}, "a fork")
	}
	check(t, string(signsOnce), standing{leak, signsOnce}, stuck)
	check(t, "a quorum turns within the gap", standing{leak: standingGap}, "a fork")
}
