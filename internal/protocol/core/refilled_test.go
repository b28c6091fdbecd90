package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/core"
)

func TestAMemberIsNotReadyUntilItHasWhatItsFullDiskRefused(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	full, fellow := w.nodes[seats+1], w.nodes[seats+2]
	w.turn(full, core.Disk{Full: true, Spent: true})
	s := w.from(application("friend", 0), application("erin", 3), "")
	for range 8 {
		for m := s.write(1, 10_000); w.try(m) != nil; {
			w.run(time.Second)
		}
	}
	if w.status(full).Bytes >= w.status(fellow).Bytes {
		t.Fatal("the full disk has missed nothing")
	}
	w.turn(full, core.Disk{})
	for began := w.now; ; w.run(10 * time.Millisecond) {
		if status := w.status(full); status.Ready() {
			break
		}
		if w.now.Sub(began) > 30*time.Second {
			t.Fatal("it is not ready after 30 s")
		}
	}
	if has, all := w.status(full).Bytes, w.status(fellow).Bytes; has != all {
		t.Errorf("it is ready with %d bytes of %d", has, all)
	}
}
