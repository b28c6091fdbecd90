package main

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/patience"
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

// awaitEarlier is awaitAll for the messages of earlier runs. It returns why each that is left has not reached the stage.
func (s *sendRun) awaitEarlier(ctx context.Context, stage func(context.Context, *client.Sending) error) (left []stuck) {
	for i, err := range s.awaitAll(ctx, s.before, stage) {
		if err != nil && !errors.Is(err, mail.ErrConflict) { // ended has told of a conflict
			left = append(left, stuck{s.before[i], err})
		}
	}
	return left
}

// awaitAll waits until some messages have reached a stage, or none has moved for the timeout, and returns each one's
// error. Recipients are awaited side by side, so any number that are stuck cost one timeout.
func (s *sendRun) awaitAll(
	ctx context.Context, all []*client.Sending, stage func(context.Context, *client.Sending) error,
) []error {
	ctx, cancel := patience.WithTimeout(ctx, s.timeout)
	defer cancel()
	go watchFiles(ctx, slices.Clone(all), min(max(s.timeout/4, time.Millisecond), time.Second))
	errs, byRecipient := make([]error, len(all)), map[address.Address][]int{}
	for i, m := range all {
		byRecipient[m.Message.Stream.Recipient] = append(byRecipient[m.Message.Stream.Recipient], i)
	}
	var waits sync.WaitGroup
	for _, own := range byRecipient {
		waits.Go(func() {
			for _, i := range own {
				if errs[i] = stage(ctx, all[i]); errs[i] == nil {
					patience.Renew(ctx, 0)
				}
			}
		})
	}
	waits.Wait()
	return errs
}

// watchFiles puts a context's timeout off whenever more parts have been delivered, until it ends.
func watchFiles(ctx context.Context, all []*client.Sending, every time.Duration) {
	look := time.NewTicker(every)
	defer look.Stop()
	for before := int64(0); ctx.Err() == nil; {
		var total int64
		for _, m := range all {
			delivered, _ := m.Progress()
			total += delivered
		}
		if total > before {
			before = total
			patience.Renew(ctx, 0)
		}
		select {
		case <-look.C:
		case <-ctx.Done():
		}
	}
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
