package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lanternet/lanternet/internal/lab/sim"
)

// rigFlags say what sim runs a workload file on.
type rigFlags struct {
	sim.Rig
	set    pflag.FlagSet
	prices string
	shape
	memory uint
}

func (f *rigFlags) register(cmd *cobra.Command) {
	flags := &f.set
	flags.Float64Var(&f.Cores, "cores", 0, "the cores that the nodes of a machine share (default: one for each node)")
	flags.DurationVar(&f.CoresFrom, "cores-from", 0, "give the machines plenty of cores until this `time` of the run, and only then what --cores says")
	flags.Float64Var(&f.ClientCores, "client-cores", 0, "the cores of a machine's applications (default: plenty, or the nodes' if the file names its machines)")
	flags.DurationVar(&f.Until, "until", 0, "stop at this `time` of the run, and report it unjudged")
	flags.StringVar(&f.prices, "prices", "", "charge the prices in this `file`, which fit wrote")
	flags.UintVar(&f.memory, "memory", 0, "keep within so many `GiB` if it can, and ask for huge pages, which makes a large run faster")
	registerTrial(flags, &f.Options, &f.shape)
	cmd.Flags().AddFlagSet(flags)
}

// check refuses the flags that would have no effect.
func (f *rigFlags) check(cmd *cobra.Command, hasFile bool) (err error) {
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		switch needsFile := f.set.Lookup(flag.Name) != nil; {
		case flag.Name == "json", flag.Name == "ed25519", flag.Name == "verbose", flag.Name == "register", needsFile == hasFile:
		case needsFile:
			err = fmt.Errorf("--%s needs a workload file", flag.Name)
		default:
			err = fmt.Errorf("--%s does not go with a workload file", flag.Name)
		}
	})
	if min(f.Cores, f.ClientCores) < 0 {
		return errors.New("--cores and --client-cores must not be negative")
	}
	return err
}

func (f *rigFlags) run(cmd *cobra.Command, path string, asJSON bool) error {
	w, err := f.read(path)
	if err != nil {
		return err
	}
	f.Progress = cmd.ErrOrStderr()
	if f.prices != "" {
		file, err := os.ReadFile(f.prices)
		if err == nil {
			err = json.Unmarshal(file, &f.Prices)
		}
		if err != nil {
			return fmt.Errorf("--prices: %w", err)
		}
	}
	if f.memory > 0 {
		sim.UseMemory(int64(f.memory) << 30)
	}
	summary, err := sim.RunWorkload(cmd.Context(), w, f.Rig)
	if err != nil {
		return err
	}
	return printReport(cmd, asJSON, summary)
}
