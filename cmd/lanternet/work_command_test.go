package main

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

// goesOn reports whether a command is left running for now, once its job has been taken from it.
func goesOn(t *testing.T, whyStopped error) (left bool) {
	synctest.Test(t, func(t *testing.T) {
		job, end := context.WithCancel(t.Context())
		running, done := untilSIGTERM(job, func() error { return whyStopped })
		defer done()
		end()
		synctest.Wait()
		left = running.Err() == nil
	})
	return left
}

func TestACommandThatNoSignalCanHaveReachedIsStoppedAtOnce(t *testing.T) {
	for _, why := range []error{context.DeadlineExceeded, errOutputGone, nil} {
		if goesOn(t, why) {
			t.Errorf("after %v a command can finish a job that will run again", why)
		}
	}
}

func TestACommandIsStoppedAtOnceIfOnlyWorkWasSignalled(t *testing.T) {
	knownbug.Expect(t, "RY2", "can finish", knownbug.If(goesOn(t, context.Canceled), "a command can finish a job that will run again"))
}
