package model

import (
	"fmt"
	"testing"
)

// An identity's owner signs lists of devices on two machines, while a partner writes one letter
// (journal/revoking-devices.md). The first list has the lost device. Of two rivals that follow it, one removes that
// device, and the other keeps it. A last list follows all that the section holds. The section moves as a quorum does.
// A liar shows anyone any list that was ever signed, and gives the lost device all ciphertext.

const (
	picksARival       flaw = "the latest list alone says who is listed"
	dropsUnseenLists  flaw = "a new list replaces all others, and not only those that it has taken in"
	namesAnyLatest    flaw = "a receipt names the latest list's lock, though a removed device has its secret"
	takesSignedLocks  flaw = "a sender takes any lock that the identity has signed"
	writesToKnownLock flaw = "a sender encrypts to the lock that it last heard of"
	sharesIdentityKey flaw = "devices get the identity's decryption key"
	noEarlierKeys     flaw = "a list gives no earlier lock's secret"
	sendsNoUnlock     flaw = "a sender does not unlock"

	listedAgain    = "a removed device is listed again"
	removedDecrypt = "a removed device decrypts what was recorded after its removal"
	signsAsOwner   = "a device can sign as the identity"
)

// deviceList names a list, and its lock.
type deviceList uint8

const (
	noList deviceList = iota
	firstList
	removingList
	rivalList
	lastList
)

func (l deviceList) hasLost() bool { return l == firstList || l == rivalList }

type deviceLists uint8

func (s deviceLists) has(l deviceList) bool         { return s&(1<<l) != 0 }
func (s deviceLists) with(l deviceList) deviceLists { return s | 1<<l }

type listsState struct {
	signed, held deviceLists
	takenIn      [lastList + 1]deviceLists // by each list
	removed      bool                      // the removal has returned

	gone     bool // the sender is, for good
	recorded bool
	late     bool        // the letter was recorded after the removal had returned
	named    deviceList  // by its receipt
	unlocked deviceLists // the locks for which it is
}

func (s listsState) String() string {
	return fmt.Sprintf("signed %05b held %05b removed=%t recorded=%t late=%t named %d unlocked %05b",
		s.signed, s.held, s.removed, s.recorded, s.late, s.named, s.unlocked)
}

type listing struct {
	latestFirst [4]deviceList
	flaw        flaw
}

type listsStep func(name string, fair bool, change func(*listsState))

func (m listing) latest(s listsState) deviceList {
	for _, l := range m.latestFirst {
		if s.held.has(l) {
			return l
		}
	}
	return noList
}

func (m listing) listsLost(s listsState) bool {
	if m.flaw == picksARival {
		return m.latest(s).hasLost()
	}
	return !s.held.has(removingList) && !s.held.has(lastList)
}

// lock returns the one that receipts name.
func (m listing) lock(s listsState) deviceList {
	if l := m.latest(s); !l.hasLost() || m.listsLost(s) || m.flaw == namesAnyLatest {
		return l
	}
	return noList
}

func (m listing) Moves(s listsState, move mover[listsState]) {
	do := func(name string, fair bool, change func(*listsState)) {
		next := s
		change(&next)
		move(name, fair, next)
	}
	m.owner(s, do)
	m.section(s, do)
	if !s.gone {
		m.sender(s, do)
	}
}

func (m listing) owner(s listsState, do listsStep) {
	sign := func(l deviceList, fair bool, seen deviceLists) {
		for each := firstList; each <= lastList; each++ {
			if seen.has(each) {
				seen |= s.takenIn[each]
			}
		}
		if !s.signed.has(l) {
			do("a list is signed", fair, func(s *listsState) { s.signed, s.takenIn[l] = s.signed.with(l), seen })
		}
	}
	sign(firstList, false, 0)
	if s.held != 0 { // Either machine may have read that long ago.
		sign(removingList, false, deviceLists(0).with(firstList))
		sign(rivalList, false, deviceLists(0).with(firstList))
	}
	if s.held.has(removingList) {
		sign(lastList, m.lock(s) == noList, s.held)
	}
	if lock := m.lock(s); s.recorded && lock != noList {
		needed := s.gone || s.named == noList
		do("the owner unlocks", needed, func(s *listsState) { s.unlocked = s.unlocked.with(lock) })
	}
}

func (m listing) section(s listsState, do listsStep) {
	for l := firstList; l <= lastList; l++ {
		replaced := false
		for later := l + 1; later <= lastList; later++ {
			replaced = replaced || s.held.has(later) && s.takenIn[later].has(l)
		}
		if s.signed.has(l) {
			do("the section takes a list", !replaced, func(s *listsState) { s.held = s.held.with(l) })
		}
		dropped := s.takenIn[l]
		if m.flaw == dropsUnseenLists {
			dropped = ^deviceLists(0).with(l)
		}
		if s.held.has(l) {
			do("it drops the lists before", false, func(s *listsState) { s.held &^= dropped })
		}
	}
	if s.held.has(removingList) {
		do("the removal returns", false, func(s *listsState) { s.removed = true })
	}
}

func (m listing) sender(s listsState, do listsStep) {
	do("the sender goes", false, func(s *listsState) { s.gone = true })
	if !s.recorded {
		do("the letter is recorded", false, func(s *listsState) {
			if s.recorded, s.late, s.named = true, s.removed, m.lock(*s); m.flaw == writesToKnownLock {
				s.unlocked = s.signed & deviceLists(0).with(firstList)
			}
		})
		return
	}
	for l := firstList; l <= lastList && m.flaw != sendsNoUnlock; l++ {
		if l == s.named || m.flaw == takesSignedLocks && s.signed.has(l) {
			do("the sender unlocks", l == s.named, func(s *listsState) { s.unlocked = s.unlocked.with(l) })
		}
	}
}

// opens reports whether the devices of a list can read the letter.
func (m listing) opens(s listsState, l deviceList) bool {
	return s.unlocked.has(l) || s.unlocked&s.takenIn[l] != 0 && m.flaw != noEarlierKeys
}

func (m listing) Broken(s listsState) string {
	switch {
	case s.removed && m.listsLost(s):
		return listedAgain
	case s.signed != 0 && m.flaw == sharesIdentityKey: // The X25519 scalar is the one that signs.
		return signsAsOwner
	case s.late && (m.opens(s, firstList) || m.opens(s, rivalList)):
		return removedDecrypt
	}
	return ""
}

// Finished says that a device which all lists have can read the letter, or that only the identity's key reads.
func (m listing) Finished(s listsState) bool {
	for l := firstList; l <= lastList; l++ {
		if s.held.has(l) && m.opens(s, l) {
			return true
		}
	}
	return !s.recorded || s.held == 0
}

func (listing) Owes(listsState) promise { return everyRun }

func TestListsOfDevicesAndTheirKeys(t *testing.T) {
	rivalIsLater := [4]deviceList{lastList, rivalList, removingList, firstList}
	check(t, "the rival is later", listing{rivalIsLater, sound}, "")
	check(t, "the removal is later", listing{[4]deviceList{lastList, removingList, rivalList, firstList}, sound}, "")
	for f, want := range map[flaw]string{
		picksARival:       listedAgain,
		dropsUnseenLists:  listedAgain,
		namesAnyLatest:    removedDecrypt,
		takesSignedLocks:  removedDecrypt,
		writesToKnownLock: removedDecrypt,
		sharesIdentityKey: signsAsOwner,
		noEarlierKeys:     stuck,
		sendsNoUnlock:     stuck,
	} {
		check(t, string(f), listing{rivalIsLater, f}, want)
	}
}
