package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/internal/lab/forecast"
	"github.com/lanternet/lanternet/internal/lab/report"
	"github.com/lanternet/lanternet/internal/lab/workload"
)

// mostForecastNodes bounds a forecast, which draws an address for each node.
const mostForecastNodes = 2_000_000

const forecastHelp = `Fit a model to real runs of a workload, and predict its quiet stretch, its
loss and its healing on another number of machines: as young as the first run
was, and once settled.

Each run is given as MACHINES=REPORT, with what merge --json printed, or a .gz
file that merge --summary wrote.`

func forecastCommand() *cobra.Command {
	var machines int
	var against string
	cmd := &cobra.Command{
		Use: "forecast FILE MACHINES=REPORT...", Short: "Predict a workload's figures at another size, from real runs",
		Long: forecastHelp, Args: cobra.MinimumNArgs(2),
		Example: "  lanternet-lab forecast workloads/stand-in.json 100=docs/scale/100.json --machines 4000",
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := readWorkload(args[0])
			if err != nil {
				return err
			}
			wanted, err := scaleTo(w, machines)
			if err != nil {
				return err
			}
			runs, err := readRuns(w, args[1:])
			if err != nil {
				return err
			}
			var measured *forecast.Run
			if against != "" {
				if measured, err = readRun(wanted, against); err != nil {
					return err
				}
			}
			return printForecast(cmd.OutOrStdout(), forecast.Fit(runs...), wanted, runs[0].Age, measured)
		},
	}
	cmd.Flags().IntVar(&machines, "machines", 0, "the `number` of machines to predict")
	cmd.Flags().StringVar(&against, "against", "", "compare with this `report` of a real run on so many machines")
	cobra.CheckErr(cmd.MarkFlagRequired("machines"))
	return cmd
}

// scaleTo returns a workload for some machines, with as many nodes on each.
func scaleTo(w *workload.Workload, machines int) (*workload.Workload, error) {
	if w.Machines == 0 {
		return nil, errors.New("the workload does not name its machines")
	}
	if most := mostForecastNodes * w.Machines / w.Nodes; machines < 1 || machines > most {
		return nil, fmt.Errorf("%d machines: want from 1 to %d", machines, most)
	}
	return w.Scale(machines, w.Nodes*machines/w.Machines), nil
}

func readRuns(w *workload.Workload, args []string) ([]*forecast.Run, error) {
	var runs []*forecast.Run
	for _, arg := range args {
		number, path, found := strings.Cut(arg, "=")
		machines, err := strconv.Atoi(number)
		if !found || err != nil {
			return nil, fmt.Errorf("%s: want MACHINES=REPORT, such as 100=report.json", arg)
		}
		scaled, err := scaleTo(w, machines)
		if err != nil {
			return nil, err
		}
		run, err := readRun(scaled, path)
		if err != nil {
			return nil, err
		}
		runs = append(runs, run)
	}
	return runs, nil
}

func readRun(w *workload.Workload, path string) (*forecast.Run, error) {
	r, err := readReport(path)
	if err != nil {
		return nil, err
	}
	run, err := forecast.Observe(w, r)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return run, nil
}

// readReport reads what merge has written, with --json or with --summary.
func readReport(path string) (*report.Report, error) {
	if strings.HasSuffix(path, ".gz") {
		summary, err := readSummary(path)
		if err != nil {
			return nil, err
		}
		return report.Merge([]*report.Summary{summary}), nil
	}
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := new(report.Report)
	if err := json.Unmarshal(file, r); err != nil {
		return nil, fmt.Errorf("%s is not a report that merge --json wrote: %w", path, err)
	}
	return r, nil
}

func printForecast(out io.Writer, m *forecast.Model, w *workload.Workload, age time.Duration, run *forecast.Run) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "%d nodes in %d sections send %.0f messages a second. A key changes %.1f times an hour.\n",
		w.Nodes, forecast.Sections(w), w.Rate, m.KeyChanges())
	fmt.Fprintf(table, "The loss makes %.0f new keys.\n\n", forecast.LostKeys(w))
	fmt.Fprintf(table, "\tsettled\tat %.0f s\t", age.Seconds())
	if run != nil {
		fmt.Fprint(table, "measured\terror\t")
	}
	settled := m.Predict(w, forecast.Settled)
	for i, young := range m.Predict(w, age) {
		if young == 0 && forecast.Figure(i) >= forecast.Cores {
			continue // the runs had no such faults
		}
		fmt.Fprintf(table, "\n%v\t%.2f\t%.2f\t", forecast.Figure(i), settled[i], young)
		if run != nil {
			fmt.Fprintf(table, "%.2f\t%+.0f%%\t", run.Figures[i], 100*(young/run.Figures[i]-1))
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}
