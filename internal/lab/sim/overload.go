package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternet/lanternet/internal/lab/workload"
)

// This file is the campaign's draw for overload. A network on shared hosts carries a steady load, well within its
// capacity. Then something overloads it for a while. Once that has gone, the backlog must drain under the same load.
//
// Capacity is not assumed but measured: each host is given cores by what it used in a calm spell. So the draw
// stays as harsh when the protocol gets cheaper, or the prices change.

const (
	// The network warms up on ample cores, is measured, and then runs on what it is given until the triggers.
	warming, gauging, squeezed = 10 * time.Second, 10 * time.Second, 10 * time.Second
	triggerAt                  = settling + warming + gauging + squeezed
	ampleCores                 = 1024
	// The backlog must go at drainShare of the spare capacity, with P4's deadline to spare.
	drainShare = 0.8
	// It has gone once no message has waited for longer than prompt.
	prompt = 5 * time.Second
	// The load lasts longer than the largest backlog that can be drawn is given.
	overloadSpan = 6 * time.Minute
)

// The triggers of an overload.
const (
	burstName   = "burst"      // several times the capacity is offered
	slowName    = "slow-hosts" // many hosts lose most of their speed
	backlogName = "backlog"    // many nodes are away while the load goes on
)

// Triggers returns the names of what a seed may draw for an overload.
func Triggers() []string { return []string{burstName, slowName, backlogName} }

// overload is what a seed has drawn.
type overload struct {
	nodes, hosts int
	shared       bool    // the applications run on the nodes' hosts
	apart        int     // as in playBy; with many, each application has a client of its own
	rate         float64 // of messages
	busy         float64 // the share of its capacity that this takes of the network
	triggers     []string
	span         time.Duration // of the triggers
	burst        float64       // times the capacity
	share        float64       // of the hosts that are slowed; half as many nodes are away
	slowdown     float64
}

func drawOverload(d dice, only []string) overload {
	nodes, shared := 100+d.IntN(120), d.chance(0.3)
	d.IntN(3) // unused, but without this draw the seeds that the documents name would give other runs
	o := overload{
		nodes: nodes, shared: shared,
		busy: 0.1 + 0.4*d.Float64(), triggers: shuffled(d, Triggers())[:1+d.IntN(2)], span: d.between(10*time.Second, 25*time.Second),
		burst: 2 + 2*d.Float64(), share: 0.4 + 0.6*d.Float64(), slowdown: pick(d, []float64{4, 10, 30}),
	}
	o.hosts = max(o.nodes/pick(d, []int{5, 25, 50, o.nodes}), 1)
	o.rate = o.busy * float64(o.nodes) * (0.25 + 0.25*d.Float64())
	o.apart = pick(d, []int{1, 32, 32})
	if only != nil {
		o.triggers = only
	}
	return o
}

func (o *overload) capacity() float64 { return o.rate / o.busy }

func (o *overload) String() string {
	return fmt.Sprintf("%d nodes on %d hosts, shared with clients %v, a client for each application %v, %.0f messages a second of %.0f, %v of [%s]",
		o.nodes, o.hosts, o.shared, o.apart > 1, o.rate, o.capacity(), o.span.Round(time.Second), strings.Join(o.triggers, ","))
}

func (o *overload) plan(seed uint64) *workload.Plan {
	load := Load{Seed: seed, Nodes: o.nodes, Span: overloadSpan, Far: 0.4}.workload()
	load.Rate = o.rate
	if slices.Contains(o.triggers, burstName) {
		at := workload.Seconds((triggerAt - settling).Seconds())
		load.Bursts = []workload.Burst{{At: at, For: workload.Seconds(o.span.Seconds()), Times: o.burst / o.busy}}
	}
	return load.Plan(Full())
}

// run carries out an overload, and checks that it drains.
func (o *overload) run(seed uint64, options Options) Result {
	w := o.start(seed, options)
	w.Run(o.span)
	checkDrains(w, o.capacity()-o.rate)
	result := w.Result()
	result.Mix, result.RealSize = o.String(), true
	return result
}

// start runs a network until its triggers have begun.
func (o *overload) start(seed uint64, options Options) *World {
	plan := o.plan(seed)
	w := New(Setup{
		Seed: seed, Params: plan.Params, Plan: plan, Sync: 2 * time.Millisecond, Resend: true, Options: options,
		Hosts: Hosts{Count: o.hosts, Cores: ampleCores, ClientCores: ampleCores, Shared: o.shared}, untimed: true,
	})
	w.log.Info("sim: " + o.String())
	playBy(w, plan, settling, o.apart)
	w.Run(settling + warming)
	w.fleet.squeeze(o.busy)
	w.Run(squeezed)
	for _, trigger := range o.triggers {
		switch trigger {
		case burstName:
			w.note(burstName) // the plan has it
		case slowName:
			w.fleet.slowHosts(shuffled(w.dice, w.fleet.hosts)[:max(int(o.share*float64(o.hosts)), 1)],
				o.slowdown).For(o.span)
		case backlogName:
			away := pick(w.dice, []func(...*Node) *Outage{w.Pause, w.Partition, w.Kill})
			away(shuffled(w.dice, w.Nodes())[:int(o.share/2*float64(o.nodes))]...).For(o.span)
		}
	}
	return w
}

// checkDrains checks that the backlog goes, given capacity for so many more messages a second than are coming.
func checkDrains(w *World, spare float64) {
	backlog := func() int { return w.figures.Messages - w.figures.Receipts }
	first, oldest := backlog(), 0
	limit := Deadline + time.Duration(float64(first)/(drainShare*spare)*float64(time.Second))
	drained := func() bool {
		letters := w.post.letters
		for oldest < len(letters) && letters[oldest].receipted != 0 {
			oldest++
		}
		return oldest == len(letters) || w.now-letters[oldest].posted <= prompt
	}
	if !w.runUntil(limit, drained) {
		w.fail(Drains, "the backlog was %d messages when the overload ended, and %v later it is %d", first, limit.Round(time.Second), backlog())
	}
}
