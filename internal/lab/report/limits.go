package report

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/lab/check"
)

// ErrNotMade says that the lab itself ran short of something, so that a run shows nothing about the network's speed.
var ErrNotMade = errors.New("the run could not be made")

// Limit is a moment at which the lab held a run back.
type Limit struct {
	At time.Duration // since time 0
	By string
}

// Limited notes a limit, unless its window has one.
func (s *Summary) Limited(at time.Duration, by string) {
	if w := s.Window(WindowAt(at)); w.Limit == nil {
		w.Limit = &Limit{at, by}
	}
}

// Overdue notes that the message which was scheduled at some time took longer than the deadline.
func (s *Summary) Overdue(at time.Duration) {
	if s.FirstOverdue == nil || at < *s.FirstOverdue {
		s.FirstOverdue = &at
	}
}

// excuse notes the lab's limits, and says whether one of them explains why the run has not passed. That takes a limit
// within a deadline before the first overdue message. A later one is the collapse's effect. None explains wrong mail.
func (r *Report) excuse(s *Summary) {
	var noted []string
	cause := s.NotMade
	for _, w := range s.Windows {
		if w.Limit == nil {
			continue
		}
		text := fmt.Sprintf("%s at %.0f s", w.Limit.By, w.Limit.At.Seconds())
		if !slices.Contains(noted, w.Limit.By) {
			noted, r.Notes = append(noted, w.Limit.By), append(r.Notes, text+", for the first time")
		}
		if cause == "" && s.FirstOverdue != nil && w.Limit.precedes(*s.FirstOverdue) && r.onlySlow() {
			cause = text + ", just before the first mail that was overdue"
		}
	}
	if !r.Pass && !r.breaks(check.Lost, check.Duplicate, check.Reordered, check.Foreign, check.Forged, check.Rivals) {
		r.NotMade = cause
	}
}

// onlySlow reports whether a want of speed can explain every violation.
func (r *Report) onlySlow() bool {
	slow := []check.Kind{check.Late, check.Unaccepted, check.Undelivered, check.Unverified, check.Unreadable, check.ReadLate}
	for kind := range r.ViolationCounts {
		if !slices.Contains(slow, kind) {
			return false
		}
	}
	return true
}

func (l *Limit) precedes(at time.Duration) bool { return l.At <= at && at-l.At <= check.Deadline }
