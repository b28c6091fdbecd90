package clientcore

import (
	"errors"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// A message goes with a guess for its rank, and the voters check that (mail/lift.go).

// guessState is how far a stream has come with guesses.
type guessState uint8

const (
	mayGuess  guessState = iota // it awaits no answer
	unshown                     // the first of the queue is a guess that has found the stream idle, and that no node has seen
	headAsked                   // likewise, and a member has been asked whether the stream is whole
	repeating                   // its first message is another client's, whose rank it does not know
	hasLifted                   // it has a lift, and guesses no more
	leftOut                     // likewise, and the first of the queue is a guess that the lift has left out
)

// guessMark returns the mark of the stream's next message, or 0 if that may not be a guess.
//
// A held message may be signed again by a copy that has only its content, and that copy would know of no guess.
// A sender that never sends again could lift none. A stream's first message asks instead if earlier mail is known to be
// on its way. No guess is added while a rank is asked for, so a lift's question holds for all of them.
//
// A busy stream that has stalled may have been rolled back. The check of a rank asks about that too, while the message
// can still move.
func (s *Stream) guessMark(now time.Time) uint64 {
	k := s.courier
	stalled := k != nil && (k.failures > 0 || !k.began.IsZero() && now.Sub(k.began) >= answerTime)
	switch {
	case s.guessing >= repeating || s.identity.Holds || s.identity.Resend == Once || s.unranked:
		return 0
	case len(s.queue) > 0 && (!stalled || s.delivered.Number == 0):
		return mail.FollowerMark
	case len(s.queue) > 0:
		return 0
	case s.delivered.Number > 0 || s.base == 0 && !s.identity.history.awaited[s.name.Recipient]:
		return mail.GuessMark
	}
	return 0
}

// leaveToVoters lets the next messages go whose ranks the voters check. One that leaves days late is lifted first.
func (s *Stream) leaveToVoters() {
	if s.checked <= s.delivered.Number && s.isGuess(s.delivered.Number+1) {
		s.unranked = s.unranked || s.m.stale(s.queue[0].Message.Rank)
		s.checked = s.delivered.Number + 1
	}
	for _, q := range s.between(s.checked, s.Tail().Number) {
		if !mail.VotersCheck(q.Message.Rank) {
			return
		}
		s.checked = q.Position.Number
	}
}

// apartFromGuesses cuts a batch short where a refusal of its later guesses would keep the rest from their receipts.
// The first goes alone if it has been refused.
func apartFromGuesses(batch []queued, refused bool) []queued {
	if len(batch) > 1 && refused {
		return batch[:1]
	}
	for i := 1; i < len(batch); i++ {
		if mail.IsGuess(batch[i].Message.Rank) && !mail.IsGuess(batch[i-1].Message.Rank) {
			return batch[:i]
		}
	}
	return batch
}

// awaitsHead reports whether a guess is kept back until a member has said that its stream has not been rolled back.
// A message that a node has seen could not move to a new stream then (rollback.go).
func (k *courier) awaitsHead() bool { return k.guessing == unshown && k.receipted().number > 0 }

// askHead asks a route's member for the stream's last receipt, which the member answers without its peers, and returns
// when to look again. If the member lacks that receipt, a quorum is asked. A liar can hide a rollback, as it could among
// that quorum.
func (k *courier) askHead(r *route, now time.Time) time.Time {
	if r.askedHead.IsZero() {
		if r.askedHead = now; k.failures == 0 {
			k.began = now
		}
		request := call.Receipt{Stream: k.name, Number: k.delivered.Number, Pass: k.m.pass(k.identity, r.member.Key)}
		ask(k.m, &r.scope, r.member, request, questionTimeout, func(_ call.Delivered, err error) { k.takeHead(r, err) })
	}
	due := k.nextCallAt(r.askedHead)
	if k.m.section.busy() {
		due = r.askedHead.Add(leastWait)
	}
	if now.Before(due) {
		return due
	}
	k.leave(r, errSilent)
	return now
}

func (k *courier) takeHead(r *route, err error) {
	k.nudge()
	switch {
	case !k.awaitsHead():
	case err == nil:
		if k.guessing, k.paired = headAsked, false; k.route != r && k.state == acting {
			k.setRoute(r.member)
		}
	case errors.Is(err, mail.ErrGap), errors.Is(err, mail.ErrPending), errors.Is(err, mail.ErrUnavailable): // its reason is unsigned
		k.guessing, k.outlasted = headAsked, -1
		k.setRoute(nil)
		k.m.sender.release(k)
	default:
		k.failed(r, err)
	}
}
