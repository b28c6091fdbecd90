package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/sim"
)

func measureCommand() *cobra.Command {
	var (
		load            sim.Load
		asJSON, verbose bool
	)
	cmd := &cobra.Command{
		Use:   "measure",
		Short: "Simulate a network of real sections at the target's load, and report what a message costs",
		Long: "Three sites, 0.25 messages a second for each node, uneven senders and recipients, and 2% churn an hour.\n" +
			"The figures follow from the flags alone, however busy the machine is.",
		Example: "  lanternet-lab sim measure --nodes 3000 --silent 0.2",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if load.Nodes < 20 || load.Renewal < time.Minute || load.Span <= 0 || load.Warm < 0 || load.History.Links < 0 || load.History.Stale > 1 ||
				min(load.History.Stale, load.Far, load.Crashed, load.Silent, load.Lost) < 0 || load.Far > 0.9 || load.Crashed+load.Silent+load.Lost >= 1.0/3 ||
				load.CutBits < 1 || load.CutBits > chain.MaxDepth {
				return errors.New("it takes 20 nodes, a renewal of a minute, --far of at most 0.9, and faults in under a third")
			}
			if verbose {
				load.Progress = cmd.ErrOrStderr()
			}
			m := sim.Measure(load)
			if !asJSON {
				printMeasurement(cmd.OutOrStdout(), &m)
			} else if err := json.NewEncoder(cmd.OutOrStdout()).Encode(m); err != nil {
				return err
			}
			if m.Violation != nil {
				return m.Violation
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&load.Seed, "seed", 1, "the seed of every choice")
	flags.IntVar(&load.Nodes, "nodes", 400, "how many nodes")
	flags.DurationVar(&load.Warm, "warm", 20*time.Second, "how long messages flow before measuring begins")
	flags.DurationVar(&load.Span, "span", 40*time.Second, "how long to measure")
	flags.DurationVar(&load.Renewal, "renewal", time.Hour, "the age at which a section renews its key")
	flags.IntVar(&load.History.Links, "links", 0, "how many times each section has changed before the run")
	flags.Float64Var(&load.History.Stale, "stale", 0, "the share of nodes and senders that have missed those changes")
	flags.Float64Var(&load.Far, "far", 0.4, "the share of messages sent to the opposite address")
	flags.Float64Var(&load.Crashed, "crashed", 0, "the share of each section that crashes as measuring begins")
	flags.Float64Var(&load.Silent, "silent", 0, "the share of each section that looks alive but does nothing")
	flags.Float64Var(&load.Lost, "lost", 0, "the share of all nodes that go dark as measuring begins")
	flags.DurationVar(&load.Cut, "cut", 0, "how long a part of the network is cut off, as measuring begins")
	flags.IntVar(&load.CutBits, "cut-bits", 4, "the length of that part's prefix")
	// Counts by kind show what the traffic is made of; no gain was measured. They are off because they lengthen the report for each second. Turn them
	// on to find the cause of a storm. See journal/lag.md and journal/heartbeats.md.
	flags.BoolVar(&load.Kinds, "kinds", false, "count the frames of each second by kind")
	// Progress shows that a long run is alive. It is off to keep the report short, so turn it on for runs of minutes. No gain was measured, and it
	// has no journal entry.
	flags.BoolVarP(&verbose, "verbose", "v", false, "show progress")
	// JSON is for scripts that compare runs, and is off because people read text more easily. No gain was measured, and it has no journal entry.
	flags.BoolVar(&asJSON, "json", false, "print one JSON object")
	return cmd
}

func printMeasurement(out io.Writer, m *sim.Measurement) {
	fmt.Fprintf(out, "%d nodes in %d sections, at most %d deep; %d handovers\n", m.Nodes, m.Sections, m.Depth, m.Handovers)
	fmt.Fprintf(out, "%-12s %9s %8s %8s %8s %8s\n", "ms", "messages", "p50", "p99", "p99.9", "max")
	row := func(name string, l sim.Latency) {
		if l.Messages > 0 {
			fmt.Fprintf(out, "%-12s %9d %8.0f %8.0f %8.0f %8.0f\n", name, l.Messages, l.P50, l.P99, l.P999, l.Max)
		}
	}
	row("warming up", m.Cold)
	row("measured", m.Receipt)
	for crossed, latency := range m.ByCrossed {
		row(fmt.Sprintf("%d sections", crossed), latency)
	}
	fmt.Fprintf(out, "for each message: %+v\npeers of a node: median %d, most %d\n", m.PerMessage, m.MedianPeers, m.MostPeers)
	if len(m.Traffic) > 0 {
		printTraffic(out, m.Traffic)
	}
}

// printTraffic gives the frames a second, in all and of the commonest kinds, for each few seconds and for the whole span.
func printTraffic(out io.Writer, seconds []map[string]int) {
	const step, shown = 5, 12
	row := func(name string, seconds []map[string]int) {
		sums, frames := map[string]int{}, 0
		for _, second := range seconds {
			for kind, n := range second {
				sums[kind], frames = sums[kind]+n, frames+n
			}
		}
		kinds := slices.SortedFunc(maps.Keys(sums), func(a, b string) int { return cmp.Or(sums[b]-sums[a], cmp.Compare(a, b)) })
		fmt.Fprintf(out, "%5s %6d frames a second:", name, (frames-sums[sim.Handshake])/len(seconds))
		for _, kind := range kinds[:min(shown, len(kinds))] {
			fmt.Fprintf(out, " %s %d", kind, sums[kind]/len(seconds))
		}
		fmt.Fprintln(out)
	}
	for at := 0; at+step <= len(seconds); at += step {
		row(fmt.Sprintf("%d s", at), seconds[at:at+step])
	}
	row("all", seconds)
}
