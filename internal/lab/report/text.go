package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/lanternet/lanternet/internal/lab/check"
)

// String returns the report for a person to read.
func (r *Report) String() string {
	var b strings.Builder
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "at\tsent\tdelivered\treceipts\tp50 ms\tp99 ms\tmax ms\tCPU ms\tbytes\tproof bytes\tMiB\tPSS\tcores\tlinks\tsplits\tmerges\t")
	row := func(name string, f *Figures) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%s\t%s\t%.2f\t%.0f\t%.0f\t%.0f\t%.0f\t%.2f\t%d\t%d\t%d\t\n", name, f.Sent, f.Delivered, f.Receipts,
			wait(f.Receipt.P50), wait(f.Receipt.P99), wait(f.Receipt.Max), f.CPU, f.Bytes, f.ProofBytes, f.PeakMiB, f.PSSMiB, f.Busy.P50, f.Links, f.Splits, f.Merges)
	}
	for _, moment := range r.Timeline {
		row(fmt.Sprintf("%.0f s", moment.At), &moment.Figures)
	}
	for _, part := range r.Stretches {
		row(part.Name, &part.Figures)
	}
	row("all", &r.Figures)
	_ = table.Flush() // a Builder takes everything

	r.writeWork(&b)
	fmt.Fprintf(&b, "\nto reading: %v\n", r.Read)
	fmt.Fprintf(&b, "to a receipt, away from the busiest recipient's section: %v\n", r.Elsewhere)
	crossings := func(when string, all map[int]Spread) {
		for _, n := range slices.Sorted(maps.Keys(all)) {
			fmt.Fprintf(&b, "%s, with %d sections on the path: %v\n", when, n, all[n])
		}
	}
	crossings("to a receipt", r.ByCrossed)
	if i := slices.IndexFunc(r.Stretches, func(p Part) bool { return p.Name == "quiet" }); i >= 0 {
		crossings("in the quiet stretch", r.Stretches[i].ByCrossed)
	}
	fmt.Fprintf(&b, "before time 0: %v\n", r.Startup)
	fmt.Fprintf(&b, "a message took %.1f frames, %.1f packets of clients and %.1f fsyncs\n", r.Frames, r.ClientPackets, r.Syncs)
	fmt.Fprintf(&b, "a send was at most %.1f ms late, and a fault %.1f ms; the runner took %.0f MiB\n", r.Lag, r.FaultLag, r.RunnerMiB)
	fmt.Fprintf(&b, "counts: %v\n", r.Counts)
	fmt.Fprintf(&b, "at the end: %d sections, %d forks reported, at most %.0f connections a node; nodes: %v\n", r.Sections, r.ForksReported, r.Connections.Max, r.Stages)
	for _, name := range slices.Sorted(maps.Keys(r.Attacks)) {
		fmt.Fprintf(&b, "attack %s: %v\n", name, r.Attacks[name])
	}
	for _, line := range slices.Concat(r.Notes, r.Violations) {
		fmt.Fprintln(&b, line)
	}
	r.writeTime(&b)
	r.writeGist(&b)
	r.writeMail(&b)
	if r.Pass {
		return b.String() + "PASS\n"
	}
	if r.NotMade != "" {
		return b.String() + "NOT MADE: " + r.NotMade + "\n"
	}
	return b.String() + "FAIL\n"
}

// writeMail says what became of the mail.
func (r *Report) writeMail(b io.Writer) {
	n := r.ViolationCounts
	fmt.Fprintf(b, "\nmail: %d sent, %d with a receipt, of which %d late\n", r.Sent, r.Delivered, n[check.Late])
	if r.Unfinished > 0 {
		fmt.Fprintf(b, "  %d hosts did not finish: what they sent or were to read is unchecked\n", r.Unfinished)
	}
	fmt.Fprintf(b, "  with a receipt: %d missing, %d not verified\n", n[check.Lost], n[check.Unverified])
	fmt.Fprintf(b, "  without: %d accepted and missing, %d never accepted, %d that arrived or may have\n",
		n[check.Stuck], n[check.Unaccepted], n[check.Undelivered])
	fmt.Fprintf(b, "  mailboxes: %d could not be read, %d were whole only after the faults were lifted\n",
		n[check.Unreadable], n[check.ReadLate])
	if r.ReceiptsSafe {
		fmt.Fprintln(b, "  every message with a receipt was read, once and in order")
	} else {
		fmt.Fprintln(b, "  this run does NOT show that mail with a receipt was safe")
	}
}

func wait(ms float64) string {
	if ms >= Infinite {
		return "never"
	}
	return fmt.Sprintf("%.1f", ms)
}

func (s Spread) String() string {
	return fmt.Sprintf("p50 %s, p99 %s, max %s ms, of %d", wait(s.P50), wait(s.P99), wait(s.Max), s.Count)
}

func (c Counts) String() string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(c)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, c[name]))
	}
	return strings.Join(parts, ", ")
}
