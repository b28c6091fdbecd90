package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/lanternet/lanternet/internal/lab/meter"
)

// span is a line of the timeline, a stretch, or the whole run.
type span struct {
	name string
	*Figures
}

// moments and parts leave out spans in which no time was measured.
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

// column is a figure of all nodes together. Counts are for each second.
type column struct {
	title, format string
	of            func(span) any
}

func counted(title, format, name string) column {
	return column{title, format, func(s span) any { return s.rate(s.Counts[name]) }}
}

// The first gistColumns fit in a terminal.
const gistColumns = 12

var columns = []column{
	{"a second", "%s", func(s span) any { return s.name }},
	{"receipts", "%.1f", func(s span) any { return s.rate(s.Receipts) }},
	{"p50", "%s", func(s span) any { return wait(s.Receipt.P50) }},
	{"p99 ms", "%s", func(s span) any { return wait(s.Receipt.P99) }},
	{"CPU/receipt", "%.1f", func(s span) any { return float64(s.Counts[CPU]) / 1e6 / float64(max(s.Receipts, 1)) }},
	{"cores", "%.2f", func(s span) any { return s.rate(s.Counts[CPU]) / 1e9 }},
	{"stolen", "%.2f", func(s span) any { return s.rate(s.Counts[Stolen]) / 1e9 }},
	counted("frames", "%.0f", Frames),
	counted("rounds", "%.1f", Rounds),
	{"joint", "%.0f%%", func(s span) any { return 100 * s.JointShare() }},
	counted("retries", "%.1f", Retries),
	counted("takeovers", "%.1f", Takeovers),
	{"busiest", "%.2f", func(s span) any { return s.Busy.Max }},
	counted("handshakes", "%.0f", Handshakes),
	counted("checks", "%.0f", Checks),
	counted("calls", "%.0f", Calls),
	counted("syncs", "%.0f", Syncs),
	{"sync p50", "%.2f", func(s span) any { return s.SyncLength.P50 }},
	{"p99 ms", "%.1f", func(s span) any { return s.SyncLength.P99 }},
}

// writeRates says what all nodes did in some spans.
func writeRates(out io.Writer, spans []span, columns []column) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	for _, c := range columns {
		fmt.Fprint(table, c.title, "\t")
	}
	for _, s := range spans {
		fmt.Fprintln(table)
		for _, c := range columns {
			fmt.Fprintf(table, c.format+"\t", c.of(s))
		}
	}
	fmt.Fprintln(table)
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

// writeQuestions has a column for each span, and a line for each event, and for each sort of question or answer that
// was received. It leaves out the rare ones.
func writeQuestions(out io.Writer, spans []span) {
	const rare = 0.01 // of the most frequent of its class
	rates, peaks, top := map[string][]float64{}, map[string]float64{}, map[string]float64{}
	class := func(name string) string { return strings.Fields(name)[0] }
	for i, s := range spans {
		for _, k := range s.Kinds {
			asking := strings.Contains(k.Name, "/census") || strings.Contains(k.Name, "/key")
			if !asking && !strings.HasPrefix(k.Name, meter.Event) {
				continue
			}
			if rates[k.Name] == nil {
				rates[k.Name] = make([]float64, len(spans))
			}
			rates[k.Name][i] = s.rate(k.Count)
			peaks[k.Name] = max(peaks[k.Name], s.rate(k.Count))
			top[class(k.Name)] = max(top[class(k.Name)], peaks[k.Name])
		}
	}
	table := tabwriter.NewWriter(out, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "\nquestions and turns, a second\t")
	for _, s := range spans {
		fmt.Fprint(table, s.name, "\t")
	}
	for _, name := range slices.Sorted(maps.Keys(rates)) {
		if peaks[name] < rare*top[class(name)] {
			continue
		}
		fmt.Fprint(table, "\n", strings.TrimPrefix(name, meter.Event), "\t")
		for _, rate := range rates[name] {
			fmt.Fprintf(table, "%.0f\t", rate)
		}
	}
	fmt.Fprintln(table)
	_ = table.Flush() // the caller's Builder takes everything
}

// writeWork says what the nodes did, span by span.
func (r *Report) writeWork(out io.Writer) {
	fmt.Fprintln(out)
	writeRates(out, r.moments(), columns)
	writeLeaders(out, "frames received in a second", r.moments(), framesIn)
	writeLeaders(out, "frames sent in a second, by cause", r.moments(), framesOut)
	writeLeaders(out, "ms of CPU in a second", r.moments(), cpu)
	writeQuestions(out, r.moments())
	for _, s := range r.parts() {
		writeKinds(out, s)
	}
}

// writeGist is for whoever sees only the last lines.
func (r *Report) writeGist(out io.Writer) {
	fmt.Fprintln(out)
	writeRates(out, r.parts(), columns[:gistColumns])
	var worst []span
	var backlog int64
	for i, m := range r.Timeline {
		if m.InFlight > backlog && m.Seconds >= 1 {
			worst, backlog = []span{{fmt.Sprintf("%.0f s", m.At), &r.Timeline[i].Figures}}, m.InFlight
		}
	}
	if worst != nil {
		writeLeaders(out, fmt.Sprintf("with the most in flight (%d), frames received in a second", backlog), worst, framesIn)
		writeLeaders(out, "and ms of CPU", worst, cpu)
	}
}
