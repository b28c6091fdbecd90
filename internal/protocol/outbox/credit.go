package outbox

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
)

// A leader is one process, and on a full machine it gets no more of the CPU than any other. If every waiting call went
// to it, and every copy that an impatient client makes, it would have none left for the mail. So the backlog stays with
// the members.

// A member's credit falls by one for each send that has to wait at the leader, and rises by one for each that does not.
// On full machines it starts at firstCredit.
const leastCredit, firstCredit, mostCredit = 2, 12, 512

// credit limits the sends that a member has with its leader, and that are not yet accepted.
type credit struct {
	limit    int
	strained bool      // the machine was, when last looked at
	open     []*send   // that count against the limit, oldest first
	moved    time.Time // when the oldest of them last left
	// Mail for a dark section may wait for ever, so it holds up only other mail for that section.
	blocked map[address.Prefix]*backlog

	held  queue // the sends that wait for credit
	freed bool  // one of them may have credit, since they were last looked at
}

// backlog counts the sends that wait at the leader behind one breaker, and those that have gone since the last was
// passed on.
type backlog struct{ waiting, gone int }

func newCredit() credit { return credit{limit: mostCredit, blocked: map[address.Prefix]*backlog{}} }

func (c *credit) left() bool { return len(c.open) < c.limit }

// allows lets one send through to a blocked destination for each two that have gone, as narrow does.
func (c *credit) allows(destination address.Prefix) bool {
	b := c.blocked[destination]
	return b == nil || b.gone >= 2
}

func (c *credit) widen() { c.limit = min(c.limit+1, mostCredit) }

// narrow takes the limit to just below what is open, and no further. So one send goes on for each two
// that leave, and a host whose burst has reached the leader cannot keep others held until all of it is served.
func (c *credit) narrow() { c.limit = max(min(c.limit, len(c.open)-1), leastCredit) }

// restart is for a new leader on full machines, which has yet to show how much it can take.
func (c *credit) restart() { c.limit = min(c.limit, firstCredit) }

// strain takes back the credit that is not in use when the machine becomes full. It was earned while the leader had
// time for any amount.
func (c *credit) strain(strained bool) {
	if strained && !c.strained {
		c.limit = min(c.limit, max(len(c.open), firstCredit))
	}
	c.strained = strained
}

func (c *credit) spend(s *send, destination address.Prefix) {
	c.open = append(c.open, s)
	if b := c.blocked[destination]; b != nil {
		b.gone = 0
	}
}

// block counts a send against its destination in place of the limit.
func (c *credit) block(now time.Time, s *send, destination address.Prefix) {
	c.refund(now, s)
	s.blocked = &destination
	if c.blocked[destination] == nil {
		c.blocked[destination] = new(backlog)
	}
	c.blocked[destination].waiting++
}

// refund stops counting a send.
func (c *credit) refund(now time.Time, s *send) {
	c.freed = true
	if p := s.blocked; p != nil {
		b := c.blocked[*p]
		if b.waiting, b.gone = b.waiting-1, b.gone+1; b.waiting == 0 {
			delete(c.blocked, *p)
		}
		s.blocked = nil
	} else if i := slices.Index(c.open, s); i >= 0 {
		if c.open = slices.Delete(c.open, i, i+1); i == 0 {
			c.moved = now
		}
	}
}

// stuck returns for how long a send has been the next that its leader should take.
func (c *credit) stuck(now time.Time, s *send) time.Duration {
	switch {
	case s.blocked != nil:
		return now.Sub(s.passed)
	case c.open[0] == s:
		return min(now.Sub(s.passed), now.Sub(c.moved))
	}
	return 0
}
