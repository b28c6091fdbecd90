package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
)

// The holder is cut off, and the others see just what they would after a power cut beside one dead member.
func TestAMajorityOfFreshSnapshotsGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	r := restoringIn(restoringNetwork(t, 1, 7), 4, 1)
	r.snapshot()
	r.receiptWithoutTheAbsent()
	r.cut = r.holders
	r.comeBack(true)
	r.run(5 * time.Second)
	count := r.emptyMailbox()
	wrong := knownbug.If(count >= 5, "%d members of 7 say that the mailbox is empty, which completes a drain", count)
	knownbug.Expect(t, "KN7", "completes a drain", wrong)
}

func TestACopyGetsItsReceiptHoweverFarTheOriginalHasGone(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s := w.writer(0)
	all := s.write(300, 10)
	w.must("the messages", w.try(all))
	_, err := w.recount(w.nodes[0], all[0], chain.Known{})
	knownbug.Expect(t, "KN10", "this node cannot tell", err)
}

// It has the same disk as at its first start, and no call reaches it.
func TestAFounderThatIsRestoredAndCutOffServesNobody(t *testing.T) {
	t.Parallel()
	l := newLone(t)
	attained := l.attained
	l.grow()
	l.run(2 * time.Minute)
	l.isolate([]*node{l.founder})
	l.founder.store, l.attained = l.backup, attained
	l.restart(core.Config{})
	knownbug.Expect(t, "KN7", "a network of its own", l.servesAlone())
}

func TestALeaderWhoseDiskIsFullSlowsNoFile(t *testing.T) {
	t.Parallel()
	const parts, limit = 20, 15 * time.Second
	took := func(disk core.Disk) time.Duration {
		w := newNetwork(t, 0).warm()
		member, s, began := w.nodes[2], w.writer(0), w.now
		w.turn(w.node(w.status(member).Leader), disk)
		for part := range parts {
			id := w.call(member, call.Send{Messages: s.write(1, 60_000)})
			for sent := w.now; w.outcome(id) != nil; w.run(50 * time.Millisecond) {
				if w.now.Sub(sent) > 30*time.Second {
					t.Fatalf("part %d has no receipt: %v", part, w.outcome(id))
				}
			}
		}
		return w.now.Sub(began)
	}
	if with := took(core.Disk{}); with > limit {
		t.Fatalf("with room, too, it takes %v", with)
	}
	without := took(core.Disk{Full: true})
	knownbug.Expect(t, "HG73", "parts took", knownbug.If(without > limit, "%d parts took %v", parts, without))
}
