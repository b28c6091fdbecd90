package report

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/lanternet/lanternet/internal/lab/journey"
)

// writeTime says where the time went. Only real processes are timed.
func (r *Report) writeTime(out io.Writer) {
	if len(r.Tails) == 0 {
		return
	}
	fmt.Fprintln(out, "\nwhere the time goes")
	for _, write := range []func(io.Writer){r.writePhases, r.writeActivities, r.writeTails, r.writeMachines} {
		fmt.Fprintln(out)
		table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
		write(table)
		_ = table.Flush() // the caller's Builder takes everything
	}
}

func (r *Report) writePhases(table io.Writer) {
	fmt.Fprintln(table, "followed messages\tphase\ton the path of\tp50 ms\tleast\tp99 ms\tleast\t")
	for _, w := range r.Waits {
		for i, p := range w.Phases {
			// The other stretches have only their whole wait here, and their phases in the JSON.
			if w.Name == "quiet" || w.Name == "all" || i == len(w.Phases)-1 {
				fmt.Fprintf(table, "%s\t%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t\n",
					w.Name, p.Name, p.Took.Count, p.Took.P50, p.Least.P50, p.Took.P99, p.Least.P99)
			}
		}
	}
}

func (r *Report) writeActivities(table io.Writer) {
	fmt.Fprint(table, "share of the wait\tmessages\tmean ms\t")
	for a := range journey.Activities {
		fmt.Fprint(table, a, "\t")
	}
	row := func(stretch, which string, mean map[string]float64) {
		var sum float64
		for a := range journey.Activities {
			sum += mean[a.String()]
		}
		fmt.Fprintf(table, "\n%s\t%s\t%.1f\t", stretch, which, sum)
		for a := range journey.Activities {
			fmt.Fprintf(table, "%.1f%%\t", 100*mean[a.String()]/sum)
		}
	}
	for _, w := range r.Waits {
		row(w.Name, "fastest 90%", w.Usual)
		row(w.Name, "slowest 1%", w.Slowest)
		fmt.Fprint(table, "  by cause: ", w.Why)
	}
	fmt.Fprintln(table)
}

func (r *Report) writeTails(table io.Writer) {
	fmt.Fprintln(table, "machines had finished\tmachines\thalf, s\t90%\tlast\tmedian work\tmedian busy\t  the last tenth")
	for _, t := range r.Tails {
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%.2f\t%.2f\t%d\t%d%%\t  %v\n", t.Phase, t.Machines, t.Half, t.Most, t.Last, t.Work, t.Busy, t.Why)
	}
}

// writeMachines divides the time of the cores, and says for how long the average node waited.
func (r *Report) writeMachines(table io.Writer) {
	fmt.Fprintln(table, "share of the cores\tcomputing\tsending\tnodes' rest\trunner\tothers\tidle\t"+
		"of a node's time: on a CPU\twaiting for one\tin a sync\t")
	for _, s := range r.parts() {
		c := s.Counts
		if c[CoreTime] == 0 || c[NodeTime] == 0 {
			continue
		}
		var turns int64
		for _, k := range s.Kinds {
			if k.Name != Outside && k.Name != Packets {
				turns += int64(k.CPU * 1e6)
			}
		}
		others := c[CoreTime] - c[Idle] - c[CPU] - c[RunnerCPU]
		fmt.Fprint(table, s.name, "\t")
		for _, part := range []int64{turns, c[SendCPU], c[CPU] - turns - c[SendCPU], c[RunnerCPU], others, c[Idle]} {
			fmt.Fprintf(table, "%.1f%%\t", 100*float64(part)/float64(c[CoreTime]))
		}
		for _, part := range []int64{c[CPU], c[CPUWait], c[SyncWait]} {
			fmt.Fprintf(table, "%.2f%%\t", 100*float64(part)/float64(c[NodeTime]))
		}
		fmt.Fprintln(table)
	}
}
