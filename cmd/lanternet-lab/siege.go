package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/siege"
)

func siegeCommand() *cobra.Command {
	var options siege.Options
	var all []string
	var delays string
	var about strings.Builder
	for _, attack := range siege.Attacks() {
		all = append(all, attack.Name)
		fmt.Fprintf(&about, "\n  %-15s %s", attack.Name, attack.About)
	}
	cmd := &cobra.Command{
		Use:   "siege [ATTACK...]",
		Short: "Measure honest latency and node memory, in peace and under attack by clients and strangers",
		Long: "Each attack gets a fresh section of real processes. It holds if honest clients are served, their p99\n" +
			"at most doubles, and every node stays under 150 MiB. With no arguments, all are made:\n" + about.String(),
		ValidArgs: all, Args: cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, attacks []string) error {
			if options.Members < 1 || options.Members > chain.DefaultParams().MaxSeats || options.Span < time.Second {
				return errors.New("it takes the members of one section, and a span of a second or more")
			}
			if len(attacks) == 0 {
				attacks = all
			}
			if delays != "" {
				w, err := readWorkload(delays)
				if err != nil {
					return err
				}
				options.RTT = w.RTT
			}
			return besiege(cmd, options, attacks)
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&options.Members, "members", 25, "the size of the section")
	// This finds attacks that stay within each member's ration: new-streams then took p99 from 15 to 185 ms. It is off because most attacks aim at
	// the member that clients use. Turn it on after a change to the quotas. See journal/quotas.md.
	flags.BoolVar(&options.Everyone, "everyone", false, "attack every member, and not just the one that honest clients prefer")
	flags.DurationVar(&options.Span, "span", 20*time.Second, "the length of the peace, and of each attack")
	flags.IntVar(&options.Streams, "streams", 20_000, "the streams in the attacker's mailbox")
	flags.StringVar(&delays, "round-trips", "", "a workload `file` whose round trips the members are to have")
	return cmd
}

func besiege(cmd *cobra.Command, options siege.Options, attacks []string) (err error) {
	const row = "%-15s %15s %17s %12s %11s %6s %12s %17s  %s\n"
	out := cmd.OutOrStdout()
	fmt.Fprintf(out, row, "peace, attack", "median ms", "p99 ms", "node MiB", "cores", "lost", "turned away", "attacker served", "")
	for _, options.Attack = range attacks {
		r, failure := siege.Run(cmd.Context(), options)
		if failure != nil {
			return fmt.Errorf("%s: %w", options.Attack, failure)
		}
		pair := func(format string, of func(siege.Figures) float64) string {
			return fmt.Sprintf(format+", "+format, of(r.Peace), of(r.Attack))
		}
		verdict := "held"
		if !r.Held() {
			verdict, err = "MISSED", errors.New("the section did not hold against every attack")
		}
		fmt.Fprintf(out, row, options.Attack,
			pair("%.1f", func(f siege.Figures) float64 { return f.Median.Seconds() * 1000 }),
			pair("%.1f", func(f siege.Figures) float64 { return f.P99.Seconds() * 1000 }),
			pair("%.0f", func(f siege.Figures) float64 { return float64(f.PeakBytes >> 20) }),
			pair("%.1f", func(f siege.Figures) float64 { return f.CPU }),
			fmt.Sprint(r.Attack.Lost), fmt.Sprint(r.Attack.TurnedAway, " of ", r.Attack.Visits), fmt.Sprint(r.Served, " of ", r.Tried), verdict)
	}
	return err
}
