package report

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/lab/journey"
)

// Waits says where the followed messages of a stretch, or of the whole run, spent their time.
type Waits struct {
	Name string `json:"name"`
	// Phases has the whole wait last.
	Phases []Phase `json:"phases"`
	// Usual is of the fastest 90%, and Slowest of the slowest 1%. Both are the mean milliseconds of each activity.
	Usual   map[string]float64 `json:"usual_ms"`
	Slowest map[string]float64 `json:"slowest_ms"`
	// Why counts the slowest 1% by the activity on which each spent the most beyond the usual.
	Why Counts `json:"slowest_by_cause"`
}

// Phase is the time in one phase of the messages that had it on their critical paths.
type Phase struct {
	Name string `json:"name"`
	Took Spread `json:"ms"`
	// Least is the emulated delay on the same paths.
	Least Spread `json:"least_ms"`
}

// waits has the stretches that have followed messages, and then the whole run.
func (s *Summary) waits() (all []Waits) {
	journeys := s.Journeys.Trace()
	slices.SortFunc(journeys, func(a, b journey.Journey) int { return cmp.Compare(a.Wait, b.Wait) })
	for i, stretch := range s.Stretches {
		within := slices.DeleteFunc(slices.Clone(journeys), func(j journey.Journey) bool { return s.stretchOf(WindowAt(j.Scheduled)) != i })
		if stretch.Name != "" && len(within) > 0 {
			all = append(all, waitsOf(stretch.Name, within))
		}
	}
	if len(journeys) > 0 {
		all = append(all, waitsOf("all", journeys))
	}
	return all
}

// waitsOf sums up some journeys, of which the fastest is first.
func waitsOf(name string, journeys []journey.Journey) Waits {
	n := len(journeys)
	slowest := journeys[n*99/100:]
	w := Waits{Name: name, Usual: means(journeys[:(n*9+9)/10]), Slowest: means(slowest)}
	phase := func(name string, times func(*journey.Journey) (took, least time.Duration)) {
		var took, least Histogram
		for i := range journeys {
			if t, l := times(&journeys[i]); t != 0 {
				took.Add(milliseconds(t))
				least.Add(milliseconds(l))
			}
		}
		w.Phases = append(w.Phases, Phase{name, took.Spread(), least.Spread()})
	}
	for p := range journey.Phases {
		phase(p.String(), func(j *journey.Journey) (_, _ time.Duration) { return j.In(p), j.Spent[p][journey.Network] })
	}
	phase("receipt", func(j *journey.Journey) (_, _ time.Duration) { return j.Wait, j.On(journey.Network) })
	for i := range slowest {
		own := means(slowest[i : i+1])
		cause := slices.MaxFunc(slices.Sorted(maps.Keys(own)), func(a, b string) int {
			return cmp.Compare(own[a]-w.Usual[a], own[b]-w.Usual[b])
		})
		w.Why.Add(Counts{cause: 1}, 1)
	}
	return w
}

func means(journeys []journey.Journey) map[string]float64 {
	mean := map[string]float64{}
	for a := range journey.Activities {
		var sum time.Duration
		for i := range journeys {
			sum += journeys[i].On(a)
		}
		mean[a.String()] = round(milliseconds(sum) / float64(len(journeys)))
	}
	return mean
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }
