package clientcore

import (
	"errors"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A guess that is refused gets a lift (mail/lift.go). It may have been delivered as it stood, and later mail may
// follow it already. So a lift that raises the rank takes two steps after rank.go has found that rank:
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
	least    uint64 // the rank to follow, if no other is as high
	question *scope // to the destination
	called   []*member
}

// startLift goes on once a quorum has given the highest rank of the sender's other mail.
func (s *Stream) startLift(above, covered uint64) {
	first := &s.queue[0]
	l := &lift{Stream: s, scope: new(scope), guess: first.Position, covered: covered, least: first.Message.Rank}
	s.ranking, s.trouble = l.scope, errUnlifted
	if l.least == mail.Unranked || s.m.stale(l.least) {
		l.least = s.m.leastRank()
	}
	if s.m.rollbacks > 0 || s.m.trust.awaitsHandIn() != nil {
		above = max(above, s.identity.history.tick(s.m.now)) // mail that the section has lost may yet return
	}
	if s.guessing == repeating && l.guess.Number > 1 {
		l.askForEarlierLift(above)
	} else {
		l.follow(above)
	}
}

// askForEarlierLift is for another client's message. If its stream has a lift, the message was no guess, and a further
// lift would displace that one.
func (l *lift) askForEarlierLift(above uint64) {
	l.askDestination(l.guess.Number-1, func(v *verified) {
		if v.answer.Attestation.Lift.Number == 0 {
			l.follow(above)
			return
		}
		l.end()
		l.guessing, l.unranked = hasLifted, true
		l.m.sender.changed(l.Stream)
	})
}

func (l *lift) follow(above uint64) {
	if above >= l.least {
		l.announce(mail.LiftAbove(mail.Ceiling(above)))
	} else {
		l.keepRank()
	}
}

// signIfAbsent signs a rank once the destination lacks the message.
func (l *lift) signIfAbsent(rank uint64) {
	l.askDestination(l.guess.Number, func(*verified) { l.sign(rank) })
}

// keepRank ends a lift that follows no other mail. A guess that is merely signed again is in order, whatever became of it.
func (l *lift) keepRank() {
	rank := mail.LiftAbove(l.least)
	if l.least == l.queue[0].Message.Rank {
		l.sign(rank)
	} else {
		l.signIfAbsent(rank)
	}
}

// announce has a quorum store a rank. Members without an outbox of the pair store nothing. If they are a quorum, the
// rank to follow was a liar's.
func (l *lift) announce(rank uint64) {
	m := l.m
	question := call.Question{Box: mail.Outbox, Streams: []mail.Stream{l.name}, Floor: l.least - 1}
	question.Announces = mail.Announce(m.network, l.identity.Secret, l.guess, rank)
	var stored, lower quorum.Seats
	var needless bool
	m.quorumRead(l.scope, l.identity, question, func(roster quorum.Roster) tally {
		stored, lower = 0, 0
		return func(from quorum.PublicKey, word *call.Word) bool {
			if top := word.Past.Top.Rank; top >= rank {
				stored = stored.With(roster.Seat(from))
			} else if top == 0 {
				lower = lower.With(roster.Seat(from))
			}
			needless = lower.Len() >= roster.Quorum()
			return needless || stored.Len() >= roster.Quorum()
		}
	}, func() {
		l.identity.history.raise(rank)
		if needless {
			l.keepRank()
		} else {
			l.signIfAbsent(rank)
		}
	}).ranks = l.Stream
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
		// A slow answer still counts, so its call stays open beside the next.
		m.set(new(timer.Timer), l.question, min(answerTime*2<<min(len(l.called)/nearCalls, 3), laterWait), again)
		ask(m, l.question, to, request, leastWait, func(answer call.Delivered, err error) {
			if err == nil {
				l.takeAnswer(to, &request, answer, then)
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
			l.end()
			l.record(v)
			l.m.sender.changed(l.Stream)
		}
	})
}

// sign gives the guess its lift, and lets it go.
func (l *lift) sign(rank uint64) {
	message := &l.queue[0].Message
	message.SetRank(l.m.network, l.identity.Secret, rank)
	l.m.save(l.identity, l.messageKey(message.Number()), wire.Encode(message))
	l.identity.history.raise(rank)
	l.guessing, l.checked = hasLifted, max(l.checked, l.covered)
	l.end()
	l.m.sender.changed(l.Stream)
}

func (l *lift) end() {
	l.m.end(l.scope)
	l.ranking, l.trouble, l.refuser, l.unranked = nil, nil, nil, false
}
