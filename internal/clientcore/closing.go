package clientcore

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/timer"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
)

// A stream closes, and its sender goes on in the next of the series. It does so only once all that the last accepted
// has been delivered, which keeps the order. Usually it has nothing pending at some time near the end, and then that costs nothing.
// Otherwise its section tells it where the stream has ended, and it signs the rest again.

// Next returns where the application is to sign its next message.
func (s *Stream) Next(now time.Time) (mail.Stream, mail.Position) {
	life := mail.Life(s.m.network)
	if len(s.queue) == 0 && s.name.ClosedAt(now.Add(life/4)) {
		return s.successor(mail.Seconds(now.Add(life))), mail.Position{}
	}
	return s.name, s.Tail()
}

// Sent counts the messages that have been submitted in all the streams of the series.
func (s *Stream) Sent() uint64 { return s.name.Before + s.Tail().Number }

func (s *Stream) successor(closes uint32) mail.Stream {
	next := s.name
	next.Closes, next.Before = max(closes, s.name.Closes+1), s.name.Before+s.delivered.Number
	return next
}

// open turns to the next stream. Nothing may be pending.
func (s *Stream) open(name mail.Stream) {
	s.m.sender.stop(s)
	s.name, s.delivered, s.accepted, s.refusal, s.trouble = name, mail.Position{}, 0, nil, nil
	s.saveHead()
}

func (s *Stream) sign(payload []byte) (signed Signed) {
	signed.Message, signed.Position = mail.NewMessage(s.m.network, s.identity.Secret, s.name, s.Tail(), payload)
	return signed
}

// holds reports whether a position is the last delivered, or that of a pending message.
func (s *Stream) holds(p mail.Position) bool {
	return p == s.delivered || p.Number > s.delivered.Number && p.Number <= s.Tail().Number && s.between(p.Number-1, p.Number)[0].Position == p
}

// conclude acts on the section's word that the stream has ended at a position, and that all up to there was delivered.
func (s *Stream) conclude(head mail.Position) {
	if head != s.delivered {
		s.drop(int(head.Number - s.delivered.Number))
		s.delivered, s.accepted = head, head.Number
		s.saveHead()
		s.m.report(Recorded{s, s.name.Before + head.Number})
	}
	rest := s.Pending()
	if len(rest) == 0 {
		return
	}
	// A stream that is never idle would be held up like this at every closing time, so the next stays open for long.
	s.drop(len(rest))
	s.open(s.successor(mail.Latest(s.m.network, timer.Later(s.m.now, s.m.section.key.Birth))))
	for i := range rest {
		rest[i] = s.sign(rest[i].Message.Payload)
		s.append(rest[i])
	}
	s.m.report(Resigned{s, rest})
}

// ended takes a member's word for where the stream has ended, and returns why its call is over.
func (k *courier) ended(from *member, e call.Ended) error {
	if !k.holds(e.Head) {
		return fmt.Errorf("%w: the stream has ended with a message that this client did not sign", mail.ErrConflict)
	}
	k.end = e.Head.Number
	if !e.Settled && e.Head != k.delivered {
		return errEnded // those that were accepted can still have their receipts
	}
	if k.endings == nil {
		k.endings = map[*member]mail.Position{}
	}
	k.endings[from] = e.Head
	agreed := 0
	for _, m := range k.m.section.members {
		if head, said := k.endings[m]; said && head == e.Head {
			agreed++
		}
	}
	if agreed >= k.m.section.witnesses() {
		k.conclude(e.Head)
		return nil
	}
	return errEnded
}

// canvass asks all the other members at once where a stream has ended, when one has said so of a call's messages.
// One after another, those who stall could hold up the next stream for longer than P4 allows.
func (k *courier) canvass(head mail.Position, messages []mail.Message) {
	now := k.m.now
	if k.courier != k || len(k.queue) == 0 || len(k.endings) == 0 || !k.name.ClosedAt(now) || now.Before(k.canvassed.Add(laterAnswerTime)) {
		return
	}
	k.canvassed = now
	i := slices.IndexFunc(messages, func(m mail.Message) bool { return m.After == head })
	if i < 0 {
		i = len(messages) - 1
	}
	for _, to := range k.m.section.members {
		if _, said := k.endings[to]; said {
			continue
		}
		ask(k.m, &k.scope, to, call.Send{Messages: messages[i : i+1]}, laterAnswerTime, func(e call.Ended, err error) {
			if err == nil && k.ended(to, e) == nil { // any other answer is for the ordinary calls to get
				k.nudge()
			}
		})
	}
}

// marker is what an identity needs to tell its section which of its streams that may forget, so that they
// are not kept for a week. It does so about once in a stream's life. If a mark is lost, the next makes up for it.
type marker struct {
	busy           map[*Stream]bool // that have messages without an outcome
	latest         uint32           // of the closing times that it has used
	told           uint32
	queued, closed bool
}

func (k *marker) code(c *wire.Coder) { wire.Small(c, &k.told, math.MaxUint32) }

// marking is the identities that have streams yet to be marked. They share a timer, since there may be millions.
type marking struct {
	queue []dueMark
	timer timer.Timer
}

type dueMark struct {
	id *Identity
	at time.Time
}

// note sees to it that a stream will be marked.
func (m *Machine) note(id *Identity, closes uint32) {
	k := &id.marker
	if k.latest = max(k.latest, closes); k.queued || k.latest < k.told {
		return
	}
	wait := mail.Life(m.network) * 9 / 8 // so that a stream which opens now has closed
	k.queued, m.marking.queue = true, append(m.marking.queue, dueMark{id, m.now.Add(wait)})
	m.planMarks()
}

func (m *Machine) planMarks() {
	q := &m.marking
	if len(q.queue) == 0 || q.timer.Running() {
		return
	}
	m.set(&q.timer, nil, q.queue[0].at.Sub(m.now), func() {
		id := q.queue[0].id
		q.queue[0], q.queue, id.marker.queued = dueMark{}, q.queue[1:], false
		m.mark(id)
		m.planMarks()
	})
}

// mark tells the section of the streams that have closed, up to the first whose outcome is not known.
func (m *Machine) mark(id *Identity) {
	k := &id.marker
	if k.closed || k.latest < k.told {
		return
	}
	m.note(id, k.latest)
	closes := mail.Seconds(m.now)
	for s := range k.busy {
		closes = min(closes, s.name.Closes)
	}
	if closes <= k.told {
		return
	}
	tell := func(to *member, err error) {
		if err != nil {
			return
		}
		ask(m, nil, to, call.Acknowledge{Acks: []mail.Ack{mail.NewMark(m.network, id.Secret, closes)}}, mostPatience, func(_ call.Done, err error) {
			if err != nil {
				m.section.fault(to, err)
			} else if !k.closed {
				k.told = max(k.told, closes)
				m.save(id, []byte{tableMark}, wire.Encode(wire.Func(k.code)))
			}
		})
	}
	m.sync(nil, id, func() { m.section.pick(nil, nil, tell) }) // it must not lose an outcome that it says it knows
}
