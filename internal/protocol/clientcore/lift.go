package clientcore

import (
	"errors"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/mail"
)

// A guess that is refused is signed again, along with the guesses behind it (mail/lift.go). If rank.go finds no rank as
// high, they are confirmed. Otherwise the first gets a lift. It may have been delivered as it stood, and later mail may
// follow it already. So a lift takes two steps:
//
//  1. A quorum of the sender's section stores the rank. All mail that is sent from then on is ranked above it.
//  2. A quorum of the recipient's section then lacks the message. So no mail has been sent after its receipt yet.

var errUnlifted = errors.New("the recipient's section has not said whether it has this message, which must be ranked anew")

// lift is the work on a new rank for the first of a stream's queue.
type lift struct {
	*Stream
	scope    *scope
	guess    mail.Position
	covered  uint64 // the last message that was submitted before the section was asked
	above    uint64 // the highest rank of the sender's other mail
	second   bool   // an earlier message has a lift, which a further one would displace
	question *scope // to the destination
	called   []*member
}

// startLift goes on once a quorum has given the highest rank of the sender's other mail.
func (s *Stream) startLift(above, covered uint64) {
	rank := s.queue[0].Message.Rank
	l := &lift{Stream: s, scope: new(scope), guess: s.queue[0].Position, covered: covered, above: above}
	s.ranking, s.trouble = l.scope, errUnlifted
	if s.m.rollbacks > 0 || s.m.trust.awaitsHandIn() != nil {
		l.above = max(above, s.identity.history.tick(s.m.now)) // mail that the section has lost may yet return
	}
	switch {
	case l.inOrder(rank):
		l.sign(0)
	case l.guess.Number == 1 || rank%mail.RankStep == mail.GuessMark || mail.IsLift(rank):
		l.follow()
	default: // this client may not have seen the receipt before it
		l.askDestination(l.guess.Number-1, func(v *verified) {
			l.second = v.answer.Attestation.Lift.Number > 0
			l.follow()
		})
	}
}

// inOrder reports whether a rank is a guess that needs no lift, whatever became of it.
func (l *lift) inOrder(rank uint64) bool {
	return mail.IsGuess(rank) && l.above+mail.RankMargin <= rank && !l.m.stale(rank)
}

// follow begins the two steps.
//
// A second lift is never made. A guess that a copy's lift has left out goes again as it is, and waits until its
// recipient has read the sender's other mail. A repeat takes a rank of its own (newRanks).
func (l *lift) follow() {
	if l.second && l.guessing != repeating {
		l.guessing = leftOut
		l.end()
		return
	}
	l.announce(max(l.above, l.least(l.above)))
}

// signIfAbsent signs a lift above a rank once the destination lacks the message.
func (l *lift) signIfAbsent(above uint64) {
	l.askDestination(l.guess.Number, func(*verified) { l.sign(above) })
}

// announce has a quorum store the rank of a lift.
func (l *lift) announce(above uint64) {
	rank, _ := mail.LiftAbove(above)
	announcement{l.Stream, l.guess, rank, l.least(0) - 1}.make(l.scope, func(stored bool) {
		if stored {
			l.signIfAbsent(above)
		} else if l.above = 0; l.inOrder(l.queue[0].Message.Rank) {
			l.sign(0)
		} else {
			l.signIfAbsent(l.least(0))
		}
	})
}

// least returns the rank to follow, if no other is as high. A repeat follows the rank that its signer may have shown.
func (l *lift) least(above uint64) uint64 {
	switch rank := l.queue[0].Message.Rank; {
	case rank == mail.Unranked:
		return max(l.m.leastRank(above), l.floor)
	case l.m.stale(rank):
		return l.m.leastRank(above)
	default:
		return rank
	}
}

// askDestination has one member after another fetch the receipt for a number, or the claim that it is absent.
// It goes on with that answer, unless the answer is the receipt of the message itself, which ends the lift.
func (l *lift) askDestination(number uint64, then func(*verified)) {
	l.question, l.called = &scope{parent: l.scope}, nil
	l.askNext(number, then)
}

func (l *lift) askNext(number uint64, then func(*verified)) {
	m := l.m
	again := func() {
		m.set(new(timer.Timer), l.question, m.backoff(len(l.called)), func() { l.askNext(number, then) })
	}
	m.section.pick(l.question, func(to *member) bool { return slices.Contains(l.called, to) }, func(to *member, err error) {
		if err != nil {
			l.called = l.called[:min(len(l.called), 1)]
			again()
			return
		}
		l.called = append(l.called, to)
		request := call.Receipt{
			Stream: l.name, Number: number, Absent: m.rand.Uint64() | 1,
			Known: m.trust.knownOf(l.name.Recipient), Pass: m.pass(l.identity, to.Key),
		}
		// A slow answer still counts, so its call stays open beside the next. Once over a third have been called, an
		// honest member is at work. A lift can need two such questions within P4's 30 s.
		gap := answerTime
		if len(l.called) >= m.section.witnesses() {
			gap = laterWait
		}
		m.set(new(timer.Timer), l.question, gap, again)
		ask(m, l.question, to, request, leastWait, func(answer call.Delivered, err error) {
			// Nothing but a failure may tell the client that its section has changed.
			switch {
			case err == nil:
				l.takeAnswer(to, &request, answer, then)
			case errors.Is(err, mail.ErrElsewhere):
				m.section.fault(to, err)
			default:
				m.section.refreshSoon() // The member is not demoted, since the fault may be the destination's.
			}
		})
	})
}

// takeAnswer ends the question if a member's answer is good.
func (l *lift) takeAnswer(from *member, request *call.Receipt, answer call.Delivered, then func(*verified)) {
	c := &claim{from: from, box: mail.Inbox, number: request.Number, answer: answer}
	a := &answer.Attestation
	absent := a.Position == mail.AbsentPosition(request.Number, request.Absent)
	if a.Box != mail.Inbox || a.Stream != l.name || !absent && a.Position.Number < request.Number {
		l.m.section.fault(from, l.m.judge(from, errOtherClaim))
		return
	}
	l.prove(l.question, c, func(v *verified, _ error) {
		switch {
		case v == nil:
		case a.Position.Number < l.guess.Number:
			l.m.end(l.question)
			then(v)
		default:
			l.stop()
			l.record(v)
			l.m.sender.changed(l.Stream)
		}
	})
}

// sign confirms the guesses that are in order, gives the first of the others a lift above a rank, and raises the rest.
// The first is saved last, since no later lift could make up for a guess that this one has left out.
func (l *lift) sign(above uint64) {
	l.leaveToVoters()
	lift, raised := l.newRanks(above)
	for i := len(l.queue) - 1; i >= 0; i-- {
		switch message := &l.queue[i].Message; {
		case l.inOrder(message.Rank):
			l.signAgain(message, mail.Confirmed(message.Rank))
		case i == 0:
			l.signAgain(message, lift)
			l.identity.history.raise(lift)
		case mail.VotersCheck(message.Rank) && message.Rank < raised:
			l.signAgain(message, raised)
		}
	}
	if l.guessing == repeating {
		l.checked = max(l.checked, l.covered)
	}
	if mail.IsRaised(lift) {
		l.guessing = leftOut
	} else if above > 0 {
		l.guessing = hasLifted
	}
	l.end()
}

// newRanks returns the ranks of the first of the queue, and of the guesses that are raised behind it.
//
// A repeat behind a lift takes an odd rank, unless a liar could serve its signer's guess in place of that. It is then
// raised above the stream's lift, so that voters pass it only once the recipient has read the sender's other mail.
func (l *lift) newRanks(above uint64) (first, raised uint64) {
	first, raised = mail.LiftAbove(above)
	switch {
	case l.second && l.guessed:
		first = raised
	case l.second:
		first--
	}
	return first, raised
}

// end lets the stream go on.
func (l *lift) end() {
	l.stop()
	l.m.sender.changed(l.Stream)
}

func (l *lift) stop() {
	l.m.end(l.scope)
	l.ranking, l.trouble, l.refuser, l.unranked = nil, nil, nil, false
}
