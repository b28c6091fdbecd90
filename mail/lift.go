package mail

import (
	"encoding/binary"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// A sender may leave the check of a rank to the voters that certify its message. Such a rank is a guess. A voter signs
// for a guess only if the guess is above all of the sender's other streams to the recipient. An honest member of any
// quorum knows every rank that has had a receipt, so a certified guess is in order.
//
// A refused guess cannot be taken back, since a liar may keep its signature, or even its certificate. The sender signs
// the same position again with a rank that a quorum has given, which is a lift. Every attestation from that position on
// carries the lift, so no reader takes the guess without it.
//
// A stream has one guess at a time, and none after a lift. A later guess thus shows that every earlier one was
// certified as it stood, so a box needs only its latest guess and its latest lift. model/guess_test.go has the rules.

// RankMargin is how far a rank from the clock must be above the sender's others. That clears any step by which a
// sender follows one of them.
const RankMargin = 8

// GuessMark is added to a clock's rank to make it a guess.
const GuessMark = RankStep / 2

// GuessReach is how far above a guess the ranks of the messages behind it may be, for its check to hold for them.
//
// Voters pass a guess from before a refounding. They allow for this reach, so that such a guess stands for no message
// that was submitted after the refounding.
func GuessReach(n *chain.Network) uint64 { return uint64(n.Params.Skew.Milliseconds()) * RankStep }

// IsGuess reports whether a rank is one.
func IsGuess(rank uint64) bool { return rank%RankStep == GuessMark }

// IsLift reports whether a rank is a lift's. It is even, but neither a clock's nor a guess.
func IsLift(rank uint64) bool { return rank%2 == 0 && rank%GuessMark != 0 }

// VotersCheck reports whether a rank is a guess or a lift, and so needs no question before a node sees it.
func VotersCheck(rank uint64) bool { return IsGuess(rank) || IsLift(rank) }

// LiftAbove returns the lowest rank of a lift above a rank.
func LiftAbove(rank uint64) uint64 {
	for rank++; !IsLift(rank); {
		rank++
	}
	return rank
}

// Ceiling returns the highest rank that a message may bear, if a quorum knows none above this one. A guess may have
// been lifted to just above itself without an announcement.
func Ceiling(rank uint64) uint64 {
	if IsGuess(rank) {
		return LiftAbove(rank)
	}
	return rank
}

// Lift is the second rank of the message with a number. The zero value stands for none.
type Lift struct {
	Number uint64
	SignedRank
	// Previous and Content lead to the Hash that is signed. Without them a liar could give the lift any number and stream.
	Previous, Content quorum.Hash
}

// Lift returns the Lift of a message whose rank is one, given the message's position.
func (m *Message) Lift(position Position) Lift {
	return Lift{position.Number, SignedRank{m.Rank, position.Hash, m.Signature}, m.After.Hash, m.Content()}
}

// Position returns that of the lifted message.
func (l Lift) Position() Position { return Position{l.Number, l.Hash} }

// In reports whether l's hash is that of a message with l's number in a stream, or l is none. It checks no signature.
func (l Lift) In(n *chain.Network, s Stream) bool {
	return l == Lift{} || Position{l.Number - 1, l.Previous}.Next(n, s, l.Content) == l.Position()
}

// Code implements the canonical encoding, of a lift that is not zero.
func (l *Lift) Code(c *wire.Coder) {
	c.Uint(&l.Number)
	l.SignedRank.Code(c)
	l.Previous.Code(c)
	l.Content.Code(c)
	c.Require(l.Number > 0 && IsLift(l.Rank), "it is no lift")
}

// CodeAfter codes a flag, to which 2 is added if a lift follows, and then that lift.
func (l *Lift) CodeAfter(c *wire.Coder, flag *bool) {
	const flagged, liftFollows = 1, 2
	var kind uint8
	if *flag {
		kind = flagged
	}
	if l.Number > 0 {
		kind += liftFollows
	}
	if wire.Small(c, &kind, flagged+liftFollows); c.Reading() {
		*flag, *l = kind&flagged != 0, Lift{}
	}
	if kind >= liftFollows {
		l.Code(c)
	}
}

// Covers reports whether l makes another lift needless. The order is total, so that all members keep the same one.
func (l Lift) Covers(other Lift) bool {
	return l.Number > other.Number || l.Number == other.Number && l.SignedRank.Covers(other.SignedRank)
}

// Join returns the one of two lifts that covers both.
func (l Lift) Join(other Lift) Lift {
	if l.Covers(other) {
		return l
	}
	return other
}

// UpTo returns what a claim for a stream up to a number carries of l.
func (l Lift) UpTo(number uint64) Lift {
	if l.Number > number {
		return Lift{}
	}
	return l
}

// Announce signs the rank of a lift that a sender is about to make. It raises the sender's highest rank, but is the
// signature of no message.
func Announce(n *chain.Network, sender *quorum.Secret, guess Position, rank uint64) SignedRank {
	hash := n.Digest("lift", &guess)
	return SignedRank{rank, hash, n.Sign(sender, signs(n, Position{Hash: hash}, rank))}
}

// Each mark is the first byte of a hash whose next eight are a message's number. The rest dates the claim.
const absentMark, drainedMark = 3, 4

// AbsentPosition is that of an inbox's claim that it has no message with a number yet. The asker draws the nonce.
func AbsentPosition(number, nonce uint64) Position {
	return lackingPosition(absentMark, number, binary.BigEndian.AppendUint64(nil, nonce))
}

// DrainedPosition is that of the same claim about a guess, which adds that the sender's other streams hold no mail.
// Nobody could name it before the guess was signed. So all mail that had a receipt by then has been read.
//
// A stream's first message also follows mail that was only accepted. So its claim says how far the other streams have
// come, by the sum of those that neither section has closed.
func DrainedPosition(guess Position, others uint64) Position {
	if guess.Number > 1 {
		others = 0
	}
	return lackingPosition(drainedMark, guess.Number, append(binary.BigEndian.AppendUint64(nil, others), guess.Hash[:]...))
}

func lackingPosition(mark byte, number uint64, date []byte) Position {
	hash := quorum.Hash{mark}
	binary.BigEndian.PutUint64(hash[1:], number)
	copy(hash[9:], date)
	return Position{Hash: hash}
}

// Absent returns the number of an AbsentPosition or a DrainedPosition.
func (p Position) Absent() (number uint64, ok bool) {
	number = binary.BigEndian.Uint64(p.Hash[1:])
	return number, p.Number == 0 && number > 0 && (p.Hash[0] == absentMark || p.Hash[0] == drainedMark)
}

// Drained returns the sum in a DrainedPosition.
func (p Position) Drained() (others uint64, ok bool) {
	return binary.BigEndian.Uint64(p.Hash[9:]), p.Number == 0 && p.Hash[0] == drainedMark
}
