package clientcore

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/timer"
)

// laneEvery is how often the first call that waits for a lane looks for room.
const laneEvery = 10 * time.Millisecond

// lanes are the two directions of the client's line.
type lanes struct{ up, down lane }

// lane has the large calls of polls take turns.
type lane struct {
	pacer   Pacer
	waiting []*laneCall // oldest first
	begun   []*laneCall
	alarm   timer.Timer
}

type laneCall struct {
	scope    *scope
	bytes    int
	start    func(limit time.Duration, ended func(bytes int, err error))
	transfer *Transfer
}

// carry starts a call of at most so many bytes in its turn, and gives it a limit. The call says how many it had.
func (l *lane) carry(m *Machine, sc *scope, most int, start func(time.Duration, func(int, error))) {
	l.waiting = append(l.waiting, &laneCall{scope: sc, bytes: most, start: start})
	l.admit(m)
}

func (l *lane) admit(m *Machine) {
	for _, c := range l.begun {
		if c.scope.over() {
			c.transfer.End()
		}
	}
	l.begun = slices.DeleteFunc(l.begun, func(c *laneCall) bool { return c.transfer.left(m.now) == 0 })
	l.waiting = slices.DeleteFunc(l.waiting, func(c *laneCall) bool { return c.scope.over() })
	for len(l.waiting) > 0 && l.pacer.HasRoom(m.now) {
		c := l.waiting[0]
		c.transfer = l.pacer.Begin(m.now, c.bytes)
		l.waiting, l.begun = l.waiting[1:], append(l.begun, c)
		c.start(PageTime+c.transfer.Allowed, func(bytes int, err error) {
			if c.transfer.End(); err == nil {
				l.pacer.Measure(m.now, c.transfer, bytes)
			}
		})
	}
	if len(l.waiting) > 0 && !l.alarm.Running() {
		m.set(&l.alarm, nil, laneEvery, func() { l.admit(m) })
	}
}
