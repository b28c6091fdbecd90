package report

import (
	"cmp"
	"slices"
	"time"
)

// Finish is when one machine got through one phase of a run.
type Finish struct {
	Phase string
	// Began is in Unix seconds, and orders the phases.
	Began int64
	Took  time.Duration
	// Work is the nodes, clients, messages or letters that the machine had in the phase.
	Work int
	// Busy and Stolen are percentages of its cores' time.
	Busy, Stolen int
	// Faulted says that a fault came while its last message was on the way.
	Faulted bool `json:",omitempty"`
}

// Tail is when the machines got through one phase, in seconds from its start.
type Tail struct {
	Phase    string  `json:"phase"`
	Machines int     `json:"machines"`
	Half     float64 `json:"half_s"`
	Most     float64 `json:"ninety_percent_s"`
	Last     float64 `json:"last_s"`
	// Work and Busy are the median machine's.
	Work int `json:"work"`
	Busy int `json:"busy_percent"`
	// Why counts the last tenth of the machines by what set each apart.
	Why Counts `json:"last_by_cause"`
}

func (s *Summary) tails() (tails []Tail) {
	var phases []string
	byPhase := map[string][]Finish{}
	for _, f := range slices.SortedStableFunc(slices.Values(s.Finishes), func(a, b Finish) int { return cmp.Compare(a.Began, b.Began) }) {
		if byPhase[f.Phase] == nil {
			phases = append(phases, f.Phase)
		}
		byPhase[f.Phase] = append(byPhase[f.Phase], f)
	}
	for _, phase := range phases {
		tails = append(tails, tailOf(byPhase[phase]))
	}
	return tails
}

func tailOf(finishes []Finish) Tail {
	n := len(finishes)
	median := func(of func(Finish) int) int {
		slices.SortFunc(finishes, func(a, b Finish) int { return cmp.Compare(of(a), of(b)) })
		return of(finishes[(n-1)/2])
	}
	t := Tail{Phase: finishes[0].Phase, Machines: n}
	t.Work, t.Busy = median(func(f Finish) int { return f.Work }), median(func(f Finish) int { return f.Busy })
	slices.SortFunc(finishes, func(a, b Finish) int { return cmp.Compare(a.Took, b.Took) })
	by := func(percent int) float64 { return round(finishes[(n*percent+99)/100-1].Took.Seconds()) }
	t.Half, t.Most, t.Last = by(50), by(90), by(100)
	for _, f := range finishes[n*9/10:] {
		t.Why.Add(Counts{f.cause(t.Work): 1}, 1)
	}
	return t
}

// cause returns the first that holds of the reasons for which a machine may be late.
func (f *Finish) cause(usualWork int) string {
	const stolen, full = 10, 90
	switch {
	case f.Faulted:
		return "a fault"
	case f.Work > usualWork*3/2:
		return "more work"
	case f.Stolen >= stolen:
		return "a slow machine"
	case f.Busy >= full:
		return "a full machine"
	}
	return "waiting for others"
}
