package sim

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"
)

// bill is what a stretch of a run cost: the totals, and the frames of each kind.
type bill struct{ totals, kinds map[string]int }

// billFor runs a network under the target's load, in which something happens in so many sections within seconds.
func billFor(nodes, sections int, silence time.Duration, event func(w *World, members []*Node)) bill {
	const warm, span = 10 * time.Second, 20 * time.Second
	plan := Load{Seed: 1, Nodes: nodes, Warm: warm, Span: span, Renewal: time.Hour, Far: 0.4}.plan()
	plan.Params.Silence = silence
	w := New(Setup{Seed: 1, Params: plan.Params, Plan: plan, Sync: 2 * time.Millisecond, Resend: true})
	play(w, plan, settling)
	w.Run(settling + warm)
	w.traffic, w.figures = &traffic{since: w.now}, Figures{}
	for i, head := range shuffled(newDice(1, 1), slices.Clone(w.ledger.heads))[:sections] {
		w.after(time.Duration(i)*span/time.Duration(4*sections), func() { event(w, w.ledger.members(head.Key)) })
	}
	w.Run(span)
	f := w.figures
	b := bill{map[string]int{"frames": f.Frames, "KB": f.Bytes / 1000, "checks": f.Checks, "syncs": f.Syncs, "links": f.Handovers}, map[string]int{}}
	for _, second := range w.traffic.seconds {
		for kind, frames := range second {
			b.kinds[kind] += frames
		}
	}
	return b
}

// BenchmarkHandover is what one event costs a network of 1,000 nodes, beyond the same run without it.
func BenchmarkHandover(b *testing.B) {
	const nodes, events = 1000, 8
	for _, c := range []struct {
		name    string
		silence time.Duration
		event   func(*World, []*Node)
	}{
		{"leave", Full().Silence, func(_ *World, members []*Node) { members[len(members)-1].Leave() }},
		{"eviction", 4 * time.Second, func(_ *World, members []*Node) { members[len(members)-1].Crash() }}, // so that it falls within the run
		{"join", Full().Silence, func(w *World, _ []*Node) { w.Join() }},
	} {
		b.Run(c.name, func(b *testing.B) {
			var with, without bill
			for b.Loop() {
				calm := make(chan bill)
				go func() { calm <- billFor(nodes, events, c.silence, func(*World, []*Node) {}) }()
				with, without = billFor(nodes, events, c.silence, c.event), <-calm
			}
			for unit, total := range with.totals {
				b.ReportMetric(float64(total-without.totals[unit])/events, unit)
			}
			extra := func(kind string) int { return (with.kinds[kind] - without.kinds[kind]) / events }
			for _, kind := range slices.SortedFunc(maps.Keys(with.kinds), func(x, y string) int { return cmp.Compare(extra(y), extra(x)) }) {
				b.Log(kind, extra(kind))
			}
		})
	}
}
