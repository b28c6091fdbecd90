package main

import (
	"context"
	"errors"
	"time"

	"github.com/lanternet/lanternet/mail"
)

// passOnEarlier waits until the messages of earlier runs are accepted, and so need this program no longer. It gives up
// once none has moved for the timeout, and warns of those that are left.
func (s *sendRun) passOnEarlier(ctx context.Context) {
	var left []error
	moved := time.Now()
	for waiting := s.before; len(waiting) > 0; {
		m := waiting[0]
		before, _ := m.Progress()
		wait, cancel := context.WithDeadline(ctx, moved.Add(s.timeout))
		_, err := m.Accepted(wait)
		cancel()
		after, _ := m.Progress()
		if err == nil || after > before {
			moved = time.Now()
		}
		if after > before && errors.Is(err, context.DeadlineExceeded) {
			continue
		}
		if err != nil && !errors.Is(err, mail.ErrConflict) { // ended has told of a conflict
			left = append(left, err)
		}
		waiting = waiting[1:]
	}
	if len(left) > 0 {
		s.progress("warning: %s from before still saved, but not accepted: %v; %s",
			count(len(left), "message"), left[0], s.resumeHint())
	}
}
