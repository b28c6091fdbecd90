package model

import (
	"fmt"
	"slices"
	"testing"
)

// A section of seven takes a list that removes a device, while that device sends, acknowledges or reads
// (journal/revoking-devices.md). A rule is a message, and a discard is an acknowledgement. The liars sign everything,
// keep every vote, and put whatever passes the check into their reports. Under each key some honest members come back
// from old disks, so that they and the liars are a minority. A handover is one move, and so is catching up.

const (
	returnsEarly       flaw = "the removal returns once witnesses have the list"
	confirmsUnfenced   flaw = "the list is confirmed by a poll, which no restart fences"
	skipsCatchingUp    flaw = "a restarted member votes and answers at once"
	copiesNoLists      flaw = "catching up leaves the list out"
	checksWhenStoring  flaw = "the list is checked when a message is taken, and not at each vote"
	rootOmitsList      flaw = "a root need not cover the list"
	rootTakesAnyAct    flaw = "a root may mark a message as certified without evidence"
	takesOldKeysWord   flaw = "a certificate under an expired key excuses a removed device"
	rootDropsAllActs   flaw = "a root drops all that a removed device has signed"
	refusesRootsMail   flaw = "members sign for none of a removed device's mail"
	dropsOnSignature   flaw = "a member drops mail on a device's signature"
	servesUnpolled     flaw = "a member serves a device by its own list"
	pollsOnlyAtOpening flaw = "a member polls only as a read opens"
	sealedOnesAnswer   flaw = "sealed members answer polls"

	removedActs  = "a removed device sends or discards"
	removedReads = "an honest member serves a removed device"
	acceptedLost = "a root lacks accepted mail"

	revokingSeats, revokingQuorum = 7, 5
	revokingKeys                  = 3
)

// deviceAct is what the device does. It signs the late ones only once the removal has returned.
type deviceAct string

const (
	lateSend  deviceAct = "a late send"
	lateAck   deviceAct = "a late acknowledgement"
	lateRead  deviceAct = "a late read"
	earlySend deviceAct = "an earlier send"
)

// listHolder is an honest member, as a set of facts.
type listHolder uint8

const (
	holdsList        listHolder = 1 << iota
	holdsCertificate            // of the act, under this key
	isRecovering
	votedForList // in the one round that the liars will complete
	fencedOff    // from that round
	votedForAct
)

func (h listHolder) is(facts listHolder) bool { return h&facts != 0 }

type revokingState struct {
	members  [revokingSeats]listHolder
	key      uint8
	restores uint8 // under this key

	rootList, rootAct bool // the root marks the act as certified; it may hold it without that, which excuses nothing
	returned          bool
	certified         bool // the act, under this key
	accepted          bool
	served, dropped   bool

	openedEarly bool // a read passed its poll before the removal
	staleQuorum bool // a quorum of some earlier key lacks the list
}

func (s revokingState) String() string {
	return fmt.Sprintf("key %d members %06b root{list=%t act=%t} returned=%t certified=%t accepted=%t",
		s.key, s.members, s.rootList, s.rootAct, s.returned, s.certified, s.accepted)
}

type revoking struct {
	liars int
	act   deviceAct
	flaw  flaw
}

func (m revoking) honest() int { return revokingSeats - m.liars }

// count returns how many honest members have one of some facts.
func (m revoking) count(s revokingState, facts listHolder) (n int) {
	for _, h := range s.members[:m.honest()] {
		if h.is(facts) {
			n++
		}
	}
	return n
}

func (m revoking) signed(s revokingState) bool { return m.act == earlySend || s.returned }

type revokingStep func(name string, fair bool, change func(*revokingState))

func (m revoking) Moves(s revokingState, move mover[revokingState]) {
	do := func(name string, fair bool, change func(*revokingState)) {
		next := s
		change(&next)
		slices.Sort(next.members[:m.honest()])
		move(name, fair, next)
	}
	for i, h := range s.members[:m.honest()] {
		if i > 0 && h == s.members[i-1] {
			continue
		}
		m.restore(s, i, do)
		if !h.is(isRecovering) {
			m.vote(s, i, do)
		}
	}
	m.completeList(s, do)
	m.completeAct(s, do)
	if s.key < revokingKeys-1 {
		m.handOver(s, do)
	}
}

// gathersVotes reports whether the list's round matters yet. An earlier send is owed whether or not it ends.
func (m revoking) gathersVotes(s revokingState) bool { return !s.returned && m.act != earlySend }

func (m revoking) restore(s revokingState, i int, do revokingStep) {
	var fence listHolder
	if m.gathersVotes(s) && m.flaw != confirmsUnfenced {
		fence = fencedOff
	}
	if int(s.restores)+m.liars < minorityOf(revokingSeats) {
		do("a disk is restored", false, func(s *revokingState) {
			s.members[i] = s.members[i]&^(holdsList|holdsCertificate) | fence
			if s.restores++; m.flaw != skipsCatchingUp {
				s.members[i] |= isRecovering
			}
			if s.rootList {
				s.members[i] |= holdsList
			}
		})
	}
	if !s.members[i].is(isRecovering) {
		return
	}
	copied := holdsList | holdsCertificate
	if m.flaw == copiesNoLists {
		copied = holdsCertificate
	}
	for spared := range m.honest() { // It copies all but one.
		do("it catches up", true, func(s *revokingState) {
			for j := range m.honest() {
				if j != spared {
					s.members[i] |= s.members[j] & copied
					s.members[j] |= fence
				}
			}
			s.members[i] &^= isRecovering
		})
	}
}

func (m revoking) vote(s revokingState, i int, do revokingStep) {
	h := s.members[i]
	do("a member stores the list", false, func(s *revokingState) { s.members[i] |= holdsList })
	if m.gathersVotes(s) && h.is(holdsList) && !h.is(fencedOff) {
		do("it votes for the list", false, func(s *revokingState) { s.members[i] |= votedForList })
	}
	if !m.signed(s) {
		return
	}
	// A read has a round of its own, for the claim that the device is still listed.
	excused := (s.rootAct || s.certified) && m.flaw != refusesRootsMail
	if !h.is(holdsList) || excused {
		do("it votes for the act", s.rootAct, func(s *revokingState) { s.members[i] |= votedForAct })
	}
	if m.flaw == checksWhenStoring {
		do("it signs what it copied", false, func(s *revokingState) { s.members[i] |= votedForAct })
	}
	if s.certified && m.act == earlySend {
		do("it keeps the certificate", false, func(s *revokingState) { s.members[i] |= holdsCertificate })
	}
	if !h.is(holdsList) && (m.flaw == dropsOnSignature || m.flaw == servesUnpolled) {
		do("it acts alone", false, func(s *revokingState) { s.dropped, s.served = m.act == lateAck, m.act == lateRead })
	}
}

func (m revoking) completeList(s revokingState, do revokingStep) {
	if !m.gathersVotes(s) {
		return
	}
	endRound := func(s *revokingState) {
		for i := range s.members {
			s.members[i] &^= votedForList | fencedOff
		}
	}
	do("a new round", false, endRound)
	enough := revokingQuorum
	if m.flaw == returnsEarly {
		enough = revokingSeats/3 + 1
	}
	if m.count(s, votedForList)+m.liars >= enough {
		do("the removal returns", false, func(s *revokingState) { endRound(s); s.returned = true })
	}
	if m.flaw == pollsOnlyAtOpening && m.count(s, holdsList) == 0 {
		do("a read opens", false, func(s *revokingState) { s.openedEarly = true })
	}
}

func (m revoking) completeAct(s revokingState, do revokingStep) {
	votes := m.count(s, votedForAct)
	if m.act == lateRead {
		if s.returned && (votes+m.liars >= revokingQuorum || s.openedEarly || s.staleQuorum) {
			do("mail is served", false, func(s *revokingState) { s.served = true })
		}
		return
	}
	if votes+m.liars >= revokingQuorum {
		do("the act is certified", votes >= revokingQuorum, func(s *revokingState) { s.certified = true })
	}
	if m.count(s, holdsCertificate)+m.liars >= revokingQuorum {
		do("it is accepted", false, func(s *revokingState) { s.accepted = true })
	}
}

// handOver makes a root of the reports of the liars and of any honest members that complete a quorum.
func (m revoking) handOver(s revokingState, do revokingStep) {
	for set := range 1 << m.honest() {
		var reported listHolder
		reports := m.liars
		for i, h := range s.members[:m.honest()] {
			if set&(1<<i) != 0 {
				reported, reports = reported|h, reports+1
			}
		}
		if reports != revokingQuorum || reported.is(isRecovering) {
			continue
		}
		covers := s.rootList || reported.is(holdsList) && m.flaw != rootOmitsList
		for _, list := range []bool{covers, true} {
			must, may := m.actInRoot(s, reported, list)
			for _, act := range []bool{must, may} {
				do("a handover", false, func(s *revokingState) { m.adopt(s, list, act) })
			}
		}
	}
}

// actInRoot says whether a root must mark the act as certified, and whether the liars can have it do so.
func (m revoking) actInRoot(s revokingState, reported listHolder, list bool) (must, may bool) {
	switch {
	case !m.signed(s) || m.act == lateRead:
		return false, false
	case list && m.flaw == rootDropsAllActs:
		return false, false
	}
	must = s.rootAct || reported.is(holdsCertificate)
	forged := m.flaw == takesOldKeysWord && s.key > 0 // An expired key's secrets have leaked.
	return must, must || s.certified || forged || m.flaw == rootTakesAnyAct
}

func (m revoking) adopt(s *revokingState, list, act bool) {
	if m.flaw == sealedOnesAnswer && revokingSeats-m.count(*s, holdsList) >= revokingQuorum {
		s.staleQuorum = true
	}
	s.key, s.restores, s.rootList, s.rootAct, s.certified = s.key+1, 0, list, act, false
	for i := range m.honest() {
		if s.members[i] = 0; list {
			s.members[i] = holdsList
		}
	}
}

func (m revoking) Broken(s revokingState) string {
	switch {
	case s.served:
		return removedReads
	case m.act != earlySend && (s.certified || s.rootAct || s.dropped):
		return removedActs
	case s.accepted && !s.certified && !s.rootAct:
		return acceptedLost
	}
	return ""
}

// Finished says that accepted mail has a certificate under the latest key, with which it can be delivered.
func (revoking) Finished(s revokingState) bool { return !s.accepted || s.certified }
func (revoking) Owes(revokingState) promise    { return everyRun }

func TestARemovedDeviceIsShutOut(t *testing.T) {
	for _, liars := range []int{2, 1, 0} {
		for _, act := range []deviceAct{lateSend, lateAck, lateRead, earlySend} {
			check(t, fmt.Sprintf("%s with %d liars", act, liars), revoking{liars: liars, act: act}, "")
		}
	}
	for _, c := range []struct {
		flaw flaw
		act  deviceAct
		want string
	}{
		{returnsEarly, lateSend, removedActs},
		{confirmsUnfenced, lateSend, removedActs},
		{skipsCatchingUp, lateSend, removedActs},
		{copiesNoLists, lateSend, removedActs},
		{checksWhenStoring, lateSend, removedActs},
		{rootOmitsList, lateSend, removedActs},
		{rootTakesAnyAct, lateSend, removedActs},
		{takesOldKeysWord, lateSend, removedActs},
		{rootDropsAllActs, earlySend, acceptedLost},
		{refusesRootsMail, earlySend, stuck},
		{dropsOnSignature, lateAck, removedActs},
		{servesUnpolled, lateRead, removedReads},
		{pollsOnlyAtOpening, lateRead, removedReads},
		{sealedOnesAnswer, lateRead, removedReads},
	} {
		check(t, string(c.flaw), revoking{liars: 2, act: c.act, flaw: c.flaw}, c.want)
	}
}
