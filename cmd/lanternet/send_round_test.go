package main

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/client"
)

func sendingTo(to client.Identity, number uint64) *client.Sending {
	m := &client.Sending{Number: number}
	m.Message.Stream.Recipient = to.Address()
	return m
}

func quietRun(t *testing.T) *sendRun {
	return &sendRun{home: &home{app: &app{stderr: io.Discard}, dir: t.TempDir()}, timeout: time.Minute}
}

// Every other recipient is stuck, and the last takes longer than the timeout while the others move.
func TestStuckRecipientsCostOneTimeoutTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var all []*client.Sending
		for i := range 200 {
			all = append(all, sendingTo(identityNumber(i), uint64(i)))
		}
		began := time.Now()
		errs := quietRun(t).awaitAll(t.Context(), all, func(ctx context.Context, m *client.Sending) error {
			wait := time.Duration(m.Number) * time.Second
			if m.Number%2 == 0 {
				wait = noLimit
			}
			select {
			case <-time.After(wait):
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
		for i, err := range errs {
			if stuck := i%2 == 0; stuck != (err != nil) {
				t.Errorf("recipient %d ends with %v", i, err)
			}
		}
		if took := time.Since(began); took != 199*time.Second+time.Minute {
			t.Errorf("the wait has taken %v", took)
		}
	})
}

func TestAFileThatWasGivenUpDoesNotTakeALaterMessagesOutcome(t *testing.T) {
	s, to := quietRun(t), identityNumber(0)
	s.before = []*client.Sending{sendingTo(to, 4)}
	record := client.Record{To: to, Address: to.Address(), Number: 4, State: client.StateUnknown}
	result := resumedRounds(s, nil, []mailing{{{Record: record}}})[0].results[0]
	if result.Stage != "unknown" || result.sending != nil || len(s.before) != 1 {
		t.Errorf("the result is %+v, and %d other messages are left", result, len(s.before))
	}
}
