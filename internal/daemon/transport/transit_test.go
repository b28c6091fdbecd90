package transport

import (
	"testing"
	"time"
)

func TestTransit(t *testing.T) {
	const ms = time.Millisecond
	// The sender's clock is about to wrap round.
	const offset = (stampFlag - 150) * ms
	var timed transit
	if queued := timed.queued(started); queued != 0 {
		t.Errorf("a frame without a timestamp queued for %v", queued)
	}
	for _, frame := range []struct{ sent, took, queued time.Duration }{
		{0, 90 * ms, 0},
		{100 * ms, 40 * ms, 0},
		{200 * ms, 340 * ms, 300 * ms},
		{600 * ms, 40 * ms, 0},
		{time.Minute, 90 * ms, 0}, // as if the clocks had drifted
		{time.Minute + 100*ms, 95 * ms, 5 * ms},
	} {
		timed.sent = stamp(started.Add(offset + frame.sent))
		if queued := timed.queued(started.Add(frame.sent + frame.took)); queued != frame.queued {
			t.Errorf("%+v queued for %v", frame, queued)
		}
	}
}
