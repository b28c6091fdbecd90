package sim_test

import (
	"flag"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/sim"
)

var (
	// Full sizes find what small ones hide; no gain was measured. They are off because they take too long for `make test`. Turn them on, by `make
	// campaign`, before a release. See journal/simulator.md.
	long = flag.Bool("long", false, "run the scenarios at full size")
	// A log shows why a scenario failed. It is off because of its size, so turn it on for one. No gain was measured, and it has no journal entry.
	logged = flag.Bool("log", false, "log what happens in the scenarios")
	seed   = flag.Uint64("seed", 1, "the seed of the scenarios")
)

// scale picks between the size for every day and the full one.
func scale[T any](short, full T) T {
	if *long {
		return full
	}
	return short
}

// network describes sections of so many nodes each, on a wide network with ordinary disks.
func network(params chain.Params, nodes int, prefixes ...string) sim.Setup {
	setup := sim.Setup{Seed: *seed, Params: params, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond}
	if *logged {
		setup.Log, setup.Frames = os.Stderr, true
	}
	for _, prefix := range prefixes {
		setup.Sections = append(setup.Sections, sim.Section{Prefix: sim.Prefix(prefix), Nodes: nodes})
	}
	return setup
}

func finish(t testing.TB, w *sim.World) sim.Result {
	t.Helper()
	result := w.Finish()
	check(t, result)
	t.Logf("%+v", result.Figures)
	return result
}

func first(prefix string) address.Address { return sim.Prefix(prefix).First() }

// layout lists the sections, as in "0 10 11".
func layout(w *sim.World) string {
	var prefixes []string
	for _, key := range w.Sections() {
		prefixes = append(prefixes, key.Prefix.String())
	}
	return strings.Join(prefixes, " ")
}

// movable returns those of some nodes that are running and may leave.
func movable(w *sim.World, nodes []*sim.Node) []*sim.Node {
	staying := w.Nodes()
	return slices.DeleteFunc(nodes, func(n *sim.Node) bool { return n.Anchor() || !slices.Contains(staying, n) })
}

// starve has members leave a section, one by one, until it is one short.
func starve(w *sim.World, prefix string) {
	members := w.Members(first(prefix))
	for _, n := range movable(w, members)[:len(members)-w.Network.Params.MinSeats+1] {
		n.Leave()
	}
}

// every repeats part of a script for a while.
func every(w *sim.World, interval, span time.Duration, do func()) {
	for at := time.Duration(0); at < span; at += interval {
		w.After(at, do)
	}
}

// both opens a stream each way between new applications under two prefixes.
func both(w *sim.World, here, there string) [2]*sim.Stream {
	a, b := w.NewApp(sim.Prefix(here)), w.NewApp(sim.Prefix(there))
	return [2]*sim.Stream{a.Open(b), b.Open(a)}
}

func chat(w *sim.World, streams [2]*sim.Stream, interval, span time.Duration) {
	every(w, interval, span, func() {
		streams[0].Send(1, 100)
		streams[1].Send(1, 100)
	})
}
