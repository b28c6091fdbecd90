package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

func TestAStreamHasAnOutcomeAfterOnlyItsRecipientsSectionIsRolledBack(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s, far, backups := w.writer(0), w.nodes[seats:], map[*node]*kv.Memory{}
	for _, n := range far {
		backups[n] = n.store.Clone()
	}
	first := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	w.run(10 * time.Second)
	w.must("the first letter", w.outcome(first))
	for _, n := range far {
		n.machine, n.store = nil, backups[n]
	}
	w.startAll(far)
	w.run(30 * time.Second)
	second := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	w.run(2 * time.Minute)
	knownbug.Expect(t, "RB2", "no answer after", w.outcome(second))
}
