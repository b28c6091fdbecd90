package sim

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// The target's load, for each node.
	messagesPerSecond = 0.25
	churnPerHour      = 0.02
	identitiesPerNode = 5
	// Time on the wire does not depend on size here, and small messages let more nodes fit in memory.
	loadPayload = 200
	// settling lets nodes greet and measure each other before the first message.
	settling = 5 * time.Second
)

// Load is a network of real sections under the target's traffic and churn, on three sites.
type Load struct {
	Seed  uint64
	Nodes int
	// Messages flow for Warm, and then for Span, which is what is measured.
	Warm, Span time.Duration
	// Renewal is how often keys change by themselves. A message meets a new key more
	// often the more sections there are, so a short one imitates a larger network.
	Renewal time.Duration
	// History gives every section a past, which a share of nodes and of senders have missed.
	History workload.History `json:",omitzero"`
	Far     float64          // the share of messages that go to the opposite address
	// These shares of each section crash when Span begins, and are silent from the start.
	Crashed, Silent float64
	// Lost is a share of all nodes whose machines go dark for good when Span begins.
	Lost float64 `json:",omitzero"`
	// For Cut from then, the nodes under a prefix of CutBits ones are cut off.
	Cut      time.Duration `json:",omitzero"`
	CutBits  int           `json:",omitzero"`
	Kinds    bool          `json:"-"` // count frames by kind
	Progress io.Writer     `json:"-"` // gets a line for each simulated second, unless nil
}

func (l Load) plan() *workload.Plan {
	params := Full()
	params.Renewal, params.Lifetime = l.Renewal, max(params.Lifetime*(l.Renewal/time.Second)/3600, l.Renewal+time.Hour)
	return l.workload().Plan(params)
}

func (l Load) workload() *workload.Workload {
	return &workload.Workload{
		Seed: int64(l.Seed), Nodes: l.Nodes, Duration: workload.Seconds((l.Warm + l.Span).Seconds()), Rate: messagesPerSecond * float64(l.Nodes),
		Senders:    workload.Population{Count: identitiesPerNode * l.Nodes, Zipf: 0.8},
		Recipients: workload.Population{Count: identitiesPerNode * l.Nodes, Zipf: 0.9},
		Pairing:    workload.Pairing{Near: 0.1, Far: l.Far},
		History:    l.History,
		Payload:    [][]float64{{loadPayload, 1}},
		RTT:        workload.RoundTrips{{10, 80, 150}, {80, 10, 220}, {150, 220, 10}},
	}
}

// Measurement is what a Load cost. A simulated node computes in no time, so
// latencies are those of the network, the disks and the protocol's own waits.
type Measurement struct {
	Load
	Violation       *Violation
	Sections, Depth int
	Handovers       int // during Span
	Cold            Latency
	Receipt         Latency
	// ByCrossed is indexed by the sections on a receipt's path, or 0 if it came with none.
	ByCrossed  []Latency
	PerMessage Costs
	// Peers are how many connections to others a node has at the end.
	MedianPeers, MostPeers int
	// Traffic has the frames of each second of Span, by kind, if they were counted.
	Traffic []map[string]int `json:",omitempty"`
}

// Latency sums up the milliseconds from sending to a verified receipt.
// A message without one counts as waiting until the run ended.
type Latency struct {
	Messages, Missing   int
	P50, P99, P999, Max float64
}

// Measure runs a load. Every receipt is verified, and held against its signers' disks.
func Measure(load Load) Measurement {
	plan := load.plan()
	w := New(Setup{Seed: load.Seed, Params: plan.Params, Plan: plan, Links: load.History.Links, Sync: 2 * time.Millisecond, Resend: true, Options: Options{Ranked: true}})
	m := Measurement{Load: load, Sections: len(w.ledger.heads)}
	for _, head := range w.ledger.heads {
		m.Depth = max(m.Depth, head.Prefix.Len())
	}
	eachShare(w, load.Silent, func(n *Node) { w.Attack(attack.Silent, n) })
	play(w, plan, settling)
	scheduleChurn(w, settling, load.Warm+load.Span)
	runShowing(w, settling+load.Warm, load.Progress)

	before, first, handovers := w.spent(), len(w.post.letters), w.figures.Handovers
	eachShare(w, load.Crashed, (*Node).Crash)
	strikeLoad(w, load)
	if load.Kinds {
		w.traffic = &traffic{since: w.now}
	}
	runShowing(w, load.Span, load.Progress)
	if load.Kinds {
		m.Traffic, w.traffic = w.traffic.seconds, nil
	}
	measured := w.post.letters[first:]
	m.PerMessage, m.Handovers = w.spent().since(before, len(measured)), w.figures.Handovers-handovers
	m.MedianPeers, m.MostPeers = peerCounts(w)
	w.Drain()
	w.holdings.checkHeld()

	m.Violation, m.Cold, m.Receipt = w.violation, latencyOf(w, w.post.letters[:first]), latencyOf(w, measured)
	byCrossed := make([][]*letter, w.figures.Hops+1)
	for _, l := range measured {
		byCrossed[l.crossed] = append(byCrossed[l.crossed], l)
	}
	for _, letters := range byCrossed {
		m.ByCrossed = append(m.ByCrossed, latencyOf(w, letters))
	}
	return m
}

// strikeLoad brings on a load's loss of machines, and its partition.
func strikeLoad(w *World, load Load) {
	if load.Lost > 0 {
		mortal := slices.DeleteFunc(shuffled(w.dice, w.Nodes()), (*Node).Anchor)
		for _, n := range mortal[:int(load.Lost*float64(len(mortal)))] {
			n.stop(true)
			n.gone = true
		}
	}
	if load.Cut > 0 {
		side := Prefix(strings.Repeat("1", load.CutBits))
		w.Partition(slices.DeleteFunc(w.Nodes(), func(n *Node) bool {
			status, ok := n.Status()
			return !ok || !side.Contains(status.Node.Address)
		})...).For(load.Cut)
	}
}

func runShowing(w *World, d time.Duration, progress io.Writer) {
	for end := w.now + d; w.now < end && !w.failed(); {
		if w.Run(min(time.Second, end-w.now)); progress != nil {
			fmt.Fprintf(progress, "%v: %d sent, %d receipts, %d frames\n", w.now, w.figures.Messages, w.figures.Receipts, w.figures.Frames)
		}
	}
}

// eachShare picks a share of every section's members, rounded down, sparing the anchors.
func eachShare(w *World, share float64, do func(*Node)) {
	for _, head := range slices.Clone(w.ledger.heads) {
		members := slices.DeleteFunc(shuffled(w.dice, w.ledger.members(head.Key)), func(n *Node) bool {
			return n.anchor || n.useless()
		})
		for _, n := range members[:min(int(share*float64(len(head.Roster))), len(members))] {
			do(n)
		}
	}
}

// play schedules a plan's messages. Applications are made when they are first needed, and know the sections
// that they deal with as those were at the start. As on real processes, those that are in one half of a
// section, at one site and equally stale share a client, which has found a near member by the start.
func play(w *World, plan *workload.Plan, start time.Duration) { playBy(w, plan, start, 1) }

// playBy is play with applications that share a client only if they have so many bits in common beyond their section's.
func playBy(w *World, plan *workload.Plan, start time.Duration, bits int) {
	type group struct {
		cell  address.Prefix
		site  int
		stale bool
	}
	guides, apps, streams := map[group]*App{}, map[address.Address]*App{}, map[[2]int]*Stream{}
	guide := func(id *workload.Identity) *App {
		g := group{id.Address.Prefix(w.ledger.genesis.Section(id.Address).Key.Prefix.Len() + bits), plan.RTT.Site(id.Key), id.Stale}
		if guides[g] == nil {
			guides[g] = w.settledApp(quorum.NewSecret(id.Seed), w.fabric.placeOf(id.Key))
			w.at(w.dice.between(0, start/2), func() { guides[g].Connect(func(error) {}) })
		}
		return guides[g]
	}
	app := func(id *workload.Identity) *App {
		if apps[id.Address] == nil {
			apps[id.Address] = w.openApp(appConfig{secret: quorum.NewSecret(id.Seed), resend: w.resend(), beside: guide(id)})
		}
		return apps[id.Address]
	}
	for i := range plan.SenderIDs {
		guide(&plan.SenderIDs[i])
	}
	for m := range plan.Messages() {
		w.at(start+m.At, func() {
			pair := [2]int{m.Sender, m.Recipient}
			if streams[pair] == nil {
				from, to := app(&plan.SenderIDs[m.Sender]), app(&plan.RecipientIDs[m.Recipient])
				from.inherit(to.Address, plan.SenderIDs[m.Sender].Stale)
				streams[pair] = from.Open(to)
			}
			streams[pair].Send(1, m.Size)
		})
	}
}

// scheduleChurn schedules joins, and as many departures, half of them without notice.
func scheduleChurn(w *World, start, span time.Duration) {
	for i := range int(math.Ceil(churnPerHour * float64(len(w.nodes)) * span.Hours())) {
		w.at(start+w.dice.between(0, span), func() { w.Join() })
		w.at(start+w.dice.between(0, span), func() {
			w.mixer.depart(w.anyNode(), []func(*Node){(*Node).Crash, (*Node).Leave}[i%2])
		})
	}
}

func latencyOf(w *World, letters []*letter) Latency {
	latency := Latency{Messages: len(letters)}
	waits := make([]time.Duration, len(letters))
	for i, l := range letters {
		if waits[i] = cmp.Or(l.receipted, w.now) - l.posted; l.receipted == 0 {
			latency.Missing++
		}
	}
	if slices.Sort(waits); len(waits) > 0 {
		at := func(q float64) float64 { return float64(waits[int(math.Ceil(q*float64(len(waits))))-1].Milliseconds()) }
		latency.P50, latency.P99, latency.P999, latency.Max = at(0.5), at(0.99), at(0.999), at(1)
	}
	return latency
}

func peerCounts(w *World) (median, most int) {
	var counts []int
	for _, n := range w.Nodes() {
		counts = append(counts, len(n.conns))
	}
	slices.Sort(counts)
	return counts[len(counts)/2], counts[len(counts)-1]
}
