package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// The word was true when it was given. Since then those that it names have come back, and have signed a receipt.
func TestAnOperatorsWordExcusesNobodyAtALaterRestart(t *testing.T) {
	t.Parallel()
	r := restoringSeven(t, 3)
	r.cut = r.holders
	r.startWith(r.absent[0], core.Config{Without: r.without(r.holders...)})
	r.run(5 * time.Second)
	r.cut = nil
	r.run(time.Minute)

	r.twin(r.forgetful[:2])
	r.snapshot()
	r.receiptWithoutTheAbsent()
	r.cut = r.holders
	r.lie(r.forgetful[:2], func(m peer.Message) {
		if contents, ok := m.(*peer.Contents); ok {
			contents.Without = 1<<7 - 1
		}
	})
	r.comeBack(true)
	r.run(5 * time.Second)
	if count := r.emptyMailbox(); count >= 5 {
		t.Errorf("%d members of 7 say that the mailbox is empty, which completes a drain", count)
	}
}

// After a power cut two of seven stay away, and three operators say so.
func TestMembersThatWaitTakeTheWordOfOverAThird(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 7)
	up, dead := w.nodes[:5], w.nodes[5:]
	for _, n := range dead {
		n.machine = nil
	}
	for _, n := range up {
		w.start(n)
	}
	for _, n := range up[2:] {
		w.run(20 * time.Second)
		w.mustWaitFor(up[:2], dead)
		w.startWith(n, core.Config{Without: w.without(dead...)})
	}
	if w.run(time.Minute); w.sendOnce(0) != nil {
		t.Errorf("the section does not go on, and a member that had no word is %s", w.status(up[0]).Stage)
	}
}

// Members restart one at a time, while all are up. The liars tell each that the key has a successor, so that it
// would catch up again under the next. Minutes later the key changes, and the liars and a few more fall silent.
func TestLiarsCannotKeepARestartInStoreUntilTheKeyChanges(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ size, liars, silent int }{{7, 0, 2}, {7, 1, 2}, {25, 5, 5}, {7, 2, 2}} {
		t.Run(fmt.Sprint(c.liars, " of ", c.size, " lie, and ", c.silent, " fall silent"), func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 0, c.size)
			silent, rest := w.nodes[1:][:c.silent], w.nodes[1+c.silent:]
			liars, first := silent[:c.liars], w.status(rest[0]).Ref
			w.delays = func(from *node, _ quorum.PublicKey) []time.Duration {
				if slices.Contains(liars, from) {
					return []time.Duration{0}
				}
				return []time.Duration{time.Millisecond}
			}
			w.lie(liars, func(m peer.Message) {
				if contents, ok := m.(*peer.Contents); ok {
					contents.Decided = true
				}
			})
			for _, n := range rest[:min(len(rest), 6)] {
				w.start(n)
				w.run(10 * time.Second)
			}
			w.run(time.Minute)
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				return !slices.Contains(silent, from) || !is[*peer.Contents](m)
			}
			for _, n := range w.nodes {
				w.send(silent[0].Key, n.Key, w.plea(silent[0]))
			}
			for i := 0; i < 400 && w.status(rest[0]).Ref == first; i++ {
				w.run(100 * time.Millisecond)
			}
			if w.status(rest[0]).Ref == first {
				t.Fatal("the key has not changed")
			}
			for _, n := range silent {
				n.machine = nil
			}
			if w.run(2 * time.Minute); w.sendOnce(0) != nil {
				t.Errorf("the section has stopped, and a member waits for %d others", len(w.status(rest[0]).Awaited))
			}
		})
	}
}

// It may have signed under the next key too, and the others' proofs are all that tells it so.
func TestAMemberThatRestartsUnderADecidedKeyCatchesUpAgainUnderTheNext(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 7)
	member, first := w.nodes[1], w.status(w.nodes[1]).Ref
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.LinkVote](m) }
	for _, n := range w.nodes {
		w.send(w.nodes[2].Key, n.Key, w.plea(w.nodes[2]))
	}
	backup := member.store.Clone()
	w.run(5 * time.Second)
	member.store = backup
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if contents, ok := m.(*peer.Contents); ok {
			contents.Mark = nil
		}
		return !is[*peer.LinkVote](m) && !is[*peer.Marked](m)
	}
	w.start(member)
	w.run(5 * time.Second)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		return !is[*peer.Contents](m) && !is[*peer.Marked](m)
	}
	w.run(5 * time.Second)
	if status := w.status(member); status.Ref == first || status.Stage != call.CatchingUp {
		t.Errorf("it has not caught up under %v, and is %s", status.Ref, status.Stage)
	}
}
