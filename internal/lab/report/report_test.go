package report_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/meter"
	"github.com/lanternet/lanternet/internal/lab/report"
)

func hosts(n int) []*report.Summary {
	var summaries []*report.Summary
	for i := range n {
		s := report.NewSummary("run", i, n)
		s.Serving = []chain.Ref{{}}
		summaries = append(summaries, s)
	}
	return summaries
}

func TestSummariesMergeExactly(t *testing.T) {
	parts, whole := hosts(3), hosts(1)
	for i := 1; i <= 1000; i++ {
		for _, s := range []*report.Summary{parts[i%3], whole[0]} {
			s.Window(i % 7).Receipt.Add(float64(i))
			s.Window(i%7).Counts.Add(report.Counts{report.Delivered: 1, report.CPU: 2e6}, 1)
			s.Links[report.Parent(i%5)] = report.Link{Split: true}
		}
	}
	for i, s := range parts {
		parts[i], _ = report.ReadSummary(bytes.NewReader(s.File()))
	}
	got := report.Merge(parts)
	if !reflect.DeepEqual(got, report.Merge(whole)) {
		t.Error("three hosts give another report than one")
	}
	if r := got.Receipt; !got.Pass || got.CPU != 2 || got.Splits != 5 || r.P50 < 500 || r.P50 > 505 || r.P99 < 990 || r.P99 > 1000 || r.Max != 1000 {
		t.Errorf("wrong figures: %v", got)
	}
}

func TestAMissingReceiptIsInfinite(t *testing.T) {
	s := hosts(1)
	for i := range 100 {
		s[0].Window(0).Receipt.Add([]float64{1, report.Infinite}[i/98])
	}
	got := report.Merge(s)
	if _, err := json.Marshal(got); err != nil || got.Receipt.P50 != 1 || got.Receipt.P99 != report.Infinite {
		t.Errorf("got %+v, %v", got.Receipt, err)
	}
}

func TestWhatOnlyTheMergeCanSee(t *testing.T) {
	for name, c := range map[string]struct {
		want  check.Kind
		plant func(a, b *report.Summary)
	}{
		"a missing host":      {check.Broken, func(a, _ *report.Summary) { a.Hosts++ }},
		"a host that stopped": {check.Broken, func(_, b *report.Summary) { b.Unfinished = "reading" }},
		"another run":         {check.Broken, func(_, b *report.Summary) { b.Run = "other" }},
		"rival links": {check.Rivals, func(a, b *report.Summary) {
			a.Links[1], b.Links[1] = report.Link{Digest: [2]byte{1}}, report.Link{Digest: [2]byte{2}}
		}},
		"an idle attack":  {check.Broken, func(a, _ *report.Summary) { a.Attacks["forge"] = report.Counts{} }},
		"a silent fork":   {check.Unreported, func(a, _ *report.Summary) { a.ForksOffered["k"] = 1 }},
		"a real fork":     {check.Rivals, func(a, _ *report.Summary) { a.ForksReported["k"] = 1 }},
		"a reported fork": {"", func(a, b *report.Summary) { a.ForksOffered["k"], b.ForksReported["k"] = 1, 1 }},
	} {
		s := hosts(2)
		c.plant(s[0], s[1])
		if got := report.Merge(s); got.Pass != (c.want == "") || (!got.Pass && got.ViolationCounts[c.want] == 0) {
			t.Errorf("%s: got %v", name, got.Violations)
		}
	}
}

func TestGapsAreJudgedAcrossHosts(t *testing.T) {
	s := hosts(2)
	s[0].Gaps = check.Gaps{Unaccepted: []int{900, 3, 8}, Unreceipted: []int{5, 6}}
	s[1].Gaps = check.Gaps{Missing: []int{3, 5, 7, 900}, Unread: []int{4, 6}}
	merge := func() *report.Report {
		var read []*report.Summary
		for _, summary := range s {
			copied, _ := report.ReadSummary(bytes.NewReader(summary.File()))
			read = append(read, copied)
		}
		return report.Merge(read)
	}
	want := map[check.Kind]int{check.Unaccepted: 2, check.Stuck: 1, check.Undelivered: 2, check.Unverified: 1, check.Lost: 1}
	if r := merge(); !maps.Equal(r.ViolationCounts, want) || r.ReceiptsSafe {
		t.Errorf("got %v", r.Violations)
	}
	s[1].Gaps = check.Gaps{Missing: []int{3, 5}}
	if r := merge(); r.Pass || !r.ReceiptsSafe {
		t.Errorf("with only mail without a receipt missing: %v", r)
	}
	s[0].Gaps, s[0].Unfinished = check.Gaps{}, "sending"
	if r := merge(); r.ViolationCounts[check.Lost] > 0 || r.ViolationCounts[check.Unverified] != 2 || r.ReceiptsSafe {
		t.Errorf("without the sender's word: %v", r.Violations)
	}
}

func TestStretchesAreReportedApart(t *testing.T) {
	all := hosts(2)
	for _, s := range all {
		s.Stretches = append(s.Stretches, report.Stretch{Name: "cold"}, report.Stretch{Name: "quiet", First: 2})
		for window, ms := range []float64{900, 900, 100} {
			s.Window(window).Receipt.Add(ms)
			s.Crossing(window, 3).Add(ms)
		}
	}
	r := report.Merge(all)
	cold, quiet := r.Stretches[0], r.Stretches[1]
	if cold.Receipt.Count != 4 || quiet.At != 20 || quiet.Receipt.Max != 100 || quiet.ByCrossed[3].Max != 100 || r.ByCrossed[3].Count != 6 {
		t.Errorf("got %+v", r.Stretches)
	}
}

// A host of the stand-in sees six minutes of 12.5 messages a second, and up to 4,200 links.
func TestASummaryIsSmall(t *testing.T) {
	for links, fits := range map[int]bool{4200: true, 10_000: false} {
		s, random := report.NewSummary("run", 0, 1000), rand.New(rand.NewPCG(1, 2))
		s.Stretches = []report.Stretch{{}, {First: 6}, {First: 15}, {First: 20}, {First: 28}}
		for i := range 4500 {
			w, ms := s.Window(i%36), 200+300*random.ExpFloat64()
			w.Receipt.Add(ms)
			w.Elsewhere.Add(ms)
			w.Counts = report.Counts{report.CPU: random.Int64N(1e10), report.PeerBytes: random.Int64N(1e8), report.RunnerCPU: random.Int64N(1e9)}
			for other := range 20 {
				w.Counts[fmt.Sprint("count_", other)] = random.Int64N(1e4)
			}
			s.Crossing(i%36, random.IntN(12)).Add(ms)
		}
		for i := range 36 * 150 {
			size := random.Int64N(1 << (i % 150 / 10))
			row := meter.Row{Count: size, Frames: size / 2, Bytes: 200 * size, FramesOut: size / 3, BytesOut: 90 * size, CPU: 40 * size}
			s.Window(i/150).Kinds.Add(meter.Kinds{fmt.Sprint("timer package.function", i%150): row}, 1)
		}
		for range links {
			digest := [2]byte{byte(random.Uint32()), byte(random.Uint32())}
			s.Links[report.Parent(random.Uint64()>>24)] = report.Link{Digest: digest, Window: random.IntN(36), Split: random.IntN(50) == 0, Merge: random.IntN(50) == 0}
		}
		for range 55 {
			s.Serving = append(s.Serving, chain.Ref{Generation: 400, ID: sha256.Sum256(fmt.Append(nil, random.Uint64()))})
		}
		file := s.File()
		read, err := report.ReadSummary(bytes.NewReader(file))
		if err != nil || len(file) > report.MaxBytes || (read.Violations.Counts[check.Broken] == 0) != fits {
			t.Errorf("%d links: %d bytes, %v, %v", links, len(file), read.Violations, err)
		}
		if fits && (!maps.Equal(read.Links, s.Links) || !maps.Equal(read.Windows[0].Receipt.Bins, s.Windows[0].Receipt.Bins)) {
			t.Error("it did not come back as it was")
		}
		sum := func(kinds meter.Kinds) (all meter.Row) {
			for _, row := range kinds {
				all = all.Plus(row, 1)
			}
			return all
		}
		kinds := read.Windows[0].Kinds
		if sum(kinds) != sum(s.Windows[0].Kinds) || fits && len(kinds) < 10 {
			t.Errorf("%d links: its kinds came back as %v", links, kinds)
		}
		t.Logf("%d links: %d bytes, with %d kinds", links, len(file), len(kinds))
	}
}
