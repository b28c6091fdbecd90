package clientcore

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
)

// Each message waits for a quorum read of its rank, so those questions need the flow control that sends have.
// An overloaded section answers late. If every late question went to further members, and every new message
// brought another question, the section would have no CPU left for any answer.

// questions is the quorum reads for ranks that have had no answer yet.
type questions struct {
	waiting backlog[*quorumRead]
	open    []*quorumRead
	// probe is the one late question that goes from member to member for all. Until it is answered no new one leaves.
	probe *quorumRead
	// answered is when the latest call began that has had an answer.
	answered time.Time
	// spare says that a stream has entered the window since the last question left.
	spare bool
}

// admitQuestions keeps the questions no further ahead of the sends than the window. Beyond that, each stream that
// enters lets one go for a destination that has no stream waiting, so a backlog for one holds up no other.
func (p *sender) admitQuestions() {
	q := &p.questions
	q.forget(func(c *quorumRead) bool { return c.scope.over() })
	hasRoom := func(to address.Prefix) bool {
		return len(q.open)+p.waiting.len() < p.window || q.spare && !p.waiting.has(to)
	}
	for q.probe == nil && len(q.open) < maxRounds {
		c, found := q.waiting.next(hasRoom)
		if !found {
			return
		}
		if !c.scope.over() {
			q.open, q.spare = append(q.open, c), false
			c.enqueue()
		}
	}
}

func (q *questions) forget(which func(*quorumRead) bool) {
	q.open = slices.DeleteFunc(q.open, which)
	if q.probe != nil && which(q.probe) {
		q.probe = nil
	}
}

// waitFor reports whether some question has waited for a member for over answerTime. Others that need a further member
// then try that one last. In a busy section it would cost each of them leastWait, since none demotes it before it ends.
func (q *questions) waitFor(m *member) bool {
	return slices.ContainsFunc(q.open, func(c *quorumRead) bool {
		return c.open[m] != nil && c.m.now.Sub(c.open[m].since) > answerTime
	})
}

// allowCall reports whether a late question may go to further members now, and makes it the probe if there is none.
func (q *questions) allowCall(c *quorumRead) bool {
	switch {
	case c.m.section.busy() && c.m.now.Sub(c.latest) < leastWait:
		return false
	case q.probe != nil:
		return q.probe == c || c.overtaken()
	case !c.question.Again: // or its member rightly waits for the last words
		q.probe = c
	}
	return true
}
