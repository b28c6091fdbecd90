package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/internal/lab/cost"
)

const fitHelp = `Run workloads on real node processes, and print the prices that best explain
the CPU time of the nodes and of the applications. The simulator charges those
in internal/lab/cost/prices.json, or those that its --prices names.

Use a quiet machine. Work is dearer on a core that has just been woken, so give
the nodes about as few cores as the hosts that are to be simulated would have.`

func fitCommand() *cobra.Command {
	var flags runFlags
	cmd := &cobra.Command{
		Use: "fit FILE...", Short: "Fit the simulator's prices to real runs", Long: fitHelp, Args: cobra.MinimumNArgs(1),
		Example: "  lanternet-lab fit workloads/fit*.json --node-cpus 0-6 > prices.json",
		RunE: func(cmd *cobra.Command, paths []string) error {
			var nodes, clients []cost.Sample
			flags.Samples = func(ofNodes []cost.Sample, ofClients cost.Sample) {
				nodes, clients = append(nodes, ofNodes...), append(clients, ofClients)
			}
			for _, path := range paths {
				if _, err := flags.run(cmd, path); err != nil {
					return err
				}
			}
			fit := func(whose string, samples []cost.Sample) cost.Prices {
				prices, explained := cost.Fit(samples, cost.Floor())
				cmd.PrintErrf("%s: the prices explain %.0f%% of the variance of %d samples\n", whose, 100*explained, len(samples))
				return prices
			}
			out := json.NewEncoder(cmd.OutOrStdout())
			out.SetIndent("", "  ")
			return out.Encode(cost.Table{Node: fit("nodes", nodes), Client: fit("applications", clients), SyncWait: cost.SyncWait(nodes)})
		},
	}
	flags.register(cmd)
	return cmd
}
