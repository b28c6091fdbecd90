package clientcore

import (
	"errors"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
)

// A message that finds its stream idle goes with a guess for its rank, and the voters check that (mail/lift.go).
// Their check comes after the guess is first shown, so it also holds for the messages in its reach that have been
// submitted by then.

// guessState is how far a stream has come with guesses.
type guessState uint8

const (
	mayGuess  guessState = iota // its next guess awaits an idle stream
	unshown                     // the first of the queue is a guess that no node has seen
	headAsked                   // likewise, and a member has been asked whether the stream is whole
	repeating                   // its first message is another client's, whose rank it does not know
	hasLifted                   // it has a lift, and guesses no more
)

// guesses reports whether the stream's next message may be a guess.
//
// A held message may be signed again by a copy that has only its content, and that copy would know of no guess.
// A sender that never sends again could lift none. A stream's first message asks instead if earlier mail is known to be
// on its way.
func (s *Stream) guesses() bool {
	if s.guessing >= repeating || s.identity.Holds || s.identity.Resend == Once || len(s.queue) > 0 {
		return false
	}
	opens := s.delivered.Number == 0
	return !s.unranked && (!opens || s.base == 0 && !s.identity.history.awaited[s.name.Recipient])
}

// leaveToVoters lets the messages go whose ranks the voters check. One that leaves days late is lifted first.
func (s *Stream) leaveToVoters() {
	if !s.isGuess(s.delivered.Number + 1) {
		return
	}
	if s.checked <= s.delivered.Number && s.m.stale(s.queue[0].Message.Rank) {
		s.unranked = true
	}
	s.checked = max(s.checked, s.delivered.Number+1)
	if s.guessing != unshown && s.guessing != headAsked {
		return
	}
	reach := s.queue[0].Message.Rank + mail.GuessReach(s.m.network)
	for _, q := range s.between(s.checked, s.Tail().Number) {
		if q.Message.Rank > reach {
			return
		}
		s.checked = q.Position.Number
	}
}

// noteShown follows the first call that has a guess.
func (s *Stream) noteShown() {
	if s.guessing == unshown || s.guessing == headAsked {
		s.guessing = mayGuess
		s.cover()
	}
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
