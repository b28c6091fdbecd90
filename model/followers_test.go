package model

import "testing"

// This is one stream with two guesses in flight, beside other streams of the same sender (mail/lift.go).
// guess_test.go shows what quorums give, so here a section acts in one step. The liar has every signature that the
// sender has made, shows a section any of them, and serves a reader any of them under any attestation.

const (
	inherits       flaw = "a follower's own guess is not checked"
	liftClearsAll  flaw = "voters check no guess behind a lift"
	raisedAlone    flaw = "voters pass a raised follower without its lift"
	liftsOne       flaw = "a reader lifts only the message with the lift's number"
	secondLift     flaw = "a client lifts again behind a lift"
	neverRaises    flaw = "a lift leaves its followers as they are"
	bareSequel     flaw = "a sequel's claims carry no lift"
	confirmsByLift flaw = "a guess that is in order gets an unannounced lift"
	oddRepeat      flaw = "voters do not check a repeat behind a lift"

	readLate = "a message is read after one that must follow it"
)

// The ranks of the two guesses, and of a clone's rival to the first.
var followerGuesses = [2]uint8{2, 4}

const rivalGuess = 40

type signedLift struct{ number, rank uint8 }

// lifter is a copy of the sender that has had a guess refused.
type lifter struct {
	step           liftStep
	lift           signedLift
	above, covered uint8 // the highest rank that its question has found, and the messages that were sent by then
	receipts       uint8
}

type followerState struct {
	sent, delivered uint8
	others          uint8 // messages of other streams, each of which has its receipt at once
	beside, own     uint8 // the highest ranks that the source knows

	// By message.
	after, before [2]uint8 // the ranks that it must be read after and before, or 0
	lowest        [2]uint8 // the lowest rank with which a reader can be made to take it, or 0
	confirmed     [2]bool
	raised        [2]uint8

	carried       signedLift // by the source
	bare, lifting uint8      // how far the stream is certified without a lift, and with one
	lifters       [2]lifter
	rival         signedLift
	repeat        lifter // of the second message, by a client that has only its content
}

type followers struct {
	flaw   flaw
	copies int // of the sender, which is one of them
}

func (f followers) Moves(s followerState, move mover[followerState]) {
	if next := s; s.sent < 2 {
		next.after[s.sent], next.sent = s.beside, s.sent+1
		if s.lifters[0].step == guessing { // or else the sender has its rank checked first
			move("send a guess", true, next)
		}
	}
	for _, lead := range []uint8{1, 5} {
		if next := s; s.others < 2 {
			next.others, next.beside = s.others+1, max(s.beside, s.own)+lead
			for i := range s.delivered {
				if s.before[i] == 0 {
					next.before[i] = next.beside
				}
			}
			move("another stream has a receipt", false, next)
		}
	}
	for i := range f.copies {
		f.lift(s, i, move)
	}
	f.repeat(s, move)
	if next := s; f.flaw == confirmsByLift {
		next.rival = signedLift{1, rivalGuess}
		move("a clone finds its rival in order", false, next)
	}
	for _, l := range s.lifts() {
		if next := s; l.number <= s.sent && (l.number > s.carried.number || l.number == s.carried.number && l.rank > s.carried.rank) {
			next.carried, next.own = l, max(s.own, l.rank)
			move("the source takes a lift", true, next)
		}
	}
	for last := uint8(1); last <= s.sent; last++ {
		f.certify(s, last, move)
		if next := s; last > s.delivered && last <= max(s.bare, s.lifting) {
			next.delivered = last
			move("a receipt", true, next)
		}
	}
}

// lifts returns those that are signed.
func (s *followerState) lifts() (signed []signedLift) {
	for _, l := range s.lifters {
		if l.step == lifted && l.lift.number > 0 {
			signed = append(signed, l.lift)
		}
	}
	if s.rival.number > 0 {
		signed = append(signed, s.rival)
	}
	return signed
}

func (f followers) lift(s followerState, who int, move mover[followerState]) {
	next, l := s, s.lifters[who]
	switch {
	case l.step == guessing:
		above := s.beside
		if s.delivered > 0 {
			above = max(above, s.own)
		}
		// A copy may lack later messages and receipts. It lifts behind a receipt only if that has no lift.
		for first := l.receipts + 1; first <= min(s.sent, s.delivered+1); first++ {
			for covered := first; covered <= s.sent; covered++ {
				if (first == 1 || s.bare > 0 || f.flaw == secondLift) && (who > 0 || covered == s.sent && s.sent == 2) {
					move("ask a quorum", true, s.asked(who, lifter{announced, signedLift{first, above + 1}, above, covered, 0}))
				}
			}
		}
	case l.step == announced && s.delivered >= l.lift.number:
		next.lifters[who] = lifter{receipts: l.lift.number}
		move("the guess has arrived", true, next)
	case l.step == announced:
		next.lifters[who] = lifter{step: lifted, lift: l.lift}
		for i := l.lift.number; i < l.covered && f.flaw != neverRaises; i++ {
			if followerGuesses[i] > l.above {
				next.confirmed[i] = true
			} else {
				next.raised[i] = l.lift.rank
			}
		}
		move("sign the lift", true, next)
	}
}

// repeat announces a rank for the second message if the first has a lift, and signs it as a raised one.
func (f followers) repeat(s followerState, move mover[followerState]) {
	if s.sent < 2 || s.delivered != 1 || s.lifting == 0 {
		return
	}
	switch next := s; s.repeat.step {
	case guessing:
		next.own = max(s.beside, s.own) + 1
		next.repeat = lifter{step: announced, lift: signedLift{2, next.own}}
		move("a repeat announces its rank", false, next)
	case announced:
		next.repeat.step = lifted
		move("a repeat signs", false, next)
	}
}

// asked returns the state once a quorum has answered a lifter, which confirms its guesses or announces a lift.
func (s followerState) asked(who int, l lifter) followerState {
	if followerGuesses[l.lift.number-1] <= l.above {
		s.lifters[who], s.own = l, max(s.own, l.lift.rank)
		return s
	}
	for i := l.lift.number - 1; i < l.covered; i++ {
		s.confirmed[i] = true
	}
	return s
}

// passes reports whether voters sign for a message with the lift that they have, in some form that the sender has signed.
func (f followers) passes(s *followerState, i uint8) bool {
	behind := s.carried.number > 0 && s.carried.number <= i
	switch {
	case i < max(s.bare, s.lifting), s.confirmed[i], followerGuesses[i] > s.beside, s.carried.number == i+1:
		return true
	case s.raised[i] > 0 && (behind && s.carried.rank >= s.raised[i] || f.flaw == raisedAlone):
		return true
	case i == 1 && s.repeat.step == lifted && (behind && s.carried.rank >= s.repeat.lift.rank || f.flaw == oddRepeat):
		return true
	}
	return i > 0 && f.flaw == inherits || behind && f.flaw == liftClearsAll
}

func (f followers) certify(s followerState, last uint8, move mover[followerState]) {
	next, lift := s, s.carried
	if lift.number > last {
		lift = signedLift{}
	}
	for i := range last {
		if !f.passes(&s, i) {
			return
		}
		rank := followerGuesses[i]
		if i == 1 && s.repeat.step == lifted {
			rank = min(rank, s.repeat.lift.rank)
		}
		applies := lift.number == i+1 || lift.number <= i && f.flaw != liftsOne
		if applies && f.flaw != bareSequel {
			rank = max(rank, lift.rank)
		}
		if s.lowest[i] == 0 || rank < s.lowest[i] {
			next.lowest[i] = rank
		}
		next.own = max(next.own, followerGuesses[i])
	}
	if lift.number == 0 {
		next.bare = max(s.bare, last)
	} else {
		next.lifting = max(s.lifting, last)
	}
	if next != s {
		move("certify", true, next)
	}
}

func (followers) Broken(s followerState) string {
	for i := range uint8(2) {
		// A reader takes no message before the one that it follows.
		if s.lowest[i] > 0 && max(s.lowest[0], s.lowest[i]) <= s.after[i] {
			return readEarly
		}
		highest := max(followerGuesses[i], s.raised[i])
		if i == 1 && s.repeat.step == lifted {
			highest = max(highest, s.repeat.lift.rank)
		}
		for _, l := range s.lifts() {
			if l.number <= i+1 {
				highest = max(highest, l.rank)
			}
		}
		if s.before[i] > 0 && highest >= s.before[i] {
			return readLate
		}
	}
	return ""
}

func (followers) Finished(s followerState) bool { return s.delivered == 2 }

// Owes promises receipts to a sender without a live copy. A guess that a copy's lift leaves out waits for its reader.
func (f followers) Owes(s followerState) promise {
	if f.copies == 1 && s.sent == 2 {
		return someRun
	}
	return nothing
}

func TestGuessesThatFollowGuesses(t *testing.T) {
	t.Parallel()
	check(t, "one client", followers{copies: 1}, "")
	check(t, "and a copy", followers{copies: 2}, "")
	check(t, string(neverRaises), followers{neverRaises, 1}, stuck)
	check(t, string(confirmsByLift), followers{confirmsByLift, 1}, readLate)
	for _, planted := range []flaw{inherits, liftClearsAll, raisedAlone, liftsOne, secondLift, bareSequel, oddRepeat} {
		check(t, string(planted), followers{planted, 2}, readEarly)
	}
}
