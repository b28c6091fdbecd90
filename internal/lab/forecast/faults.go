package forecast

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/protocol/roster"
	"github.com/lanternet/lanternet/quorum"
)

// period is the step, in seconds, in which the aftermath of a loss is calculated and measured.
var period = report.Period.Seconds()

// faults are a workload's loss of machines, and the partition that follows it. Times are in seconds.
type faults struct {
	lost, dark      float64 // shares of the nodes
	kill, cut, heal float64
}

// faultsOf reports whether a workload has those faults, with time between them for the evictions to begin.
func faultsOf(w *workload.Workload) (f faults, ok bool) {
	for _, fault := range w.Faults {
		switch at := float64(fault.At); {
		case fault.Do == workload.Kill && fault.Fraction != nil:
			f.lost, f.kill = *fault.Fraction, at
		case fault.Do == workload.Partition && strings.HasSuffix(string(fault.Where), "*"):
			f.dark, f.cut = math.Ldexp(1, 1-len(fault.Where)), at
		case fault.Do == workload.Heal:
			f.heal = at
		}
	}
	return f, f.lost > 0 && f.evicting()+period <= f.cut && f.cut < f.heal
}

// evicting returns when the first evictions are due.
func (f faults) evicting() float64 { return f.kill + chain.DefaultParams().Silence.Seconds() }

// evictions returns how many sections hand over in each period, once evictions are due.
// Each draws its time from the window that its margin allows.
func (s shape) evictions(lost float64) (keys []float64) {
	params := chain.DefaultParams()
	for nodes, sections := range s.sizes {
		members := min(nodes, params.MaxSeats)
		chance := math.Pow(1-lost, float64(members)) // that so many members are dead
		for dead := 0; dead <= members; dead++ {
			struck := sections * chance
			if dead == 0 {
				struck *= 1 - math.Pow(1-lost, float64(nodes-members)) // a reserve is
			}
			window := roster.EvictionWindow(make(quorum.Roster, members), dead, params.Silence)
			periods := max(int(window/report.Period), 1)
			keys = append(keys, make([]float64, max(periods-len(keys), 0))...)
			for i := range periods {
				keys[i] += struck / float64(periods)
			}
			chance *= float64(members-dead) / float64(dead+1) * lost / (1 - lost)
		}
	}
	return keys
}

// lossLinks returns how many of some new keys' links all nodes check for a message, in each period.
// A link waits until its section next exchanges mail with the checker's.
func (s shape) lossLinks(keys []float64) []float64 {
	checks := make([]float64, len(keys))
	for _, a := range s.levels {
		for _, b := range s.levels {
			waiting := 0.0
			for i, made := range keys {
				waiting += made * b.sections / s.sections
				checked := waiting * s.met(a, b, period)
				waiting -= checked
				checks[i] += a.members * checked / period / s.Rate
			}
		}
	}
	return checks
}

// loss returns the new keys in a second, and the links that they add to a message. For a settled network both are
// the worst. Otherwise they are the means until the partition, which is what a run can show.
func (s shape) loss(f faults, age time.Duration) (keys, links float64) {
	made := s.evictions(f.lost)
	checked := s.lossLinks(made)
	if age == Settled {
		return slices.Max(made) / period, slices.Max(checked)
	}
	periods := min(int((f.cut-f.evicting())/period), len(made))
	for i := range periods {
		keys, links = keys+made[i]/period/float64(periods), links+checked[i]/float64(periods)
	}
	return keys, links
}

// searches returns the work that a partition leaves, for each message of one period. Each pair of sections
// with mail across the cut has one search, which passes through the sections between them.
func (s shape) searches(f faults) float64 {
	across, pairs := 2*f.dark*(1-f.dark), s.sections // each has its opposite
	for _, a := range s.levels {
		pairs += a.sections * s.acquaintances(a, (f.heal-f.cut)/2) // which counts mail either way
	}
	return across * pairs * (1 + s.depth()/2) / (s.Rate * period)
}

// strain is what the faults cost in a run, beyond its quiet figures.
type strain struct {
	lossCPU              float64 // ms for a message, but for the links
	searchCPU, searchMiB float64 // for one of searches
	idleCores, cores     float64 // the median machine has idleCores busy, and cores more for each ms of a message
}

func (s *strain) add(other *strain, weight float64) {
	s.lossCPU += weight * other.lossCPU
	s.searchCPU += weight * other.searchCPU
	s.searchMiB += weight * other.searchMiB
	s.idleCores += weight * other.idleCores
	s.cores += weight * other.cores
}

// predict adds the figures of the faults to the quiet ones.
func (s *strain) predict(f *Figures, of shape, age time.Duration) {
	faults, ok := faultsOf(of.Workload)
	if !ok || *s == (strain{}) {
		return
	}
	keys, links := of.loss(faults, age)
	searches := of.searches(faults)
	f[LossKeys], f[LossCPU] = keys, f[CPU]+s.lossCPU+linkCPU*links
	f[HealCPU], f[HealMiB] = f[LossCPU]+s.searchCPU*searches, f[MiB]+s.searchMiB*searches
	for busy, cpu := range map[Figure]Figure{Cores: CPU, LossCores: LossCPU, HealCores: HealCPU} {
		f[busy] = s.idleCores + s.cores*f[cpu]
	}
}

// observeFaults takes from a report what the faults cost. A report that ends before them leaves the run without.
func (r *Run) observeFaults(whole *report.Report, quiet *report.Part) {
	f, ok := faultsOf(r.shape.Workload)
	between := func(from, to float64) []report.Moment {
		return slices.DeleteFunc(slices.Clone(whole.Timeline), func(m report.Moment) bool {
			return m.At < from || m.At >= to || m.Delivered == 0
		})
	}
	loss, healing := between(f.evicting(), f.cut), between(f.heal, math.Inf(1))
	if !ok || len(healing) == 0 {
		return
	}
	for _, m := range loss {
		r.Figures.add(&Figures{LossKeys: float64(m.Links) / period, LossCPU: m.CPU, LossCores: m.Busy.P50}, 1/float64(len(loss)))
	}
	for _, m := range healing {
		r.Figures[HealCPU], r.Figures[HealCores] = max(r.Figures[HealCPU], m.CPU), max(r.Figures[HealCores], m.Busy.P50)
	}
	r.Figures[Cores], r.Figures[HealMiB] = quiet.Busy.P50, whole.PeakMiB

	var busy line
	for _, m := range between(0, math.Inf(1)) {
		busy.add(m.CPU*float64(m.Delivered)/period/r.shape.Rate, m.Busy.P50, 1)
	}
	_, links := r.shape.loss(f, r.Age)
	searches := r.shape.searches(f)
	r.strain = strain{
		lossCPU:   r.Figures[LossCPU] - r.Figures[CPU] - linkCPU*links,
		searchCPU: max(r.Figures[HealCPU]-r.Figures[LossCPU], 0) / searches,
		searchMiB: (r.Figures[HealMiB] - r.Figures[MiB]) / searches,
		idleCores: r.Figures[Cores] - busy.slope()*r.Figures[CPU], cores: busy.slope(),
	}
}
