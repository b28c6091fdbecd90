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
// A refused guess cannot be taken back, since a liar may keep its signature, or even its certificate. The sender asks a
// quorum, and then signs each of its guesses again, at the same position:
//
//	confirmed  It is in order as it stands. Only the voters need to know.
//	a lift     It is the first, and needs a higher rank. Every attestation from there on carries the lift.
//	raised     It follows the lift and needs the lift's rank, so voters pass it only along with that lift.
//
// A sender lifts only after receipts without a lift, so a box needs only its latest.
// model/guess_test.go and model/followers_test.go have the rules.

// RankMargin is how far a rank from the clock must be above the sender's others. That clears any step by which a
// sender follows one of them.
const RankMargin = 8

// A mark is added to a clock's rank.
const (
	raisedMark   = RankStep / 4
	GuessMark    = 2 * raisedMark // of a guess whose predecessors all have receipts
	FollowerMark = 3 * raisedMark // of any other guess
)

// IsGuess reports whether a rank is one.
func IsGuess(rank uint64) bool { return rank%RankStep == GuessMark || rank%RankStep == FollowerMark }

// IsLift reports whether a rank is a lift's. It is even, and has no mark.
func IsLift(rank uint64) bool { return rank%2 == 0 && rank%raisedMark != 0 }

// IsRaised reports whether a rank is that of a guess which counts on an earlier message's lift.
func IsRaised(rank uint64) bool { return rank%RankStep == raisedMark }

// VotersCheck reports whether a rank is a guess, a lift or raised, and so needs no question before a node sees it.
func VotersCheck(rank uint64) bool { return rank%2 == 0 && rank%RankStep != 0 }

// FromClock reports whether a rank tells when its message was sent. Any other may have been asked for.
func FromClock(rank uint64) bool { return rank%RankStep <= 1 || IsGuess(rank&^1) }

// Confirmed returns the rank of a guess that a quorum has found in order.
func Confirmed(guess uint64) uint64 { return guess + 1 }

// LiftAbove returns the rank of a lift that clears another rank, and the rank of the guesses that the lift raises.
func LiftAbove(rank uint64) (lift, raised uint64) {
	raised = (rank+RankMargin+RankStep-raisedMark)/RankStep*RankStep + raisedMark
	return raised + 2, raised
}

// Ceiling returns the highest rank that a message may bear, if a quorum knows none above this one.
func Ceiling(rank uint64) uint64 {
	if IsGuess(rank) {
		return Confirmed(rank)
	}
	return rank
}

// Lift is the second rank of a message, and the least of all that follow it. The zero value stands for none.
type Lift struct {
	Number uint64 // as the sender has it, also in a sequel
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
	return l == Lift{} || Position{l.Number - 1, l.Previous}.Next(n, s.Original(), l.Content) == l.Position()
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

// ReachedBy reports whether the message with some number in a stream or sequel is the lifted one, or follows it.
func (l Lift) ReachedBy(s *Stream, number uint64) bool { return l.Number <= s.Base.Number+number }

// UpTo returns what a claim for a stream up to a number carries of l.
func (l Lift) UpTo(s *Stream, number uint64) Lift {
	if !l.ReachedBy(s, number) {
		return Lift{}
	}
	return l
}

// Announce signs a rank that a sender is about to give a message. It raises the sender's highest rank, but is the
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
// The hash is that of the guess or of a later message. Nobody could name the claim before that message was signed.
// So all mail that had a receipt by then has been read.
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
