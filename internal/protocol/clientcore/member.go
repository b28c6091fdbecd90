package clientcore

import (
	"errors"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
)

// errSilent is the fault of a node that does not do its part in time.
var errSilent = errors.New("the node did not answer in time")

// How long a member is passed over after a first fault, by what it costs to try it again.
const (
	demotionFailed = 5 * time.Second
	demotionSilent = time.Minute
	demotionLiar   = time.Hour
	// strikeCost is the distance that each fault adds, until the member serves well again.
	strikeCost = 20 * time.Millisecond
	// After forgetAfter, a member that was only slow or busy ranks as before, or an overload would scatter the clients for good.
	forgetAfter = 15 * time.Second
	// unmeasured is the distance of a member that has not answered a ping.
	unmeasured = 10 * time.Second
)

// member is a node, and what the client has seen of it.
type member struct {
	chain.Contact

	roundTrip  time.Duration // the shortest seen
	unanswered time.Time     // when the first call was made since it last answered one
	late       bool          // that answer was
	watch      watch         // over the calls that it keeps open
	probed     bool
	strikes    int
	faulted    time.Time
	demotion   time.Duration // the gravest of its faults since it was last demoted
}

func newMember(contact chain.Contact) *member {
	return &member{Contact: contact, roundTrip: unmeasured}
}

// follow gives a member that has moved a fresh start, unless it has lied. It stays the same member, so that it never counts twice.
func (m *member) follow(to chain.Contact) {
	if m.API != to.API {
		m.roundTrip, m.probed = unmeasured, false
		m.excuse(0)
	}
	m.Contact = to
}

// fault demotes m for twice as long as last time. Calls that fail together count once.
func (m *member) fault(now time.Time, err error) {
	demotion := demotionFailed
	switch {
	case errors.Is(err, errSilent):
		demotion = demotionSilent
	case errors.Is(err, wire.ErrMalformed), errors.Is(err, chain.ErrInvalid) && !errors.Is(err, chain.ErrRetired):
		demotion = demotionLiar
	}
	if !m.demoted(now) {
		m.strikes, m.demotion = m.strikes+1, 0
	}
	m.faulted, m.demotion = now, max(m.demotion, demotion)
}

func (m *member) demoted(now time.Time) bool {
	return now.Sub(m.faulted) < m.demotion<<min(max(m.strikes-1, 0), 5)
}

// excuse shortens the demotion of a member that has not lied.
func (m *member) excuse(demotion time.Duration) {
	if m.demotion < demotionLiar {
		m.demotion = min(m.demotion, demotion)
	}
}

// rank is lower for a better member. The demoted come last, and take turns.
// All near members rank alike, so that the clients of one region go to the same
// one, the first in seat order, and their messages share its rounds.
func (m *member) rank(now time.Time) time.Duration {
	const last = 1000 * time.Hour
	if m.demoted(now) {
		return last - now.Sub(m.faulted)
	}
	if m.demotion <= demotionFailed && now.Sub(m.faulted) > forgetAfter {
		return max(m.roundTrip, near)
	}
	return max(m.roundTrip, near) + time.Duration(m.strikes)*strikeCost
}

// estimate tracks how long the section takes to accept, as TCP tracks a round trip.
type estimate struct{ mean, deviation time.Duration }

const (
	firstOverdue = 450 * time.Millisecond
	leastOverdue = 300 * time.Millisecond
	// quietTime is how long the members that a mailbox is drained from may all be quiet.
	quietTime     = time.Second
	longestSample = 5 * time.Second
)

func (e *estimate) add(sample time.Duration) {
	if sample = min(sample, longestSample); e.mean == 0 {
		e.mean, e.deviation = sample, sample/4
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 8
	e.mean += (sample - e.mean) / 8
}

// overdue is when an acceptance counts as late.
func (e *estimate) overdue() time.Duration {
	if e.mean == 0 {
		return firstOverdue
	}
	return max(leastOverdue, 2*e.mean, e.mean+4*e.deviation)
}
