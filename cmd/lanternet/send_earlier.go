package main

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/client"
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

// goOn takes the messages of earlier runs through their stages. One that is stuck holds up only its own recipient's.
func (s *sendRun) goOn(ctx context.Context, c *client.Client, write func(*sendResult, io.Writer)) (failed error) {
	stuck := map[address.Address]bool{}
	for _, sending := range s.before {
		to := sending.Message.Stream.Recipient
		if stuck[to] || failed != nil && !isMoving(ctx, sending) {
			continue // It has had the timeout already, beside the message that failed.
		}
		if err := s.await(ctx, c, started{Sending: sending, at: time.Now()}, write); err != nil {
			stuck[to], failed = true, errors.Join(failed, err)
		}
	}
	if s.receiptFile == "" {
		return failed
	}
	if err := s.keptAll(); err != nil {
		return errors.Join(failed, err)
	}
	return errors.Join(failed, s.writeEarlierReceipt(ctx, c))
}

// isMoving reports whether a message has its receipt, or is a file of which some has arrived.
func isMoving(ctx context.Context, m *client.Sending) bool {
	now, cancel := context.WithTimeout(ctx, 0)
	defer cancel()
	_, err := m.Delivered(now)
	delivered, _ := m.Progress()
	return err == nil || delivered > 0
}
