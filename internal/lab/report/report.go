package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/cost"
)

// Figures describe a whole run, or one period of it. Figures per message are
// over all nodes, and for each message that was delivered.
type Figures struct {
	Sent          int64   `json:"sent"`
	Delivered     int64   `json:"delivered"`
	Receipts      int64   `json:"receipts"` // that arrived in the period, whenever their messages were scheduled
	Receipt       Spread  `json:"receipt_ms"`
	Elsewhere     Spread  `json:"receipt_ms_elsewhere"`
	Read          Spread  `json:"read_ms"`
	CPU           float64 `json:"cpu_ms_per_message"`
	Bytes         float64 `json:"bytes_per_message"`
	ProofBytes    float64 `json:"proof_bytes_per_message"`
	Frames        float64 `json:"frames_per_message"`
	ClientPackets float64 `json:"client_packets_per_message"`
	Syncs         float64 `json:"fsyncs_per_message"`
	PeakMiB       float64 `json:"peak_node_mib"`
	PSSMiB        float64 `json:"peak_node_pss_mib"`
	RunnerMiB     float64 `json:"peak_runner_mib"`
	Crossed       int     `json:"max_sections_crossed"`
	Splits        int     `json:"splits"`
	Merges        int     `json:"merges"`
	Links         int     `json:"links"` // made, of all kinds
	ForksReported int     `json:"forks_reported"`
	Lag           float64 `json:"generator_lag_ms"` // the most by which a send was late
	FaultLag      float64 `json:"fault_lag_ms"`     // likewise, until churn or a fault had been carried out
	Busy          Spread  `json:"host_cores_busy"`  // over hosts and periods
	SyncLength    Spread  `json:"sync_ms"`
	Seconds       float64 `json:"seconds"` // for which the nodes were measured
	Counts        Counts  `json:"counts"`
	Kinds         []Kind  `json:"kinds,omitempty"`
}

// Moment is one period of the timeline.
type Moment struct {
	At       float64 `json:"at_s"`
	InFlight int64   `json:"in_flight"` // at its end
	Figures
}

// Part is one stretch of a run.
type Part struct {
	Name string  `json:"name"`
	At   float64 `json:"at_s"`
	Figures
	ByCrossed map[int]Spread `json:"receipt_ms_by_sections_crossed"`
}

// Report is the verdict on a run, and its figures.
type Report struct {
	Pass bool `json:"pass"`
	// NotMade says what the lab ran short of, if that is why the run has not passed.
	NotMade         string             `json:"not_made,omitempty"`
	Violations      []string           `json:"violations"`
	ViolationCounts map[check.Kind]int `json:"violation_counts,omitempty"`
	// ReceiptsSafe says that every message with a receipt was read, once and in order, even if the run failed.
	ReceiptsSafe bool     `json:"receipts_safe"`
	Notes        []string `json:"notes,omitempty"`
	// Unfinished counts the hosts that are missing or stopped early. Their mail and their links are unchecked.
	Unfinished int `json:"hosts_unfinished,omitempty"`
	Figures
	ByCrossed   map[int]Spread     `json:"receipt_ms_by_sections_crossed"`
	Sections    int                `json:"sections_at_end"`
	Stages      Counts             `json:"nodes_at_end"`
	Connections Spread             `json:"connections_per_node"`
	Attacks     map[string]Counts  `json:"attacks,omitempty"`
	Startup     Counts             `json:"before_time_0,omitempty"`
	NodeWork    map[string]float64 `json:"node_work_per_message"`
	ClientWork  map[string]float64 `json:"client_work_per_message"`
	Stretches   []Part             `json:"stretches,omitempty"`
	Waits       []Waits            `json:"waits,omitempty"`
	Tails       []Tail             `json:"tails,omitempty"`
	Timeline    []Moment           `json:"timeline"`
}

// Combine adds up some summaries, of which there must be at least one. Merge makes the same report from the result.
func Combine(summaries []*Summary) *Summary {
	all, seen := NewSummary(summaries[0].Run, 0, summaries[0].Hosts), map[int]bool{}
	all.Combined = new(Combined)
	for _, s := range summaries {
		of := s.Combined
		if of == nil {
			of = &Combined{Hosts: []int{s.Host}, Finished: one(s.Unfinished == "")}
		}
		if s.Run != all.Run || slices.ContainsFunc(of.Hosts, func(host int) bool { return seen[host] }) {
			all.Violations.Add(check.Broken, "a summary of host %d is a repeat, or of another run", s.Host)
			continue
		}
		if s.Unfinished != "" {
			all.Violations.Add(check.Broken, "host %d got no further than %s", s.Host, s.Unfinished)
		}
		for _, host := range of.Hosts {
			seen[host] = true
		}
		all.Combined.Finished += of.Finished
		all.merge(s)
	}
	all.Combined.Hosts = slices.Sorted(maps.Keys(seen))
	all.Chains.Compact()
	all.Journeys = all.Journeys.Critical()
	listed := map[chain.Ref]bool{}
	all.Serving = slices.DeleteFunc(all.Serving, func(key chain.Ref) (repeated bool) {
		repeated, listed[key] = listed[key], true
		return repeated
	})
	return all
}

// Merge makes the report from the summaries of all hosts, of which there must be at least one.
func Merge(summaries []*Summary) *Report {
	all := Combine(summaries)
	finished := all.Combined.Finished
	for host := range all.Hosts {
		if _, seen := slices.BinarySearch(all.Combined.Hosts, host); !seen {
			all.Violations.Add(check.Broken, "the summary of host %d is missing", host)
		}
	}
	all.Violations.Merge(all.Gaps.Judge(finished == all.Hosts))
	all.checkChains()
	all.checkForks()
	all.checkAttacks()
	r := all.report()
	r.Unfinished = all.Hosts - finished
	r.ReceiptsSafe = finished == all.Hosts && !r.breaks(check.Lost, check.Unverified, check.Duplicate, check.Reordered, check.Forged)
	r.excuse(all)
	return r
}

// breaks reports whether the run has a violation of any of some kinds.
func (r *Report) breaks(kinds ...check.Kind) bool {
	return slices.ContainsFunc(kinds, func(kind check.Kind) bool { return r.ViolationCounts[kind] > 0 })
}

func (s *Summary) merge(other *Summary) {
	s.Violations.Merge(other.Violations)
	s.Gaps.Merge(other.Gaps)
	s.Chains.Merge(other.Chains)
	s.NotMade = cmp.Or(s.NotMade, other.NotMade)
	if other.FirstOverdue != nil {
		s.Overdue(*other.FirstOverdue)
	}
	for _, note := range other.Notes {
		s.Note(note)
	}
	s.Startup.Add(other.Startup, 1)
	s.NodeWork.Add(&other.NodeWork, 1)
	s.ClientWork.Add(&other.ClientWork, 1)
	for i, w := range other.Windows {
		s.Window(i).merge(w)
	}
	for i, stretch := range other.Stretches {
		sum := grow(&s.Stretches, i)
		sum.Name, sum.First = stretch.Name, stretch.First
		mergeAll(&sum.ByCrossed, stretch.ByCrossed)
	}
	for parent, link := range other.Links {
		if earlier, ok := s.Links[parent]; ok && earlier.Digest != link.Digest {
			s.Violations.Add(check.Rivals, "honest nodes on different hosts accepted two successors of key %010x", parent)
		}
		s.Links[parent] = link
	}
	earliest(s.ForksOffered, other.ForksOffered)
	earliest(s.ForksReported, other.ForksReported)
	for name, counts := range other.Attacks {
		sum := s.Attacks[name]
		sum.Add(counts, 1)
		s.Attacks[name] = sum
	}
	s.Journeys.Add(other.Journeys)
	s.Finishes = append(s.Finishes, other.Finishes...)
	s.Serving = append(s.Serving, other.Serving...)
	s.Stages.Add(other.Stages, 1)
	s.Connections.merge(other.Connections)
}

func mergeAll(into *[]Histogram, from []Histogram) {
	for i, h := range from {
		grow(into, i).merge(h)
	}
}

func earliest(into, from map[string]int) {
	for key, window := range from {
		if first, ok := into[key]; !ok || window < first {
			into[key] = window
		}
	}
}

func (s *Summary) checkChains() {
	s.Violations.Merge(s.Chains.Judge())
	if count := s.Chains.Receipts(); count > 0 {
		s.Note(fmt.Sprintf("the chains behind %d receipts were looked for on other hosts than their senders'", count))
	}
}

func (s *Summary) checkForks() {
	for key := range s.ForksOffered {
		if _, ok := s.ForksReported[key]; !ok {
			s.Violations.Add(check.Unreported, "no honest node reported the fork of key %s", key)
		}
	}
	for key := range s.ForksReported {
		if _, ok := s.ForksOffered[key]; !ok {
			s.Violations.Add(check.Rivals, "key %s certified two successors, though no attacker had its secrets", key)
		}
	}
}

// checkAttacks fails the run if an attack got through, and also if one never fired.
func (s *Summary) checkAttacks() {
	for kind, sum := range s.Attacks {
		if len(sum) == 0 {
			s.Violations.Add(check.Broken, "the attack %s never fired", kind)
		} else if sum[attack.Breached] > 0 {
			s.Violations.Add(check.Forged, "the attack %s got honest members to sign for it", kind)
		}
	}
}

func (s *Summary) report() *Report {
	sections, violations := check.Owners(s.Serving)
	violations.Merge(s.Violations)
	r := &Report{
		Pass: len(violations.Counts) == 0, Violations: describe(violations), ViolationCounts: violations.Counts, Notes: s.Notes,
		Startup: s.Startup, Sections: len(sections), Stages: s.Stages, Connections: s.Connections.Spread(), Attacks: s.Attacks,
		Waits: s.waits(), Tails: s.tails(),
	}
	for i, w := range s.Windows {
		r.Timeline = append(r.Timeline, Moment{(time.Duration(i) * Period).Seconds(), w.InFlight, s.figures(i, i+1)})
	}
	r.Figures = s.figures(0, len(s.Windows))
	r.NodeWork, r.ClientWork = perMessage(&s.NodeWork, r.Delivered), perMessage(&s.ClientWork, r.Delivered)
	var byCrossed []Histogram
	for i, stretch := range s.Stretches {
		mergeAll(&byCrossed, stretch.ByCrossed)
		end := len(s.Windows)
		if i+1 < len(s.Stretches) {
			end = min(end, s.Stretches[i+1].First)
		}
		if at := time.Duration(stretch.First) * Period; stretch.Name != "" && stretch.First < end {
			r.Stretches = append(r.Stretches, Part{stretch.Name, at.Seconds(), s.figures(stretch.First, end), spreads(stretch.ByCrossed)})
		}
	}
	r.ByCrossed = spreads(byCrossed)
	return r
}

func spreads(histograms []Histogram) map[int]Spread {
	all := map[int]Spread{}
	for n, h := range histograms {
		if len(h.Bins) > 0 {
			all[n] = h.Spread()
		}
	}
	return all
}

func describe(v check.Violations) []string {
	lines := []string{}
	for _, kind := range slices.Sorted(maps.Keys(v.Counts)) {
		for _, example := range v.Examples[kind] {
			lines = append(lines, fmt.Sprintf("%s: %s", kind, example))
		}
		if more := v.Counts[kind] - len(v.Examples[kind]); more > 0 {
			lines = append(lines, fmt.Sprintf("%s: and %d more", kind, more))
		}
	}
	return lines
}

// figures sums up the windows from first until end.
func (s *Summary) figures(first, end int) Figures {
	var w Window
	var length time.Duration
	for _, other := range s.Windows[first:end] {
		w.merge(other)
		length += other.Length
	}
	in := func(window int) bool {
		// What happened after the last window, while the mail was being read, counts in it.
		window = min(window, len(s.Windows)-1)
		return first <= window && window < end
	}
	c := w.Counts
	each := func(n float64) float64 {
		if c[Delivered] == 0 {
			return 0
		}
		return round(n / float64(c[Delivered]))
	}
	f := Figures{
		Sent: c[Sent], Delivered: c[Delivered], Receipts: w.Receipts,
		Receipt: w.Receipt.Spread(), Elsewhere: w.Elsewhere.Spread(), Read: w.Read.Spread(),
		CPU: each(float64(c[CPU]) / 1e6), Bytes: each(float64(c[PeerBytes] + c[APIBytes])),
		ProofBytes: each(float64(c[ProofBytes] + c[ClientProofBytes])), Frames: each(float64(c[Frames])), Syncs: each(float64(c[Syncs])),
		ClientPackets: each(float64(c[ClientPackets])), PeakMiB: mib(w.Memory.Peak), PSSMiB: mib(w.Memory.PSS), RunnerMiB: mib(w.Memory.Runner),
		Crossed: w.Crossed, Busy: w.Busy.Spread(), Counts: c,
		SyncLength: w.SyncLength.Spread(), Seconds: round(length.Seconds()), Kinds: w.kinds(),
		Lag: round(w.Lag.Seconds() * 1000), FaultLag: round(w.FaultLag.Seconds() * 1000),
	}
	for _, link := range s.Links {
		if in(link.Window) {
			f.Links, f.Splits, f.Merges = f.Links+1, f.Splits+one(link.Split), f.Merges+one(link.Merge)
		}
	}
	for _, window := range s.ForksReported {
		f.ForksReported += one(in(window))
	}
	return f
}

func mib(bytes int64) float64 { return round(float64(bytes) / (1 << 20)) }

// perMessage names the items of some work, and divides them among messages.
func perMessage(work *cost.Work, messages int64) map[string]float64 {
	named := map[string]float64{}
	for item, n := range work {
		if n != 0 && messages != 0 {
			named[cost.Item(item).String()] = round(float64(n) / float64(messages))
		}
	}
	return named
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}
