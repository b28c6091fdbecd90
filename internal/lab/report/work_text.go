package report

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
)

// span is a line of the timeline, a stretch, or the whole run.
type span struct {
	name string
	*Figures
}

// moments, parts and whole leave out spans in which no time was measured.
func (r *Report) moments() (spans []span) {
	for i, m := range r.Timeline {
		if m.Seconds >= 1 {
			spans = append(spans, span{fmt.Sprintf("%.0f s", m.At), &r.Timeline[i].Figures})
		}
	}
	return spans
}

func (r *Report) parts() (spans []span) {
	for i, p := range r.Stretches {
		spans = append(spans, span{p.Name, &r.Stretches[i].Figures})
	}
	spans = append(spans, span{"all", &r.Figures})
	return slices.DeleteFunc(spans, func(s span) bool { return s.Seconds < 1 })
}

func (f *Figures) rate(n int64) float64 { return float64(n) / f.Seconds }

// JointShare is the share of finished rounds that ended with a joint signature.
func (f *Figures) JointShare() float64 {
	return float64(f.Counts[JointRounds]) / float64(max(f.Counts[Rounds], 1))
}

// writeRates says what all nodes did in each second of some spans.
func writeRates(out io.Writer, spans []span) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "a second\treceipts\tp99 ms\tCPU ms/receipt\tcores\tbusiest\tframes\trounds\tjoint\tretries\ttakeovers\t"+
		"handshakes\tchecks\tcalls\tsyncs\tsync p50\tp99 ms\t")
	for _, s := range spans {
		c := func(name string) float64 { return s.rate(s.Counts[name]) }
		fmt.Fprintf(table, "%s\t%.1f\t%s\t%.1f\t%.2f\t%.2f\t%.0f\t%.1f\t%.0f%%\t%.1f\t%.1f\t%.0f\t%.0f\t%.0f\t%.0f\t%.2f\t%.1f\t\n",
			s.name, s.rate(s.Receipts), wait(s.Receipt.P99), float64(s.Counts[CPU])/1e6/float64(max(s.Receipts, 1)), c(CPU)/1e9, s.Busy.Max,
			c(Frames), c(Rounds), 100*s.JointShare(), c(Retries), c(Takeovers),
			c(Handshakes), c(Checks), c(Calls), c(Syncs), s.SyncLength.P50, s.SyncLength.P99)
	}
	_ = table.Flush() // the caller's Builder takes everything
}

// writeLeaders names the few kinds that had the most of something in each second of some spans.
func writeLeaders(out io.Writer, title string, spans []span, weight func(Kind) float64) {
	const few = 7
	fmt.Fprintf(out, "\n%s:\n", title)
	for _, s := range spans {
		var parts []string
		for _, k := range most(s.Kinds, few, weight) {
			if weight(k) > 0 {
				parts = append(parts, fmt.Sprintf("%s %.0f", strings.TrimPrefix(k.Name, "peer "), weight(k)/s.Seconds))
			}
		}
		fmt.Fprintf(out, "%9s  %s\n", s.name, strings.Join(parts, ", "))
	}
}

func framesIn(k Kind) float64  { return float64(k.Frames) }
func framesOut(k Kind) float64 { return float64(k.FramesOut) }
func cpu(k Kind) float64       { return k.CPU }

// writeKinds has a line for each kind that is among the first by its CPU time or its frames.
func writeKinds(out io.Writer, s span) {
	const first = 12
	shown := slices.Concat(most(s.Kinds, first, cpu), most(s.Kinds, first, framesIn), most(s.Kinds, first, framesOut))
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "\n%s, a second\tCPU ms\tcount\tframes in\tkB in\tframes out\tkB out\t\n", s.name)
	for _, k := range s.Kinds {
		if slices.Contains(shown, k) {
			fmt.Fprintf(table, "%s\t%.1f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t\n", k.Name, k.CPU/s.Seconds, s.rate(k.Count),
				s.rate(k.Frames), s.rate(k.Bytes)/1e3, s.rate(k.FramesOut), s.rate(k.BytesOut)/1e3)
		}
	}
	_ = table.Flush() // the caller's Builder takes everything
}

// writeWork says what the nodes did, span by span.
func (r *Report) writeWork(out io.Writer) {
	fmt.Fprintln(out)
	writeRates(out, r.moments())
	writeLeaders(out, "frames received in a second", r.moments(), framesIn)
	writeLeaders(out, "frames sent in a second, by cause", r.moments(), framesOut)
	writeLeaders(out, "ms of CPU in a second", r.moments(), cpu)
	for _, s := range r.parts() {
		writeKinds(out, s)
	}
}

// writeGist is for whoever sees only the last lines.
func (r *Report) writeGist(out io.Writer) {
	fmt.Fprintln(out)
	writeRates(out, r.parts())
}
