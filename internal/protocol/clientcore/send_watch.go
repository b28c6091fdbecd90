package clientcore

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/timer"
)

// A member that loses power breaks no connection, so its call would pass for open. A client that has stopped calling
// because over a third hold its messages therefore pings them: one in each laterWait, however many streams wait.

// roundTripTime lets the living holders answer before any is doubted, or they would be replaced too.
const roundTripTime = 500 * time.Millisecond

// watch is what those pings have shown of one member.
type watch struct {
	asked   time.Time // when the last began
	lost    time.Time // when one last failed. No call from before counts
	open    bool
	doubted bool // its calls do not count until its ping is answered
}

// answered reports whether the last ping has ended well.
func (w *watch) answered() bool { return !w.open && w.lost.Before(w.asked) }

// watch pings the holder whose turn it is, if that is due. Many may lose power together, so if the ping is late or
// fails, each holder must answer before it counts again.
func (s *section) watch(holders []*member) {
	if s.m.now.Sub(s.watched) < laterWait {
		return
	}
	s.watched = s.m.now
	next := slices.MinFunc(holders, func(a, b *member) int { return a.watch.asked.Compare(b.watch.asked) })
	s.checkAlive(next)
	s.m.set(new(timer.Timer), nil, max(pingTime, s.pinging.overdue())-roundTripTime, func() {
		if next.watch.answered() || s.busy() {
			return
		}
		for _, m := range holders {
			s.checkAlive(m)
		}
		s.m.set(new(timer.Timer), nil, roundTripTime, func() {
			for _, m := range holders {
				m.watch.doubted = m.watch.open
			}
		})
	})
}

// checkAlive pings a member, unless a ping is under way.
func (s *section) checkAlive(m *member) {
	w := &m.watch
	if w.open {
		return
	}
	w.asked, w.open = s.m.now, true
	ask(s.m, nil, m, call.Ping{}, longestWait, func(_ call.Pong, err error) {
		if w.open, w.doubted = false, false; err != nil {
			w.lost = s.m.now
		} else {
			s.pinging.add(s.m.now.Sub(w.asked))
		}
	})
}
