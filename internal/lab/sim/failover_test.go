package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

// failure is one way in which a section loses a member.
type failure struct {
	name string
	do   func(*World, *Node)
}

var failures = []failure{
	{"nothing", func(*World, *Node) {}},
	{"a leave", func(_ *World, n *Node) { n.Leave() }},
	{"a kill", func(w *World, n *Node) { w.Kill(n) }},
	{"a power cut", func(w *World, n *Node) { w.PowerOff(n) }},
}

// busiestMember returns the member of a section that has coordinated the most rounds, which is its leader for mail.
func (w *World) busiestMember(prefix string) *Node {
	rounds := func(n *Node) uint64 {
		status, _ := n.Status()
		return status.Counters.Rounds
	}
	return slices.MaxFunc(w.Members(Prefix(prefix).First()), func(a, b *Node) int { return cmp.Compare(rounds(a), rounds(b)) })
}

// waitsAround sends 60 messages a second between four sections, and lets the leader of one fail. It returns the waits
// of the messages from a second before that to five after it, shortest first.
func waitsAround(t testing.TB, seed uint64, f failure) (waits []time.Duration) {
	const before, after, every = 12 * time.Second, 5 * time.Second, time.Second / 60
	setup := Setup{Seed: seed, Params: Full(), Anchors: 1, Latency: 110 * time.Millisecond, Sync: 2 * time.Millisecond}
	prefixes := []string{"00", "01", "10", "11"}
	for _, prefix := range prefixes {
		setup.Sections = append(setup.Sections, Section{Prefix(prefix), 26})
	}
	w := New(setup)
	var apps []*App
	for i := range 60 {
		apps = append(apps, w.NewApp(Prefix(prefixes[i%4])))
	}
	w.Run(5 * time.Second)
	for i := range int((before + after) / every) {
		w.After(time.Duration(i)*every, func() { apps[i%len(apps)].Open(apps[(i+1+i%7)%len(apps)]).Send(1, 200) })
	}
	w.Run(before)
	failed := w.now
	f.do(w, w.busiestMember("11"))
	w.Run(after)
	pending := func(l *letter) bool { return l.receipted == 0 }
	w.Await("the receipts", Deadline, func() bool { return !slices.ContainsFunc(w.post.letters, pending) })
	if w.failed() {
		t.Fatal(w.violation)
	}
	for _, l := range w.post.letters {
		if l.posted > failed-time.Second {
			waits = append(waits, l.receipted-l.posted)
		}
	}
	slices.Sort(waits)
	return waits
}

// BenchmarkLeaderFails reports the waits around the loss of a leader for mail, over as many seeds as it has turns.
func BenchmarkLeaderFails(b *testing.B) {
	for _, f := range failures {
		b.Run(f.name, func(b *testing.B) {
			var waits []time.Duration
			for seed := uint64(1); b.Loop(); seed++ {
				waits = append(waits, waitsAround(b, seed, f)...)
			}
			slices.Sort(waits)
			for unit, share := range map[string]int{"p50-ms": 500, "p90-ms": 900, "p99-ms": 990, "max-ms": 1000} {
				b.ReportMetric(float64(waits[(len(waits)-1)*share/1000].Milliseconds()), unit)
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}
