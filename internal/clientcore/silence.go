package clientcore

import "time"

// Members that are starved of CPU can neither sign that they are busy nor say so in time. But while over a third are
// silent, for whatever reason, the section has no quorum, and a client gains nothing by asking more than now and then.

// called notes a call to a member. Silence is remembered for longestWait, since it may have ended unnoticed.
func (m *member) called(now time.Time) {
	if now.Sub(m.unanswered) >= longestWait {
		m.unanswered = now
	}
}

// silent reports whether a member has lately left a call without any answer for pingTime, and answered none since.
func (m *member) silent(now time.Time) bool {
	since := now.Sub(m.unanswered)
	return since >= pingTime && since < longestWait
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

// forgetSilence is for when a quorum has signed something new.
func (s *section) forgetSilence() {
	for _, m := range s.members {
		m.unanswered = time.Time{}
	}
}
