package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lanternet/lanternet/internal/lab/bench"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/internal/lab/workload"
)

// runFlags are what bench and host have in common.
type runFlags struct {
	bench.Options
	record string
	shape
	nodeCPUs string
}

func (f *runFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.Dir, "dir", "", "keep the nodes' disks and logs in this `directory`")
	flags.StringVar(&f.record, "record", "", "save all that the clients sent and got back in this `file`")
	flags.IntVar(&f.Profiles, "profile", 0, "have `N` nodes, and the runner, write cpu.pprof in their directories; needs --dir")
	// Debug logs show why a run failed. They are off because writing them disturbs the figures, so turn them on to repeat a failure. No gain was
	// measured, and it has no journal entry.
	flags.BoolVar(&f.Verbose, "verbose", false, "have the nodes log at debug level")
	flags.StringVar(&f.nodeCPUs, "node-cpus", "", "pin the nodes to this `list` of cores, such as 0-1,4, and keep the load generator off them")
	registerTrial(flags, &f.Options.Options, &f.shape)
}

// registerTrial adds the flags that real and simulated runs have in common.
func registerTrial(flags *pflag.FlagSet, options *trial.Options, s *shape) {
	// This tests the loss of anchors too. It is off because newcomers and new clients need them, so turn it on when they are what is tested. No
	// gain was measured, and it has no journal entry.
	flags.BoolVar(&options.MortalAnchors, "mortal-anchors", false, "let churn and faults hit the anchors too")
	flags.Uint8Var(&s.lopsided, "lopsided", 0, "form a lopsided tree of this `depth`, so that every message crosses one more section than that")
	flags.StringVar(&s.hardware, "hardware", "", "act as this `kind` of real machine, in place of the file's hardware: vm1, vm2 or tunnelled")
	flags.DurationVar(&options.Patience, "patience", 0, "wait this much beyond the deadline for late receipts")
}

// shape is what flags change in a workload.
type shape struct {
	lopsided uint8
	hardware string
}

// read reads a workload, and changes it as the flags say.
func (s *shape) read(path string) (*workload.Workload, error) {
	w, err := readWorkload(path)
	if err != nil {
		return nil, err
	}
	w.Lopsided = int(s.lopsided)
	if s.hardware == "" {
		return w, nil
	}
	hardware, err := workload.Profile(s.hardware)
	if err != nil {
		return nil, err
	}
	return w, w.SetHardware(hardware)
}

func readWorkload(path string) (*workload.Workload, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	w, err := workload.Parse(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

func (f *runFlags) run(cmd *cobra.Command, path string) (_ *report.Summary, err error) {
	if f.Profiles > 0 && f.Dir == "" {
		return nil, errors.New("--profile needs --dir")
	}
	w, err := f.read(path)
	if err != nil {
		return nil, err
	}
	if f.Share != nil && w.Machines != 0 && w.Machines != len(f.Share.Hosts) {
		return nil, fmt.Errorf("%s is for %d machines; `lanternet-lab scale` makes one for %d", path, w.Machines, len(f.Share.Hosts))
	}
	if f.NodeCPUs, err = parseCPUs(f.nodeCPUs); err != nil {
		return nil, err
	}
	if f.Progress = cmd.ErrOrStderr(); f.record != "" {
		record, createErr := os.Create(f.record)
		if createErr != nil {
			return nil, createErr
		}
		defer func() { err = errors.Join(err, record.Close()) }()
		f.Record = record
	}
	if f.Profiles > 0 {
		if err := profileSelf(f.Dir); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}
	debug.SetGCPercent(150) // Each collection holds the clients up. This is about what 100,000 of them allow in 20 GB.
	return bench.Run(cmd.Context(), w, f.Options)
}

// parseCPUs reads a list as taskset does.
func parseCPUs(list string) (cpus []int, err error) {
	const most = 1024
	for part := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
		first, last, isRange := strings.Cut(part, "-")
		if !isRange {
			last = first
		}
		from, fromErr := strconv.Atoi(first)
		to, toErr := strconv.Atoi(last)
		if errors.Join(fromErr, toErr) != nil || to < from || to >= most {
			return nil, fmt.Errorf("--node-cpus %s: want a list such as 0-1,4", list)
		}
		for cpu := from; cpu <= to; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// profileSelf profiles the runner, which is mostly the applications.
func profileSelf(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(dir, "cpu.pprof"))
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(file)
}

func printReport(cmd *cobra.Command, asJSON bool, summaries ...*report.Summary) (err error) {
	r := report.Merge(summaries)
	if asJSON {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(r)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), r)
	}
	if err == nil && r.NotMade != "" {
		return report.ErrNotMade
	}
	if err == nil && !r.Pass {
		return errors.New("the run did not pass")
	}
	return err
}

func benchCommand() *cobra.Command {
	var flags runFlags
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "bench FILE",
		Short: "Run a workload on real node processes, and check the promises",
		Long:  "Run a workload on real node processes, and check the promises.\nThe format is in workloads/README.md. The exit code is 0 if the run passes, 1 if it fails, and 2 if the lab itself was the limit.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			summary, err := flags.run(cmd, args[0])
			if summary == nil {
				return err
			}
			return cmp.Or(err, printReport(cmd, asJSON, summary)) // a run that was cut short still has figures
		},
	}
	flags.register(cmd)
	cmd.Flags().DurationVar(&flags.Lifetime, "lifetime", 0, "let keys live this long, and not 6h, so that they are renewed during the run")
	// Small sections fit a path of 15 on one machine. They are off because they make rounds cheaper than real ones, so
	// turn them on only with --lopsided. See journal/long-paths.md.
	cmd.Flags().IntVar(&flags.Seats, "seats", 0, "give sections at least this `number` of seats, and not 20")
	cmd.Flags().BoolVar(&flags.Tickets, "tickets", false, "make newcomers get tickets, which last as long as keys")
	// JSON is for scripts that compare runs, and is off because people read text more easily. No gain was measured, and it has no journal entry.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the report as one JSON object")
	return cmd
}

const hostHelp = `Run one host's share of a workload, and write its summary for merge.

Give every host the same arguments but for --index, --dir and --summary, and
start it early enough to seed its nodes before the warm-up. A host that was
killed can be started again with the same arguments, and its nodes come back
from their directories; but if it ran applications, the run fails.`

func hostCommand() *cobra.Command {
	var flags runFlags
	var start int64
	var summaryFile string
	var outages []string
	share := &bench.Share{}
	cmd := &cobra.Command{
		Use: "host FILE", Short: "Run one host's share of a workload", Long: hostHelp, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if share.LoadHosts == 0 {
				share.LoadHosts = len(share.Hosts)
			}
			if share.Index < 0 || share.Index >= len(share.Hosts) || share.LoadHosts < 0 || share.LoadHosts > len(share.Hosts) {
				return errors.New("--index and --load-hosts must fit --hosts")
			}
			if share.Outages, err = parseOutages(outages); err != nil {
				return err
			}
			share.Start, flags.Share = time.Unix(start, 0).UTC(), share
			// Whoever fetches the file finds a whole one.
			flags.Save = func(file []byte) error {
				return errors.Join(os.WriteFile(summaryFile+".new", file, 0o644), os.Rename(summaryFile+".new", summaryFile))
			}
			if _, err = flags.run(cmd, args[0]); err != nil {
				return fmt.Errorf("host %d has NOT finished: %w", share.Index, err)
			}
			cmd.PrintErrf("host %d has finished, and its summary is in %s\n", share.Index, summaryFile)
			return nil
		},
	}
	flags.register(cmd)
	f := cmd.Flags()
	f.StringSliceVar(&share.Hosts, "hosts", nil, "the `names` of all hosts, in order")
	f.IntVar(&share.Index, "index", 0, "which of them this is, from 0")
	f.Int64Var(&start, "start", 0, "time 0, in Unix `seconds`")
	f.DurationVar(&share.Warmup, "warmup", time.Minute, "how long before time 0 the nodes start")
	f.DurationVar(&share.Closing, "closing", time.Minute, "how long after the last send or fault all mail must have been read")
	f.DurationVar(&share.Recovery, "recovery", trial.Recovery, "how much longer the nodes run with the faults lifted, so that a failed run can be read")
	f.IntVar(&share.Port, "port", bench.DefaultPort, "the first port; each node takes two")
	f.IntVar(&share.LoadHosts, "load-hosts", 0, "run applications on the first `N` hosts only (default all)")
	f.StringSliceVar(&outages, "outage", nil, "a `span` after time 0, such as 60s-90s, in which faults will be caused from outside")
	f.StringVar(&summaryFile, "summary", "", "the `file` to write the summary to")
	for _, name := range []string{"hosts", "index", "start", "dir", "summary"} {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
	return cmd
}

func parseOutages(spans []string) ([]workload.Outage, error) {
	var outages []workload.Outage
	for _, span := range spans {
		first, second, _ := strings.Cut(span, "-")
		from, fromErr := time.ParseDuration(first)
		to, toErr := time.ParseDuration(second)
		if fromErr != nil || toErr != nil || to < from {
			return nil, fmt.Errorf("--outage %s: want a span such as 60s-90s", span)
		}
		outages = append(outages, workload.Outage{From: from, To: to})
	}
	return outages, nil
}

func mergeCommand() *cobra.Command {
	var asJSON bool
	var combinedFile string
	cmd := &cobra.Command{
		Use:   "merge SUMMARY...",
		Short: "Merge the hosts' summaries into one report; a missing one fails it",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			var summaries []*report.Summary
			for _, path := range paths {
				summary, err := readSummary(path)
				if err != nil { // the report will say whose is missing
					cmd.PrintErrln(err)
					continue
				}
				summaries = append(summaries, summary)
			}
			if len(summaries) == 0 {
				return errors.New("no summary could be read")
			}
			combined := report.Combine(summaries)
			if combinedFile != "" {
				if err := os.WriteFile(combinedFile, combined.File(), 0o644); err != nil {
					return err
				}
			}
			return printReport(cmd, asJSON, combined)
		},
	}
	// JSON is for scripts that compare runs, and is off because people read text more easily. No gain was measured, and it has no journal entry.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the report as one JSON object")
	cmd.Flags().StringVar(&combinedFile, "summary", "", "write one summary of all hosts to this `file`, for merge and forecast")
	return cmd
}

func readSummary(path string) (*report.Summary, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	summary, err := report.ReadSummary(bytes.NewReader(file))
	if err != nil {
		return nil, fmt.Errorf("%s is not a summary: %w", path, err)
	}
	return summary, nil
}

func scaleCommand() *cobra.Command {
	var machines, nodes int
	cmd := &cobra.Command{
		Use:   "scale FILE",
		Short: "Print the same workload for another number of machines",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := readWorkload(args[0])
			if err != nil {
				return err
			}
			if machines < 1 || nodes < 0 || (nodes == 0 && w.Machines == 0) {
				return errors.New("it takes --machines, and --nodes too unless the file names its machines")
			}
			return json.NewEncoder(cmd.OutOrStdout()).Encode(w.Scale(machines, cmp.Or(nodes, w.Nodes*machines/max(w.Machines, 1))))
		},
	}
	cmd.Flags().IntVar(&machines, "machines", 0, "the `number` of machines")
	cmd.Flags().IntVar(&nodes, "nodes", 0, "the `number` of nodes in all (default: as many to a machine as in the file)")
	return cmd
}
