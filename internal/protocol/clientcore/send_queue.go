package clientcore

import (
	"cmp"
	"slices"
)

// maxOpen bounds the streams for which a client has calls that are not yet accepted.
const maxOpen = 512

// place is how a stream counts in the sender's window.
type place uint8

const (
	outside place = iota
	inside
	aside // it waits for a reason of its own, and so counts only against maxOpen
)

// sender is the sending policy. The rest of the machine calls only changed and stop.
// It calls a stream's between, verify, record, refuse, doubt and abandon.
//
// It has a window, as the section has. A waiting call costs the section little, but the calls must not multiply
// with the client's backlog. So once it is told that the section is full, it lets one stream go at a time, oldest
// first, and one more for each acceptance. Silence halves the window.
type sender struct {
	m       *Machine
	window  int
	open    int // streams inside the window
	aside   int
	waiting []*courier // oldest first
	uplink  uplink
}

// changed is told whenever a stream's queue has grown or shrunk.
func (p *sender) changed(s *Stream) {
	switch {
	case s.before != nil:
	case s.unranked:
		s.askRank()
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

// resize changes the window.
func (p *sender) resize(window int) {
	p.window = min(max(window, 1), maxOpen)
	for len(p.waiting) > 0 && p.open < min(p.window, maxOpen-p.aside) {
		k := p.waiting[0]
		p.waiting[0], p.waiting = nil, p.waiting[1:]
		k.place, p.open = inside, p.open+1
		k.choose()
	}
}

// enqueue has a courier choose a member once there is room. One that is owed a receipt needs none, since asking for that adds no mail.
func (p *sender) enqueue(k *courier) {
	if k.place != outside || k.accepted > k.settled() {
		k.choose()
		return
	}
	k.state, k.since = queueing, k.queue[0].since
	place, _ := slices.BinarySearchFunc(p.waiting, k, func(other, k *courier) int { return cmp.Or(other.since.Compare(k.since), -1) })
	p.waiting = slices.Insert(p.waiting, place, k)
	p.resize(p.window)
}

// setAside frees a courier's place in the window, and lets it go on without one.
func (p *sender) setAside(k *courier) {
	if k.place == inside {
		k.place, p.open, p.aside = aside, p.open-1, p.aside+1
		p.resize(p.window)
	}
}

// release gives up a courier's place in the window, or in the queue for it.
func (p *sender) release(k *courier) {
	switch {
	case k.place == inside:
		k.place, p.open = outside, p.open-1
	case k.place == aside:
		k.place, p.aside = outside, p.aside-1
	case k.state == queueing:
		k.state, p.waiting = acting, slices.DeleteFunc(p.waiting, func(other *courier) bool { return other == k })
	}
	p.resize(p.window)
}
