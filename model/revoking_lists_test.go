package model

import (
	"fmt"
	"testing"
)

// An identity's owner signs lists of devices on two machines, while a partner writes one message
// (journal/revoking-devices.md). The first list has the lost device. Of two rivals with the number 2, one removes that
// device, and the other keeps it. The third list replaces every other device. The section moves as a quorum does.
// A liar shows anyone any list that was ever signed and any old receipt, and gives the lost device all ciphertext.

const (
	picksARival       flaw = "of two lists with one number, a section picks one"
	buildsOnAnyList   flaw = "a list follows one that was never certified"
	keyByNumber       flaw = "a list's encryption key depends only on its number"
	noEarlierKeys     flaw = "a list's secret yields no earlier list's key"
	sharesIdentityKey flaw = "devices get the identity's decryption key"
	takesSignedLists  flaw = "a sender takes any list that the identity has signed"
	takesLowerLists   flaw = "a sender takes the list of any receipt"
	sendsNoUnlock     flaw = "a sender does not unlock what it wrote to the identity's key"

	listedAgain    = "a removed device is listed again"
	removedDecrypt = "a removed device decrypts what was written after the sender had learnt"
	signsAsOwner   = "a device can sign as the identity"
)

// deviceList names a list, or the key to which a message is encrypted.
type deviceList uint8

const (
	identityKey deviceList = iota // no list
	firstList
	removingList
	rivalList
	frozenLists // both rivals, which allow no device
	thirdList
)

func (l deviceList) number() int { return [...]int{0, 1, 2, 2, 2, 3}[l] }

type deviceLists uint8

func (s deviceLists) has(l deviceList) bool         { return s&(1<<l) != 0 }
func (s deviceLists) with(l deviceList) deviceLists { return s | 1<<l }

type listsState struct {
	signed, certified deviceLists
	held              deviceList // by the section
	thirdHasLost      bool

	known    deviceList // by the sender
	learnt   bool       // the sender has a receipt from after the removal returned
	gone     bool       // the sender is, for good
	written  bool
	late     bool       // the message was written after the sender had learnt
	sealedTo deviceList // the key of the message, or of its unlock
}

func (s listsState) String() string {
	return fmt.Sprintf("signed %06b certified %06b held %d known %d learnt=%t written=%t to %d",
		s.signed, s.certified, s.held, s.known, s.learnt, s.written, s.sealedTo)
}

func (s listsState) removed() bool { return s.certified.has(removingList) }

func (s listsState) hasLost(l deviceList) bool {
	return l == firstList || l == rivalList || l == thirdList && s.thirdHasLost
}

type listing struct{ flaw flaw }

type listsStep func(name string, fair bool, change func(*listsState))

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
	sign := func(l deviceList, fair, hasLost bool) {
		if !s.signed.has(l) {
			do("a list is signed", fair, func(s *listsState) {
				s.signed, s.thirdHasLost = s.signed.with(l), s.thirdHasLost || l == thirdList && hasLost
			})
		}
	}
	sign(firstList, false, true)
	if s.certified.has(firstList) { // Either machine may have read that long ago.
		sign(removingList, false, false)
		sign(rivalList, false, true)
	}
	for _, l := range []deviceList{removingList, rivalList} {
		if s.certified.has(l) || m.flaw == buildsOnAnyList && s.signed.has(l) {
			sign(thirdList, false, s.hasLost(l))
		}
	}
	if s.certified.has(frozenLists) { // The owner names the devices anew.
		sign(thirdList, true, false)
	}
	if s.written && s.sealedTo == identityKey && s.certified.has(s.held) && s.held != frozenLists {
		do("the owner unlocks", s.gone, func(s *listsState) { s.sealedTo = s.held })
	}
}

func (m listing) section(s listsState, do listsStep) {
	for _, l := range []deviceList{firstList, removingList, rivalList, thirdList} {
		next := l
		if l.number() == s.held.number() && l != s.held && m.flaw != picksARival {
			next = frozenLists
		}
		if s.signed.has(l) && l.number() >= s.held.number() {
			do("the section takes a list", l.number() > s.held.number(), func(s *listsState) { s.held = next })
		}
	}
	if s.held != identityKey {
		do("it certifies that", true, func(s *listsState) { s.certified = s.certified.with(s.held) })
	}
}

func (m listing) sender(s listsState, do listsStep) {
	do("the sender goes", false, func(s *listsState) { s.gone = true })
	take := func(s *listsState, l deviceList) {
		if l.number() > s.known.number() || m.flaw == takesLowerLists {
			s.known = l
		}
	}
	for l := firstList; l <= thirdList; l++ {
		if s.certified.has(l) || m.flaw == takesSignedLists && s.signed.has(l) {
			do("an old receipt", false, func(s *listsState) { take(s, l) })
		}
	}
	if s.certified.has(s.held) {
		do("a new receipt", true, func(s *listsState) { take(s, s.held); s.learnt = s.removed() })
	}
	key := s.known
	if key == frozenLists {
		key = identityKey
	}
	if !s.written {
		do("it writes", false, func(s *listsState) { s.written, s.late, s.sealedTo = true, s.learnt, key })
	} else if s.sealedTo == identityKey && m.flaw != sendsNoUnlock {
		do("the sender unlocks", true, func(s *listsState) { s.sealedTo = key })
	}
}

// opens reports whether the devices of a list can compute a key.
func (m listing) opens(list, key deviceList) bool {
	switch {
	case key == identityKey:
		return m.flaw == sharesIdentityKey
	case key.number() == list.number():
		return key == list || m.flaw == keyByNumber
	}
	return key.number() < list.number() && m.flaw != noEarlierKeys
}

func (m listing) Broken(s listsState) string {
	if s.removed() && s.hasLost(s.held) {
		return listedAgain
	}
	for l := firstList; l <= thirdList; l++ {
		switch {
		case !s.signed.has(l) || !s.hasLost(l):
		case m.opens(l, identityKey): // The X25519 scalar is the one that signs.
			return signsAsOwner
		case s.late && m.opens(l, s.sealedTo):
			return removedDecrypt
		}
	}
	return ""
}

// Finished says that the devices of the section's list can read the message, or that only the identity's key reads.
func (m listing) Finished(s listsState) bool {
	if !s.written || s.held == identityKey {
		return true
	}
	return s.held != frozenLists && m.opens(s.held, s.sealedTo)
}

func (listing) Owes(listsState) promise { return everyRun }

func TestListsOfDevicesAndTheirKeys(t *testing.T) {
	check(t, "sound", listing{sound}, "")
	for f, want := range map[flaw]string{
		picksARival:       listedAgain,
		buildsOnAnyList:   listedAgain,
		keyByNumber:       removedDecrypt,
		takesSignedLists:  removedDecrypt,
		takesLowerLists:   removedDecrypt,
		sharesIdentityKey: signsAsOwner,
		noEarlierKeys:     stuck,
		sendsNoUnlock:     stuck,
	} {
		check(t, string(f), listing{f}, want)
	}
}
