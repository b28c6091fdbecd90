package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

// mustBeReadyOnlyWith demands that a member says that its section has stopped, until some others return.
func (w *network) mustBeReadyOnlyWith(n *node, recovering int, dead []*node) {
	w.Helper()
	if status := w.status(n); status.Ready() || status.Recovering < recovering {
		w.Errorf("it is %s, and ready: %v, with %v", status.Stage, status.Ready(), status.Headcount())
	}
	w.startAll(dead)
	w.run(time.Minute)
	w.must("a letter", w.sendOnce(1))
	if status := w.status(n); !status.Ready() {
		w.Errorf("it is not ready with %v", status.Headcount())
	}
}

func TestASectionOutlivesOneDeathAndAThirdOfItsDisks(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 7)
	w.run(time.Minute)
	stop(w.nodes[4:])
	for _, n := range w.nodes[4:6] {
		n.store = kv.NewMemory()
		w.start(n)
	}
	w.run(90 * time.Second)
	knownbug.Expect(t, "BJ6", "no answer", w.sendOnce(0))
	w.mustBeReadyOnlyWith(w.nodes[0], 2, w.nodes[6:])
}

func TestAMemberThatGoesOnAloneIsNotReady(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 7)
	without := core.Without{Generation: w.status(w.nodes[1]).Ref.Generation}
	without.Members = []quorum.PublicKey{w.nodes[5].Key, w.nodes[6].Key}
	stop(w.nodes)
	w.startAll(w.nodes[:5])
	w.run(time.Minute)
	w.startWith(w.nodes[1], core.Config{Without: without})
	w.run(time.Minute)
	w.mustBeReadyOnlyWith(w.nodes[1], 4, w.nodes[5:])
}

func TestJustOverAThirdServeReadersAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for size := 4; size <= 7; size++ {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 0, size)
			w.must("a letter", w.sendOnce(0))
			stop(w.nodes)
			w.startAll(w.nodes[:size/3+1])
			w.run(20 * time.Second)
			if letters, complete := w.drain(w.nodes[0]); letters != 1 || complete {
				t.Errorf("a drain has %d letters, and is complete: %v", letters, complete)
			}
		})
	}
}
