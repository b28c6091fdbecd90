package report_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/journey"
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

// standIn returns the summary of a host of the stand-in. It sees six minutes of 12.5 messages a second, and some links.
func standIn(host, links int) *report.Summary {
	s, random := report.NewSummary("run", host, 1000), rand.New(rand.NewPCG(uint64(host), 2))
	s.Stretches = []report.Stretch{{}, {First: 6}, {First: 15}, {First: 20}, {First: 21}, {First: 28}}
	for i := range 4500 {
		w, ms := s.Window(i%36), 200+300*random.ExpFloat64()
		w.Receipt.Add(ms)
		w.Elsewhere.Add(ms)
		s.Crossing(i%36, random.IntN(12)).Add(ms)
	}
	for i := range s.Windows {
		w := &s.Windows[i]
		w.Counts = report.Counts{report.Sent: 125, report.Delivered: 125}
		for other := range 30 {
			w.Counts[fmt.Sprint("count_", other)] = random.Int64N(1 << (other + 5))
		}
		for kind := range 150 {
			size := func(times int64) int64 { return random.Int64N(times << (kind / 10)) }
			row := meter.Row{Count: size(1), Frames: size(1), Bytes: size(200), FramesOut: size(1), BytesOut: size(90), CPU: size(40)}
			w.Kinds.Add(meter.Kinds{fmt.Sprint("timer package.function", kind): row}, 1)
		}
	}
	for link := range links {
		id := sha256.Sum256(fmt.Append(nil, link))
		s.Links[report.ParentOf(id)] = report.Link{Digest: [2]byte(id[8:]), Window: int(id[10] % 36), Split: id[11] < 5, Merge: id[12] < 5}
	}
	for node := range 55 {
		section := (host*55 + node) % 2048
		id := sha256.Sum256(fmt.Append(nil, "section", section))
		s.Serving = append(s.Serving, chain.Ref{Prefix: address.Address{byte(section >> 3), byte(section << 5)}.Prefix(11), ID: id})
		s.Chains.Made = append(s.Chains.Made, id[:8], id[8:16], id[16:24])
	}
	for phase := range 14 {
		took := time.Duration(random.IntN(30_000)) * time.Millisecond
		s.Finishes = append(s.Finishes, report.Finish{Phase: fmt.Sprint("phase ", phase), Took: took, Work: random.IntN(4000)})
	}
	for range 520 {
		n := random.Int64N
		step := journey.Step{Stream: n(1 << 32), Arrived: n(3e6), Node: n(1 << 16), From: n(1 << 16), Queued: n(50), Held: n(500)}
		s.Journeys.Steps = append(s.Journeys.Steps, step)
	}
	return s
}

// The stand-in makes about 1,500 links, and at most 4,200.
func TestASummaryIsSmall(t *testing.T) {
	for links, fits := range map[int]bool{1500: true, 4200: true, 10_000: false} {
		s := standIn(0, links)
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
		if sum(kinds) != sum(s.Windows[0].Kinds) || links == 1500 && len(kinds) < 10 {
			t.Errorf("%d links: its kinds came back as %v", links, kinds)
		}
		t.Logf("%d links: %d bytes, with %d kinds", links, len(file), len(kinds))
	}
}

func TestACombinedSummaryGivesTheSameReport(t *testing.T) {
	var all []*report.Summary
	for host := range 40 {
		all = append(all, standIn(host, 100))
		all[host].Hosts = 40
	}
	for name, c := range map[string]struct {
		summaries []*report.Summary
		finished  int
	}{"all hosts": {all, 40}, "two lost": {all[2:], 38}} {
		want := report.Merge(c.summaries)
		read, err := report.ReadSummary(bytes.NewReader(report.Combine(c.summaries).File()))
		if err != nil {
			t.Fatal(err)
		}
		got, whole := report.Merge([]*report.Summary{read}), c.finished == len(all)
		if got.String() != want.String() || got.Unfinished != len(all)-c.finished || got.Pass != whole || got.ReceiptsSafe != whole {
			t.Errorf("%s: got\n%v\nwant\n%v", name, got, want)
		}
		if said := strings.Contains(got.String(), "2 hosts did not finish"); said == whole {
			t.Errorf("%s: the report does not say who finished", name)
		}
		if report.Merge([]*report.Summary{read, all[5]}).Pass {
			t.Errorf("%s: a host was counted twice", name)
		}
	}
}
