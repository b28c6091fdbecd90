package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/mail"
)

// afterHealing is how long the load goes on once the faults have ended.
const afterHealing = 8 * time.Second

// Draw says how Random goes about a seed.
type Draw struct {
	// Only, if not nil, names the faults to use in place of those that the seed would draw.
	Only []string
	Options
}

// Random draws a network, a workload and a mix of faults from a seed, and runs them.
// Rosters change after a fault is drawn, so a run may outrun the assumptions. Having been
// checked that far, it is then run again without the last node to have turned faulty.
func Random(seed uint64, draw Draw) Result {
	var outran []string
	for allowance := math.MaxInt; ; {
		result, corrupted := randomWithin(seed, draw, allowance)
		if v := result.Violation; v == nil || v.Promise != Assumptions || corrupted == 0 {
			result.Redrawn = outran
			return result
		}
		outran, allowance = append(outran, result.Violation.Error()), corrupted-1
	}
}

// randomWithin lets at most so many nodes turn hostile or lose their disks, and also returns how many did.
func randomWithin(seed uint64, draw Draw, allowance int) (Result, int) {
	d := newDice(seed, 1)
	setup := drawSetup(d)
	setup.Seed, setup.Options = seed, draw.Options
	span := d.between(20*time.Second, 100*time.Second)
	rare, pace := newDice(seed, 3), 1.0
	switch rare.IntN(20) {
	case 0, 1:
		setup.Sections = drawTree(rare, Small(), 8+rare.IntN(12))
		setup.Params.MinSeats, setup.Params.SplitSeats, setup.Params.MaxSeats = 4, 5, 7
	case 2, 3, 4:
		// Keys expire many times over, and an outage may well outlast one.
		p := &setup.Params
		p.Renewal, p.Lifetime, p.Grace, p.Skew = 30*time.Second, 2*time.Minute, 15*time.Second, 4*time.Second
		span, pace = 5*span, 0.2
	}
	var mix []fault
	var names []string
	share := pick(d, []float64{0.1, 0.2, 0.3, 0.6}) // few kinds at once find other bugs than many do
	choose := func(d dice, from []fault) {
		for _, f := range from {
			drawn := d.chance(share * f.weight)
			if draw.Only != nil {
				drawn = slices.Contains(draw.Only, f.name)
			}
			if drawn {
				mix, names = append(mix, f), append(names, f.name)
			}
		}
	}
	choose(d, faults())
	choose(rare, strains())
	choose(newDice(seed, 2), attacks()) // so that a new attacker leaves the other seeds' runs as they were
	description := fmt.Sprintf("%d sections of %d to %d, renewal %v, latency %v, sync %v, resend %v, %v of [%s]",
		len(setup.Sections), setup.Params.MinSeats, setup.Params.MaxSeats, setup.Params.Renewal,
		setup.Latency, setup.Sync, setup.Resend, span.Round(time.Second), strings.Join(names, ","))

	w := New(setup)
	w.allowance = allowance
	w.log.Info("sim: " + description)
	if !w.failed() {
		w.Load(2+d.IntN(6), pace*(1+3*d.Float64()), span+afterHealing)
		for _, f := range mix {
			for range 1 + d.IntN(f.most) {
				w.at(d.between(0, span), func() { f.do(w, span-w.now) })
			}
		}
	}
	w.Run(span)
	w.Heal()
	w.Run(afterHealing)
	result := w.Finish()
	result.Mix = description
	return result, allowance - w.allowance
}

func drawSetup(d dice) Setup {
	const ms = time.Millisecond
	s := Setup{
		Params: Small(), Anchors: pick(d, []int{1, 3}), Links: pick(d, []int{0, 0, 3, 10}), Stale: d.chance(0.5),
		Latency: pick(d, []time.Duration{ms, 20 * ms, 50 * ms, 150 * ms}),
		Sync:    pick(d, []time.Duration{ms / 2, 5 * ms, 40 * ms}), Resend: d.chance(0.5),
	}
	splits := d.IntN(6)
	switch size := d.IntN(40); {
	case size == 0:
		s.Params, splits = Full(), d.IntN(3)
	case size < 8:
		s.Params.MinSeats, s.Params.SplitSeats, s.Params.MaxSeats, splits = 7, 8, 10, d.IntN(4)
	}
	if d.chance(0.3) {
		// Keys are renewed and retired within the run, though no outage outlasts one.
		p := &s.Params
		p.Renewal, p.Lifetime, p.Grace, p.Skew = 40*time.Second, 10*time.Minute, 20*time.Second, 10*time.Second
	}
	s.Sections = drawTree(d, s.Params, splits)
	return s
}

func drawTree(d dice, params chain.Params, splits int) (sections []Section) {
	prefixes := []address.Prefix{{}}
	for range splits {
		i := d.IntN(len(prefixes))
		prefixes = append(prefixes, prefixes[i].Child(1))
		prefixes[i] = prefixes[i].Child(0)
	}
	for _, prefix := range prefixes {
		sections = append(sections, Section{prefix, params.SplitSeats + d.IntN(params.MaxSeats-params.SplitSeats+3)})
	}
	return sections
}

// Load makes so many applications, of which some read, and has them write to
// each other about rate times a second for a while.
func (w *World) Load(apps int, rate float64, span time.Duration) {
	var streams []*Stream
	made := make([]*App, apps)
	for i := range made {
		made[i] = w.NewApp(pick(w.dice, w.ledger.heads).Prefix.Shorten(8))
		if w.dice.chance(0.5) {
			made[i].Read(w.dice.chance(0.7), w.dice.between(5*time.Second, 30*time.Second))
		}
	}
	end := w.now + span
	var next func()
	next = func() {
		if w.now > end {
			return
		}
		if len(streams) < apps || w.dice.chance(0.03) {
			streams = append(streams, pick(w.dice, made).Open(pick(w.dice, made)))
		}
		count, size := 1, w.dice.IntN(100)
		if w.dice.chance(0.03) {
			count += w.dice.IntN(20)
		} else if w.dice.chance(0.005) {
			size = mail.MaxPayload
		}
		pick(w.dice, streams).Send(count, size)
		w.after(time.Duration(w.dice.ExpFloat64()/rate*float64(time.Second)), next)
	}
	w.after(0, next)
}
