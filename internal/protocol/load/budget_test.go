package load

import (
	"testing"
	"time"
)

// takeAll returns how many retries a budget allows at one moment.
func takeAll(b *Budget, now time.Time) (count int) {
	for b.Take(now, 1) {
		count++
	}
	return count
}

func TestABudgetGivesItsBurstAndThenProbesAtItsRate(t *testing.T) {
	b := new(Gauge).Budget(Rate{Calm: 2, Loaded: 8, Burst: 4})
	for _, step := range []struct {
		at   time.Duration
		want int
	}{{0, 4}, {time.Second, 0}, {2 * time.Second, 1}, {8 * time.Second, 3}, {time.Hour, 4}} {
		if got := takeAll(&b, start.Add(step.at)); got != step.want {
			t.Errorf("after %v it gave %d, want %d", step.at, got, step.want)
		}
	}
}

func TestUnderLoadOnlyTheOwnerOfSomeWorkHasMoreThanAProbe(t *testing.T) {
	for _, c := range []struct {
		loaded, owner bool
		want          int
	}{{false, false, 14}, {false, true, 14}, {true, true, 14}, {true, false, 1}} {
		var g Gauge
		b := g.Budget(Rate{Calm: 2, Loaded: 8, Burst: 4, Owner: c.owner})
		b.Earn(start, 10)
		if c.loaded {
			g.Attested(start)
		}
		if got := takeAll(&b, start); got != c.want {
			t.Errorf("%+v: it gave %d", c, got)
		}
	}
}

func TestTheSectionsWordLoadsACalmMemberButDoesNotMakeItSign(t *testing.T) {
	var g Gauge
	g.Attested(start)
	if !g.Loaded(start) || g.Lagging(start) || g.Loaded(start.Add(attestedFor)) {
		t.Errorf("loaded %v, would sign %v, still loaded later %v",
			g.Loaded(start), g.Lagging(start), g.Loaded(start.Add(attestedFor)))
	}
}

func TestTheWordMakesAMemberLagOnlyOnACrowdedMachineAndNeverSign(t *testing.T) {
	for _, busy := range []Utilization{crowded - 1, crowded} {
		var g Gauge
		g.Utilized(start, busy, 0)
		before := g.Lagging(start)
		g.Attested(start)
		if before || g.Lagging(start) != (busy == crowded) || g.Attests(start) {
			t.Errorf("at %d%%: lagging %v and then %v, would sign %v", busy, before, g.Lagging(start), g.Attests(start))
		}
	}
}
