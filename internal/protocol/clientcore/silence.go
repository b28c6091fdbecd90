package clientcore

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
)

// Members that are starved of CPU can neither sign that they are busy nor say so in time. But while over a third are
// silent, for whatever reason, the section has no quorum, and a client gains nothing by asking more than now and then.

// timesAnswer reports whether a call counts toward a member's silence. In a stalled section the ping of a holder does not:
// it asks only whether the member's calls are still open, and must not change how often further members are called.
func (s *section) timesAnswer(to *member, request call.Request) bool {
	_, ping := request.(call.Ping)
	return !ping || !to.watch.open || !s.stalled()
}

// answered notes the first answer to a call. A member with CPU to spare gives that within answerTime.
func (m *member) answered(took time.Duration) {
	m.unanswered, m.late = time.Time{}, took >= pingTime
}

// silent reports whether a member has left a call unanswered for pingTime, and has answered none promptly since.
func (m *member) silent(now time.Time) bool {
	return m.late || !m.unanswered.IsZero() && now.Sub(m.unanswered) >= pingTime
}

// stalled reports whether over a third of the members are silent.
func (s *section) stalled() bool {
	silent := 0
	for _, m := range s.members {
		if m.silent(s.m.now) {
			silent++
		}
	}
	return silent > 0 && silent >= s.witnesses()
}

// forgetSilence is for when a quorum has promptly signed something new.
func (s *section) forgetSilence() {
	for _, m := range s.members {
		m.answered(0)
	}
}
