package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/core"
)

// The holder is cut off, and the others see just what they would after a power cut beside one dead member.
func TestAMajorityOfFreshSnapshotsGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	r := restoredUnseen(t)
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
