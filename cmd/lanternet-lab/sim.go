package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/internal/lab/sim"
)

func simCommand() *cobra.Command {
	var (
		draw          sim.Draw
		rig           rigFlags
		seed          uint64
		seeds         string
		parallel      int
		verbose       int
		asJSON, first bool
	)
	cmd := &cobra.Command{
		Use:   "sim [FILE]",
		Short: "Run the protocol on a simulated clock, network and disks, and check the promises",
		Long: "With a file, it runs that workload as bench does, and prints the same report.\n\n" +
			"Without one, each seed draws a network, a workload and a mix of faults, and always gives the same run.\n" +
			"The faults are: " + strings.Join(sim.Faults(), ", ") + ".",
		Example: "  lanternet-lab sim workloads/collapse.json --cores 2 --client-cores 1\n  lanternet-lab sim --seeds 1-1000\n  lanternet-lab sim --seed 7 --faults join,crash -v",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := rig.check(cmd, len(args) == 1); err != nil {
				return err
			}
			if verbose > 0 {
				draw.Log, draw.Frames, parallel = cmd.ErrOrStderr(), verbose > 1, 1
			}
			if len(args) == 1 {
				rig.Ed25519, rig.Log, rig.Frames, rig.Register = draw.Ed25519, draw.Log, draw.Frames, draw.Register
				return rig.run(cmd, args[0], asJSON)
			}
			last := seed
			if seeds != "" {
				if _, err := fmt.Sscanf(seeds, "%d-%d", &seed, &last); err != nil || last < seed {
					return fmt.Errorf("--seeds %s: want a range such as 1-100", seeds)
				}
			}
			draw.Users = draw.Users || draw.Jobs || draw.Devices
			known := sim.Faults()
			if draw.Overload {
				known = sim.Triggers()
			} else if draw.Register {
				known = append(known, sim.Disasters()...)
			} else if draw.Turmoil {
				known = append(known, sim.Upheavals()...)
			} else if draw.Users {
				known = append(known, sim.ClientFaults()...)
			}
			for _, name := range draw.Only {
				if name != "none" && !slices.Contains(known, name) {
					return fmt.Errorf("--faults: there is no fault %q; see --help", name)
				}
			}
			// Runs make much garbage, and most are small.
			debug.SetGCPercent(800)
			debug.SetMemoryLimit(int64(max(parallel, 4)) << 30)
			var total campaign
			for result := range sim.Campaign(cmd.Context(), seed, last, max(parallel, 1), draw) {
				total.add(result)
				if !asJSON && (notable(&result) || seed == last) {
					printRun(cmd.OutOrStdout(), result)
				}
				if first && len(total.Failed) > 0 {
					break
				}
			}
			return total.report(cmd.OutOrStdout(), asJSON)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&seed, "seed", 1, "the seed to run")
	flags.StringVar(&seeds, "seeds", "", "a range of seeds to run, such as 1-100")
	flags.StringSliceVar(&draw.Only, "faults", nil, `use just these faults, or "none", in place of those that the seed draws`)
	// sim.Draw and sim.Options say what each of the next switches gains, why it is off, and when to turn it on.
	flags.BoolVar(&draw.Plain, "plain", false, "draw as the campaign first did: mostly small sections, few attackers, and anchors that never go")
	flags.BoolVar(&draw.Overload, "overload", false, "overload shared hosts by "+strings.Join(sim.Triggers(), ", ")+", and demand that the network drains afterwards")
	flags.BoolVar(&draw.Turmoil, "turmoil", false, "draw small networks that split and merge under dense faults, with clients that are restarted, restored and wiped")
	flags.BoolVar(&draw.Register, "register", false, "keep the register; a seed then has no operator, and the further faults "+
		strings.Join(sim.Disasters(), ", "))
	flags.BoolVar(&draw.Jobs, "jobs", false, "like --users, but the clients send jobs to a work queue")
	flags.BoolVar(&draw.Devices, "devices", false, "like --users, but an identity grants and removes devices, and the removed ones go on")
	flags.BoolVar(&draw.Users, "users", false, "draw clients with devices, files, rules and stamps, and the faults "+
		strings.Join(sim.ClientFaults(), ", "))
	flags.IntVar(&parallel, "parallel", runtime.GOMAXPROCS(0), "how many seeds to run at a time")
	flags.BoolVar(&draw.Ed25519, "ed25519", false, "use real signatures")
	// Stopping saves the time of the other seeds. It is off so that a campaign reports every failure, so turn it on when one is enough. No gain
	// was measured, and it has no journal entry.
	flags.BoolVar(&first, "first", false, "stop at the first failure")
	flags.CountVarP(&verbose, "verbose", "v", "log what happens; twice for every frame")
	// JSON is for scripts that compare runs, and is off because people read text more easily. No gain was measured, and it has no journal entry.
	flags.BoolVar(&asJSON, "json", false, "print one JSON object")
	rig.register(cmd)
	cmd.MarkFlagsMutuallyExclusive("seed", "seeds")
	cmd.AddCommand(measureCommand())
	return cmd
}

// campaign sums up runs.
type campaign struct {
	Passed   int
	RealSize int // seeds with sections of 20 to 30
	Besieged int // seeds in which some section had a full hostile third
	Failed   []sim.Result
	// Raised are the seeds in which no check failed, but only because nodes that had crashed for good were brought back.
	Raised []uint64
	// Redrawn are the seeds whose faults outran the assumptions, and which were run again with fewer.
	Redrawn []uint64
	sim.Figures
}

func (c *campaign) add(result sim.Result) {
	c.Figures.Add(result.Figures)
	if result.RealSize {
		c.RealSize++
	}
	if result.Faults["full hostile third"] > 0 {
		c.Besieged++
	}
	if result.Redrawn != nil {
		c.Redrawn = append(c.Redrawn, result.Seed)
	}
	switch {
	case result.Passed():
		c.Passed++
	case result.Violation == nil:
		c.Raised = append(c.Raised, result.Seed)
	default:
		c.Failed = append(c.Failed, result)
	}
}

// slow is how long a seed may take before it is named. A few such could be most of a campaign's cost.
const slow = 20 * time.Second

func notable(result *sim.Result) bool {
	return !result.Passed() || result.Redrawn != nil || result.Took > slow
}

func printRun(out io.Writer, result sim.Result) {
	verdict := fmt.Sprintf("passed in %v, trace %016x", result.Took.Round(time.Second/10), result.Trace)
	if result.Violation != nil {
		verdict = result.Violation.Error()
	} else if !result.Passed() {
		verdict = "needed dead nodes raised: " + strings.Join(result.Raised, "; ")
	}
	fmt.Fprintf(out, "seed %d: %s\n    %s\n", result.Seed, verdict, result.Mix)
	for _, reason := range result.Redrawn {
		fmt.Fprintf(out, "    drawn again, after: %s\n", reason)
	}
}

func (c *campaign) report(out io.Writer, asJSON bool) error {
	if asJSON {
		if err := json.NewEncoder(out).Encode(c); err != nil {
			return err
		}
	} else {
		fmt.Fprintf(out, "%d passed, %d failed, %d needed dead nodes raised; %d were drawn again\n", c.Passed, len(c.Failed), len(c.Raised), len(c.Redrawn))
		fmt.Fprintf(out, "%d had sections of the real size, and %d a siege; beyond honest mail and links, a node held at most %d KiB in memory and %d KiB on disk\n",
			c.RealSize, c.Besieged, c.Memory>>10, c.Disk>>10)
		fmt.Fprintf(out, "%v simulated: %d messages, %d frames, %d handovers, %d splits, %d merges\nfaults: %v\n",
			c.Simulated.Round(time.Second), c.Messages, c.Frames, c.Handovers, c.Splits, c.Merges, c.Faults)
		for _, what := range slices.Sorted(maps.Keys(c.Attacks)) {
			fmt.Fprintf(out, "%10d %s\n", c.Attacks[what], what)
		}
	}
	if len(c.Failed) > 0 {
		return fmt.Errorf("replay a failure with: lanternet-lab sim --seed %d -v", c.Failed[0].Seed)
	}
	return nil
}
