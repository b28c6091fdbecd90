package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

func TestAReceiptSaysHowLongBothEndsHaveHadNoOtherMail(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	file := w.from(application("file", 0), application("reader", 3), "file")
	send := func(through *node, s *writer) time.Duration {
		t.Helper()
		id := w.call(through, call.Send{Messages: s.write(1, 1)})
		w.run(0)
		w.must("the send", w.outcome(id))
		return time.Duration(w.events[id][len(w.events[id])-1].(call.Delivered).Quiet) * time.Millisecond
	}
	w.run(2 * time.Minute)
	for _, n := range w.nodes[:seats] {
		if quiet := send(n, file); quiet != peer.MaxQuiet*time.Millisecond {
			t.Errorf("a stream that is alone hears of other mail %v ago", quiet)
		}
	}
	for end, through := range []*node{w.nodes[0], w.nodes[len(w.nodes)-1]} {
		w.run(time.Minute)
		send(through, w.from(application("other", byte(3*end)), application("neighbour", byte(3*end)), "other"))
		w.run(5 * time.Second)
		if quiet := send(w.nodes[1], file); quiet != 5*time.Second {
			t.Errorf("5 s after other mail at end %d, a receipt gives %v", end, quiet)
		}
	}
}
