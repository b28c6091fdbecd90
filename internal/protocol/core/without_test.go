package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/core"
)

// without is an operator's word on some members, for the latest key that any node knows to seat the first of them.
func (w *network) without(members ...*node) core.Without {
	word := core.Without{Members: keysOf(members)}
	for _, n := range w.nodes {
		for _, key := range w.reopen(n).Followed() {
			if len(members) > 0 && key.Roster.Has(members[0].Key) {
				word.Generation = max(word.Generation, key.Generation)
			}
		}
	}
	return word
}

// The flag is left in a unit. The members that it names have come back since, and may have signed.
func TestAnOperatorsWordHoldsForOneKey(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 25)
	up, away := w.nodes[:20], w.nodes[20:]
	word := w.without(away...)
	restart := func() {
		stop(w.nodes)
		for _, n := range up {
			w.startWith(n, core.Config{Without: word})
		}
		w.run(5 * time.Second)
	}
	restart()
	w.mustBeMembers(up, w.status(up[0]).Ref.Prefix)
	for _, n := range away {
		w.start(n)
	}
	if w.run(w.Params.Renewal); w.status(up[0]).Ref.Generation == word.Generation {
		t.Fatal("the key has not been renewed")
	}
	restart()
	w.run(time.Minute)
	w.mustWaitFor(up, away)
}
