package clientcore

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/call"
)

// A member whose machine is full answers a ping with how long to leave it alone. That is believed of the member itself, since it
// matters only whether the honest ones live. Of the section it is believed once more than a third have said it. All that a client
// does only because it waits then comes no more often than that: further calls, questions after receipts, audits and refreshes.

// A rest shorter than leastRest would save less than it costs to find out whether the section shares it.
const leastRest = 10 * time.Second

func (m *member) asksRest(now time.Time, pong call.Pong) {
	m.rest, m.rested = min(pong.Rest, call.MaxRest), now
}

func (m *member) resting(now time.Time) bool { return now.Sub(m.rested) < m.rest }

// weary reports whether its word counts for the section. That outlasts the rest itself, so that there is time to ask again.
func (m *member) weary(now time.Time) bool {
	return m.rest >= leastRest && now.Sub(m.rested) < 2*m.rest
}

// asked returns the rest that more than a third have asked for, or zero.
func (s *section) asked() time.Duration {
	var rests []time.Duration
	for _, m := range s.members {
		if m.weary(s.m.now) {
			rests = append(rests, m.rest)
		}
	}
	if len(rests) < s.witnesses() {
		return 0
	}
	slices.Sort(rests)
	return rests[len(rests)-s.witnesses()]
}

// rest is asked, for those who keep waiting. It also sees to it that the members are asked, and asked again.
func (s *section) rest() time.Duration {
	rest := s.asked()
	if rest == 0 {
		s.sound()
	} else if s.m.now.Sub(s.recheckedAt) >= rest/time.Duration(s.witnesses()) {
		s.recheck()
	}
	return rest
}

// confirm pings those who asked for rest before a wait began, and reports whether there are any. The overload may have ended
// since, and liars that go on asking would use up most of the rechecks. Each is asked once, however long the wait lasts.
func (s *section) confirm(began time.Time) (pending bool) {
	if s.asked() == 0 {
		return false
	}
	for _, m := range s.members {
		old := m.weary(s.m.now) && m.rested.Before(began)
		if pending = pending || old; old && !m.watch.open && s.m.now.Sub(m.rested) >= leastRest {
			s.knock(m, func(error) {})
		}
	}
	return pending
}

// recheck pings the member whose word is oldest, and the next at once if that no longer stands. So the
// end of an overload is noticed after a small part of the rest, for no more pings than one to each in a rest.
func (s *section) recheck() {
	var oldest *member
	for _, m := range s.members {
		if m.weary(s.m.now) && !m.watch.open && (oldest == nil || m.rested.Before(oldest.rested)) {
			oldest = m
		}
	}
	if s.recheckedAt = s.m.now; oldest == nil || s.asked() == 0 || s.m.now.Sub(oldest.rested) < pingTime {
		return
	}
	s.knock(oldest, func(error) {
		if !oldest.weary(s.m.now) {
			s.recheck()
		}
	})
}

// sound pings one member after another, for as long as each asks for rest and they are too few. It adds none to pings that are under way.
func (s *section) sound() {
	now := s.m.now
	if now.Before(s.calm) || s.pinging() || s.asked() > 0 {
		return
	}
	if m := s.best(func(m *member) bool { return m.weary(now) || m.watch.open || now.Sub(m.lost) < longestRest }); m != nil {
		s.knock(m, func(err error) {
			if err == nil && !m.weary(s.m.now) {
				s.calm = s.m.now.Add(upkeepEvery)
			}
			s.sound()
		})
	}
}

func (s *section) pinging() bool {
	return slices.ContainsFunc(s.members, func(m *member) bool { return m.watch.open && !m.watch.overdue })
}

// listen pings a member for its rest, unless it has one or is being pinged.
func (s *section) listen(m *member) {
	if !m.watch.open && !m.resting(s.m.now) {
		s.knock(m, func(error) {})
	}
}
