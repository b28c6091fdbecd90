package forecast

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/protocol/core"
)

// section is one of an even tree, through which a test plays messages one by one.
type section struct {
	generation int
	known      map[int]int // the generations of other sections
	connected  []int       // the latest last
}

// meet returns the links that the section lacked of another, and whether it had kept a connection there.
func (s *section) meet(other, generation int) (links int, kept bool) {
	links, s.known[other] = generation-s.known[other], generation
	kept = slices.Contains(s.connected, other)
	s.connected = append(slices.DeleteFunc(s.connected, func(i int) bool { return i == other }), other)
	s.connected = s.connected[max(len(s.connected)-core.Strangers, 0):]
	return links, kept
}

// play counts what the formulas calculate, over the 20 s around some age.
func play(s shape, changes float64, age time.Duration) Figures {
	random, sections := rand.New(rand.NewPCG(1, 2)), make([]section, int(s.sections))
	for i := range sections {
		sections[i].known = map[int]int{}
	}
	var sum Figures
	first, counted := int((age.Seconds()-10)*s.Rate), int(20*s.Rate)
	for message := range first + counted {
		if random.Float64() < changes*s.sections/s.Rate {
			sections[random.IntN(len(sections))].generation++
		}
		from, to := random.IntN(len(sections)), random.IntN(len(sections))
		if x := random.Float64(); x < s.Pairing.Near {
			continue
		} else if x < s.Pairing.Near+s.Pairing.Far {
			to = from ^ (len(sections) - 1)
		}
		there, keptThere := sections[to].meet(from, sections[from].generation)
		here, keptHere := sections[from].meet(to, sections[to].generation)
		one := Figures{
			Hops: float64(bits.OnesCount(uint(from ^ to))), Links: float64(there+here) * s.levels[0].members / s.sections,
		}
		if !keptThere || !keptHere {
			one[Handshakes] = 2
		}
		if message >= first {
			sum.add(&one, 1/float64(counted))
		}
	}
	return sum
}

func TestTheFormulasMatchACountOfMessages(t *testing.T) {
	const depth, sections, members, changes = 9, 512, 25, 0.05
	w := &workload.Workload{Rate: 1000}
	w.Pairing.Near, w.Pairing.Far = 0.1, 0.4
	s := shape{Workload: w, sections: sections, levels: []level{{depth, sections, sections * members}}}
	// At the first age leaders still have room for every connection. At the second they have not.
	for _, age := range []time.Duration{40 * time.Second, 200 * time.Second} {
		calculated, counted := counts(s, changes, age), play(s, changes, age)
		for _, figure := range []Figure{Hops, Handshakes, Links} {
			if got, want := calculated[figure], counted[figure]; !(math.Abs(got/want-1) < 0.06) {
				t.Errorf("%v at %v: calculated %.3f, counted %.3f", figure, age, got, want)
			}
		}
	}
}
