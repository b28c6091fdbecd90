package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/sim"
)

func TestSectionsThatEachLoseAMemberHandOverAtDifferentTimes(t *testing.T) {
	t.Parallel()
	prefixes := []string{"000", "001", "010", "011", "100", "101", "110", "111"}
	w := sim.New(network(sim.Full(), 25, prefixes...))
	w.Run(10 * time.Second)
	for _, prefix := range prefixes {
		movable(w, w.Members(first(prefix)))[0].Crash()
	}
	const span, longest = 20 * time.Second, 5 * time.Minute
	for range longest / span {
		w.Run(span)
		before := len(prefixes)
		prefixes = slices.DeleteFunc(prefixes, func(prefix string) bool { return len(w.Section(first(prefix)).Roster) < 25 })
		if together := before - len(prefixes); together > 4 {
			t.Errorf("%d of 8 sections handed over within %v", together, span)
		}
	}
	if len(prefixes) > 0 {
		t.Errorf("%v still list their dead after %v", prefixes, longest)
	}
	check(t, w.Result())
}
