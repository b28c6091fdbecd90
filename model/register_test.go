package model

import (
	"fmt"
	"testing"
)

// This models the end of one key, when the anchors keep a register of successors (journal/register.md). Members that
// are alike are counted, so it reaches real sizes. Both agreements are ideal: agreement_test.go searches one of four
// seats with a liar, and register_entry_test.go the anchors' way to an entry.
//
// Liars sign and report anything, and may fall silent. A member with an old disk that nobody has noticed counts as a
// liar. Absent members may be dead, or only cut off and still busy. They sign, seal and report at any time, but never
// owe a move, and nobody can copy them. Present members are honest, and reach each other and the anchors.
// All present members may restart at once. They then wait as they do without a register: until all but spare are heard.

// Rules that are taken out, and rival designs.
const (
	noRegister     flaw = "no register: nothing follows an expired key"
	waitsToAsk     flaw = "a restarted member asks for no refounding while it waits"
	waitsForListed flaw = "a restarted member waits for the liars that a refounded key lists"
	revivesUnaided flaw = "no register: anchors revive a key if they know no successor"
	leaseAlone     flaw = "no register: anchors refound a key once its lease is over"
	signsFirst     flaw = "members sign the link before it is registered"
	firstSeen      flaw = "each anchor signs the first successor that it sees"
	noStandIn      flaw = "the anchors' certificate never stands in for the members'"
	noCopying      flaw = "survivors report without copying each other"
	noLease        flaw = "a live key is refounded"
	byWitnesses    flaw = "a refounding needs only over a third of the members"
	leaksEarly     flaw = "a stalled key's secrets leak as soon as it has expired"
	anchorsGone    flaw = "the anchors never answer"
)

const (
	twoSuccessors  = "two successors are accepted"
	forgedHeir     = "a forged successor is accepted"
	receiptMissing = "a live successor lacks mail that has a receipt"
	seatsTaken     = "the liars are a quorum of the refounded roster"
)

// heir is a successor of the key.
type heir uint8

const (
	nobody     heir = iota
	emptyRoot       // by a handover whose root lacks the message
	fullRoot        // by one whose root has it
	rivalRoot       // by a second decision, which takes over a third of liars
	forgedRoot      // by leaked secrets
	refounded       // by the anchors
)

var heirNames = [...]string{"-", "empty root", "full root", "rival root", "forgery", "refounding"}

type heirs uint8

func (s heirs) has(h heir) bool   { return s&(1<<h) != 0 }
func (s heirs) with(h heir) heirs { return s | 1<<h }

func (s heirs) String() string {
	names := []string{}
	for h := emptyRoot; h <= refounded; h++ {
		if s.has(h) {
			names = append(names, heirNames[h])
		}
	}
	return fmt.Sprint(names)
}

// headcount counts members that have signed the message, and those that have sealed without it.
// One that has signed is taken to report whenever that suits the liars.
type headcount struct{ signed, sealed uint8 }

type keyEndState struct {
	present, absent   headcount
	receipt           bool
	restarted         bool // all present members have
	expired, leaked   bool
	offered, accepted heirs
	register          heir
	votes             [3]heir // the honest anchors', under firstSeen
	rootLost          bool    // no present member holds the decided root
	copiedNothing     bool    // an honest member of the refounded key has copied the survivors, and found no message
	copiedMessage     bool
	closed            heir // the refounded key's own successor
}

func (s keyEndState) String() string {
	return fmt.Sprintf("present %v absent %v receipt=%t expired=%t offered=%v register=%s accepted=%v then=%s",
		s.present, s.absent, s.receipt, s.expired, s.offered, heirNames[s.register], s.accepted, heirNames[s.closed])
}

type keyEnd struct {
	seats, liars, absent int
	flaw                 flaw
	// beyond says that the case breaks the assumptions, and that these claims are made all the same.
	beyond struct{ mail, progress bool }
}

func quorumOf(seats int) int   { return 2*seats/3 + 1 }
func minorityOf(seats int) int { return (seats - 1) / 2 }

// spareOf is how many members a restarted one can do without.
func spareOf(seats int) int { return quorumOf(seats) - 1 - minorityOf(seats) }

func (m keyEnd) present() int { return m.seats - m.liars - m.absent }
func (m keyEnd) quorum() int  { return quorumOf(m.seats) }

// listed is the size of the refounded key's roster, if so many liars answer the anchors, and interim is its quorum.
func (m keyEnd) listed(liars int) int  { return m.present() + liars }
func (m keyEnd) interim(liars int) int { return quorumOf(m.listed(liars)) }

func (m keyEnd) mayRefound(liars int) bool {
	former := m.seats - minorityOf(m.seats)
	if m.flaw == byWitnesses {
		former = m.seats/3 + 1
	}
	return m.present()+liars >= former
}

func (m keyEnd) registers() bool {
	return m.flaw != noRegister && m.flaw != revivesUnaided && m.flaw != leaseAlone
}

// counted is the assumption behind a refounding: those that cannot be heard or believed are no quorum.
func (m keyEnd) counted() bool { return m.absent+m.liars < m.quorum() }

func (m keyEnd) Moves(s keyEndState, move mover[keyEndState]) {
	do := func(name string, fair bool, change func(*keyEndState)) {
		next := s
		change(&next)
		move(name, fair, next)
	}
	q, present := m.quorum(), m.present()
	// Restarted members owe no move while too many are unheard. Liars may answer, so they may still make any move.
	able := !s.restarted || m.absent+m.liars <= spareOf(m.seats)

	if m.absent+m.liars > spareOf(m.seats) {
		do("all restart", false, func(s *keyEndState) { s.restarted = true })
	}
	do("the key expires", true, func(s *keyEndState) { s.expired = true })
	if s.expired && (s.accepted != 0 || m.flaw == leaksEarly) {
		do("its secrets leak", false, func(s *keyEndState) { s.leaked, s.offered = true, s.offered.with(forgedRoot) })
	}

	// Mail and seals. The absent never learn that the key has a successor.
	if int(s.present.signed+s.present.sealed) < present {
		if !s.expired {
			do("a present one signs", false, func(s *keyEndState) { s.present.signed++ })
		}
		do("a present one seals", able, func(s *keyEndState) { s.present.sealed++ })
	}
	if int(s.absent.signed+s.absent.sealed) < m.absent {
		if !s.expired {
			do("an absent one signs", false, func(s *keyEndState) { s.absent.signed++ })
		}
		do("an absent one seals", false, func(s *keyEndState) { s.absent.sealed++ })
	}
	if !s.expired && int(s.present.signed+s.absent.signed)+m.liars >= q {
		do("a receipt", false, func(s *keyEndState) { s.receipt = true })
	}

	// The members' agreement, at any age of the key.
	if !s.offered.has(emptyRoot) && !s.offered.has(fullRoot) {
		decide := func(h heir, fair bool) {
			do("members decide", fair, func(s *keyEndState) { s.offered = s.offered.with(h) })
			if !m.counted() {
				do("others decide", false, func(s *keyEndState) { s.offered, s.rootLost = s.offered.with(h), true })
			}
		}
		sealed, signed := int(s.present.sealed+s.absent.sealed), int(s.present.signed+s.absent.signed)
		if sealed+m.liars >= q {
			decide(emptyRoot, able && int(s.present.sealed) >= q)
		}
		if signed > 0 && sealed+signed+m.liars >= q {
			decide(fullRoot, able && s.present.signed > 0 && int(s.present.sealed+s.present.signed) >= q)
		}
	} else if m.liars >= 2*q-m.seats {
		do("they decide again", false, func(s *keyEndState) { s.offered = s.offered.with(rivalRoot) })
	}

	// A refounding can be asked for beside any decision, which the anchors may not have heard of.
	refounds := m.flaw != noRegister && m.flaw != revivesUnaided
	if refounds && (s.expired || m.flaw == noLease) && m.mayRefound(m.liars) {
		asks := m.mayRefound(0) && (able || m.flaw != waitsToAsk)
		do("survivors petition", asks, func(s *keyEndState) { s.offered = s.offered.with(refounded) })
	}

	for h := emptyRoot; h <= refounded; h++ {
		if s.offered.has(h) {
			m.succeed(s, h, able, do)
		}
	}
	if s.accepted.has(refounded) && s.closed == nobody {
		m.closeInterim(s, do)
	}
}

// succeed has the moves by which a successor that is on offer comes to be accepted by some honest node.
func (m keyEnd) succeed(s keyEndState, h heir, able bool, do func(string, bool, func(*keyEndState))) {
	honest := h == emptyRoot || h == fullRoot || h == refounded
	signable := able && m.present() >= m.quorum()
	accept := func(s *keyEndState) { s.accepted = s.accepted.with(h) }
	if !m.registers() {
		switch {
		case !s.expired && h != refounded:
			do("a link", honest && signable, accept)
		case m.flaw != noRegister && s.register == nobody: // The anchors have missed any earlier link.
			do("the anchors confirm", honest, func(s *keyEndState) { s.register = h; accept(s) })
		}
		return
	}
	if (m.flaw == signsFirst || m.liars >= m.quorum()) && !s.expired { // Verifiers see only the members' signatures.
		do("a link", honest && signable, accept)
	}
	switch {
	case m.flaw == anchorsGone:
	case m.flaw == firstSeen:
		votes := 0
		for i, vote := range s.votes {
			switch vote {
			case h:
				votes++
			case nobody:
				do("an anchor signs", honest, func(s *keyEndState) { s.votes[i] = h })
			}
		}
		if votes >= 2 { // with the fourth, which lies
			do("it is registered", votes == 3, func(s *keyEndState) { s.register = h })
		}
	case s.register == nobody:
		do("it is registered", honest, func(s *keyEndState) { s.register = h })
	}
	if s.register != h {
		return
	}
	if h != refounded {
		do("members sign the link", signable, accept)
	}
	if h == refounded || s.expired && m.flaw != noStandIn {
		do("the anchors' link", true, accept)
	}
}

// closeInterim has the refounded key's one handover. All liars have answered the anchors, and so have seats.
func (m keyEnd) closeInterim(s keyEndState, do func(string, bool, func(*keyEndState))) {
	q, honest := m.interim(m.liars), m.present()
	listed := m.listed(m.liars)
	waits := m.flaw == waitsForListed && s.restarted && listed-honest > spareOf(listed)
	do("all copy the survivors", !waits, func(s *keyEndState) {
		s.copiedNothing = s.copiedNothing || s.present.signed == 0
		s.copiedMessage = s.copiedMessage || s.present.signed > 0
	})
	lacking := 0 // honest reports without the message
	if s.copiedNothing {
		lacking = honest
	} else if m.flaw == noCopying {
		lacking = honest - int(s.present.signed)
	}
	if lacking+m.liars >= q {
		do("it closes", lacking >= q, func(s *keyEndState) { s.closed = emptyRoot })
	}
	if s.copiedMessage && honest+m.liars >= q {
		do("it closes", honest >= q, func(s *keyEndState) { s.closed = fullRoot })
	}
}

func (m keyEnd) Broken(s keyEndState) string {
	// Mail is safe in a handover with a third of liars, and in a refounding by the count, or with spare liars at most.
	handover := s.accepted.has(emptyRoot) && (m.liars <= m.seats/3 && m.liars < 2*m.quorum()-m.seats || m.beyond.mail)
	refounding := s.closed == emptyRoot && (m.counted() || m.liars <= spareOf(m.seats) || m.beyond.mail)
	switch {
	case s.accepted&(s.accepted-1) != 0:
		return twoSuccessors
	case s.accepted.has(forgedRoot):
		return forgedHeir
	case s.accepted.has(refounded) && m.liars <= m.seats/3 && m.liars >= m.interim(m.liars):
		return seatsTaken
	case s.receipt && (handover || refounding):
		return receiptMissing
	}
	return ""
}

// Finished does not ask whether the successor has a quorum. If it has none, it is the key of the next search.
func (m keyEnd) Finished(s keyEndState) bool {
	return s.closed != nobody || s.accepted&^heirs(0).with(refounded) != 0 && !s.rootLost
}

func (m keyEnd) Owes(keyEndState) promise {
	survives := m.counted() && m.mayRefound(0) && m.present() >= m.interim(m.liars)
	if m.beyond.progress || m.liars <= m.seats/3 && (m.present() >= m.quorum() || survives) {
		return everyRun
	}
	return nothing
}

// TestTheRegister searches every number of liars and of absent members.
// With over a third of liars, and less than a quorum, only forks are ruled out. The larger sizes try both ends of that.
func TestTheRegister(t *testing.T) {
	sizes := []int{4, 7, 10}
	if *large {
		sizes = append(sizes, 13, 25)
	}
	for _, seats := range sizes {
		cases, owed, states := 0, 0, 0
		for liars := range quorumOf(seats) {
			if seats > 13 && liars > seats/3+1 && liars != quorumOf(seats)-1 {
				continue
			}
			for absent := range seats - liars + 1 {
				m := keyEnd{seats: seats, liars: liars, absent: absent}
				g, verdict, at := search(m)
				if verdict != "" {
					t.Fatalf("%+v: %s: %v", m, verdict, g.trace(m, at))
				}
				cases, states = cases+1, states+len(g.states)
				if m.Owes(keyEndState{}) != nothing {
					owed++
				}
			}
		}
		t.Logf("%d seats: %d cases, %d of them with progress, in %d states", seats, cases, owed, states)
	}
}

// TestTheRegisterNeedsEachRule plants a flaw in a case of 13 seats that holds without it.
func TestTheRegisterNeedsEachRule(t *testing.T) {
	for _, c := range []struct {
		flaw          flaw
		liars, absent int
		want          string
	}{
		{noRegister, 0, 0, stuck},
		{waitsToAsk, 0, 3, stuck},
		{waitsForListed, 3, 3, stuck},
		{revivesUnaided, 0, 0, twoSuccessors},
		{leaseAlone, 0, 5, twoSuccessors},
		{signsFirst, 0, 5, twoSuccessors},
		{firstSeen, 0, 4, stuck},
		{noStandIn, 0, 5, stuck},
		{noCopying, 2, 6, receiptMissing},
		{noLease, 0, 5, receiptMissing},
		{byWitnesses, 4, 8, seatsTaken},
		{byWitnesses, 1, 8, receiptMissing},
		{leaksEarly, 0, 0, forgedHeir},
		{anchorsGone, 0, 0, stuck},
	} {
		m := keyEnd{seats: 13, liars: c.liars, absent: c.absent}
		if _, verdict, _ := search(m); verdict != "" {
			t.Errorf("%+v: %s", m, verdict)
		}
		m.flaw = c.flaw
		check(t, string(c.flaw), m, c.want)
	}
}

// TestTheRegistersBoundsAreTight steps one member beyond each assumption.
func TestTheRegistersBoundsAreTight(t *testing.T) {
	beyond := func(liars, absent int, mail, progress bool) keyEnd {
		m := keyEnd{seats: 25, liars: liars, absent: absent}
		m.beyond.mail, m.beyond.progress = mail, progress
		return m
	}
	check(t, "seventeen lie", beyond(17, 0, false, false), twoSuccessors)
	check(t, "eight lie and one disk is old", beyond(9, 0, true, false), receiptMissing)
	check(t, "eight lie and nine are absent", beyond(8, 9, true, false), receiptMissing)
	check(t, "five lie and twelve are absent", beyond(5, 12, true, false), receiptMissing)
	check(t, "four lie and twelve are absent", beyond(4, 12, true, false), "")
	check(t, "four fall silent and nine are absent", beyond(4, 9, false, true), stuck)
	check(t, "four fall silent and eight are absent", beyond(4, 8, true, true), "")
	check(t, "twelve are absent", beyond(0, 12, true, true), "")
	check(t, "thirteen are absent", beyond(0, 13, false, true), stuck)
}
