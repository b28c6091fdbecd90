package clientcore

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/timer"
	"github.com/lanternet/lanternet/mail"
)

const (
	// maxOpen bounds the window. Streams that are aside count against it, beyond the first asideKept.
	maxOpen = 512
	// With asideKept streams aside, others may have to evict them.
	asideKept = maxOpen / 2
	// maxRetrying bounds the refused streams that are offered again at once.
	maxRetrying = 32
)

// place is how a stream counts in the sender's window.
type place uint8

const (
	outside place = iota
	inside
	aside    // it has been told to wait for a reason of its own, such as a destination that is down
	retrying // its section has refused it for a reason of its own, such as a full mailbox
)

// sender is the sending policy. The rest of the machine calls only changed and stop.
// It calls a stream's between, verify, record, refuse, doubt and abandon.
//
// It has a window, as the section has. A waiting call costs the section little, but the calls must not multiply
// with the client's backlog. So once it is told that the section is full, it lets one stream go at a time, and
// one more for each acceptance. Silence halves the window.
//
// No number of streams that are stuck for reasons of their own holds up the others. Refused ones take turns outside
// the window. Those that are aside keep their calls open until there are too many, and then take turns too.
type sender struct {
	m        *Machine
	window   int
	open     int // streams inside the window
	retrying int
	aside    []*courier // by how long they have been, the longest first
	waiting  backlog[*courier]
	refused  []*courier  // wait to be retried
	evicted  []*courier  // have been aside, and wait for another turn
	alarm    timer.Timer // for the next eviction
	uplink   uplink

	questions questions
}

// changed is told whenever a stream's queue has grown or shrunk.
func (p *sender) changed(s *Stream) {
	if s.ordered && s.before == nil && !s.unranked {
		s.checkRanks()
	}
	switch {
	case s.before != nil:
	case s.unranked:
		s.askRank(rankRequest{number: s.delivered.Number + 1})
	case s.courier == nil && len(s.queue) > 0:
		s.courier = &courier{Stream: s}
	}
	if s.courier != nil {
		s.courier.nudge()
	}
}

// stop ends all calls for a stream.
func (p *sender) stop(s *Stream) {
	if s.ranking != nil {
		p.m.end(s.ranking)
		s.ranking = nil
		p.admitQuestions()
	}
	k := s.courier
	if k == nil {
		return
	}
	s.courier = nil
	p.m.end(&k.scope)
	p.m.timers.Stop(&k.alarm)
	p.release(k)
}

// resize changes the window, and gives out the places that are free.
func (p *sender) resize(window int) {
	p.window = min(max(window, 1), maxOpen)
	for p.waiting.len() > 0 && p.open < p.window && p.makeRoom(max(maxOpen-p.open, asideKept), answerTime) {
		p.open++
		k, _ := p.waiting.next(func(address.Prefix) bool { return true })
		k.place, p.questions.spare = inside, true
		k.choose()
	}
	for len(p.evicted) > 0 && p.open < p.window && p.makeRoom(asideKept, longestWait) {
		p.open++
		admit(&p.evicted, inside)
	}
	for len(p.refused) > 0 && p.retrying < min(p.window, maxRetrying) {
		p.retrying++
		admit(&p.refused, retrying)
	}
	p.admitQuestions()
}

// admit gives a place to the first of a queue.
func admit(queue *[]*courier, to place) {
	k := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	k.place = to
	k.choose()
}

// makeRoom reports whether a further stream may go. While a limit of streams are aside, that takes the eviction of the
// first of them, once it has had a turn of some length.
func (p *sender) makeRoom(limit int, turn time.Duration) bool {
	if len(p.aside) < limit {
		return true
	}
	k := p.aside[0]
	if p.m.now.Sub(k.since) < turn {
		p.m.set(&p.alarm, nil, answerTime/4, func() { p.resize(p.window) })
		return false
	}
	p.m.end(&k.scope)
	p.m.timers.Stop(&k.alarm)
	k.place = outside
	// Its next turn begins with a member at random, in case the nearest have said to wait for no reason.
	k.courier = &courier{Stream: k.Stream, state: queueing, scatters: true}
	p.aside, p.evicted = slices.Delete(p.aside, 0, 1), append(p.evicted, k.courier)
	return true
}

// enqueue has a courier choose a member once there is room. One that is owed a receipt needs none, since asking for that adds no mail.
func (p *sender) enqueue(k *courier) {
	if k.place != outside || k.accepted > k.settled() {
		k.choose()
		return
	}
	k.state, k.since = queueing, k.queue[0].since
	if isOwnRefusal(k.trouble) {
		k.since = p.m.now
	}
	if isOwnRefusal(k.refusal) {
		p.refused = append(p.refused, k)
	} else {
		p.waiting.add(k, k.destination(), k.since)
	}
	p.resize(p.window)
}

// isOwnRefusal reports whether a refusal is of one stream, and says nothing of the others.
func isOwnRefusal(err error) bool {
	return errors.Is(err, mail.ErrMailboxFull) || errors.Is(err, mail.ErrWindowFull)
}

// setAside frees a courier's place in the window, and lets it go on without one.
func (p *sender) setAside(k *courier) {
	if k.place == inside || k.place == retrying {
		p.vacate(k)
		k.place, k.since, p.aside = aside, p.m.now, append(p.aside, k)
		p.resize(p.window)
	}
}

// release gives up a courier's place in the window, or in the queue for it.
func (p *sender) release(k *courier) {
	p.vacate(k)
	p.resize(p.window)
}

func (p *sender) vacate(k *courier) {
	same := func(other *courier) bool { return other == k }
	switch {
	case k.place == inside:
		p.open--
	case k.place == retrying:
		p.retrying--
	case k.place == aside:
		p.aside = slices.DeleteFunc(p.aside, same)
	case k.state == queueing:
		k.state = acting
		p.waiting.remove(k)
		p.refused, p.evicted = slices.DeleteFunc(p.refused, same), slices.DeleteFunc(p.evicted, same)
	}
	k.place = outside
}
