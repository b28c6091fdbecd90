package main

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// passOnEarlier waits until the messages of earlier runs are accepted, and so need this program no longer. It gives up
// once none has moved for the timeout, and warns of those that are left.
func (s *sendRun) passOnEarlier(ctx context.Context) {
	if left := s.awaitEarlier(ctx, accepted); len(left) > 0 {
		s.progress("warning: %s from before still saved, but not accepted, starting with %s: %v; do not send it again; `%s` goes on with it",
			count(len(left), "message"), s.label(left[0].Sending), left[0].why, s.resumeCommand(""))
	}
}

// stuck is a message that has not reached a stage.
type stuck struct {
	*client.Sending
	why error
}

func accepted(ctx context.Context, m *client.Sending) error {
	_, err := m.Accepted(ctx)
	return err
}

func delivered(ctx context.Context, m *client.Sending) error {
	if err := accepted(ctx, m); err != nil { // which a refusal ends at once
		return err
	}
	_, err := m.Delivered(ctx)
	return err
}

// awaitEarlier waits until the messages of earlier runs have reached a stage, or none has moved for the timeout.
// It returns why each that is left has not.
func (s *sendRun) awaitEarlier(ctx context.Context, stage func(context.Context, *client.Sending) error) (left []stuck) {
	moved := time.Now()
	for waiting := s.before; len(waiting) > 0; {
		m := waiting[0]
		before, _ := m.Progress()
		wait, cancel := context.WithDeadline(ctx, moved.Add(s.timeout))
		err := stage(wait, m)
		cancel()
		after, _ := m.Progress()
		if err == nil || after > before {
			moved = time.Now()
		}
		if after > before && errors.Is(err, context.DeadlineExceeded) {
			continue
		}
		if err != nil && !errors.Is(err, mail.ErrConflict) { // ended has told of a conflict
			left = append(left, stuck{m, err})
		}
		waiting = waiting[1:]
	}
	return left
}

// goOn takes the messages of earlier runs through their stages. One that is stuck holds up only its own recipient's.
func (s *sendRun) goOn(ctx context.Context, c *client.Client, write func(*sendResult, io.Writer)) (failed error) {
	for len(s.before) > 0 {
		m := started{Sending: s.before[0], at: time.Now()}
		s.before = s.before[1:]
		if failed != nil && !hasReceipt(ctx, m.Sending) {
			continue
		}
		err := s.await(ctx, c, m, write)
		if err != nil && failed == nil {
			others := func(other *client.Sending) bool { return other.Message.Stream.Recipient != m.Message.Stream.Recipient }
			if slices.ContainsFunc(s.before, others) {
				s.awaitEarlier(ctx, delivered)
			}
		}
		failed = errors.Join(failed, err)
	}
	if s.receiptFile == "" {
		return failed
	}
	return errors.Join(failed, s.writeReceipt(ctx, c))
}

func hasReceipt(ctx context.Context, m *client.Sending) bool {
	now, cancel := context.WithTimeout(ctx, 0)
	defer cancel()
	_, err := m.Delivered(now)
	return err == nil
}
