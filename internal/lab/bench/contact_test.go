package bench

import (
	"context"
	"flag"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/trial"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/quorum"
)

var age = flag.Int("links", -1, "run BenchmarkFirstContact in a network with so many links behind each section; a year is 25000")

// BenchmarkFirstContact runs a quarter of steady.json on real processes. Meanwhile clients that know only
// the network file each send one message, to anywhere, and a few nodes join. Run it with -benchtime 1x.
func BenchmarkFirstContact(b *testing.B) {
	if *age < 0 {
		b.Skip("it starts a hundred processes; give -links")
	}
	r, ctx := agedRun(b), b.Context()
	played := make(chan error, 1)
	go func() { played <- r.play(ctx) }()
	seated := make(chan []float64)
	go func() { seated <- r.watchNewcomers(ctx) }()
	var took, received []float64
	for sleepUntil(ctx, r.Zero); time.Now().Before(r.End()); time.Sleep(time.Second / 4) {
		seconds, bytes := r.firstReceipt(b, len(took))
		took, received = append(took, seconds), append(received, float64(bytes)/1000)
	}
	for unit, values := range map[string][]float64{"s/receipt": took, "KB/receipt": received, "cpu-s/seat": <-seated} {
		if slices.Sort(values); len(values) == 0 {
			b.Error("there is no figure in", unit)
			continue
		}
		b.Logf("%s: %.2f", unit, values)
		b.ReportMetric(values[len(values)/2], "median-"+unit)
		b.ReportMetric(values[len(values)-1], "max-"+unit)
	}
	if err := <-played; err != nil {
		b.Fatal(err)
	}
}

func agedRun(b *testing.B) *run {
	file, err := os.ReadFile("../../../workloads/steady.json")
	if err != nil {
		b.Fatal(err)
	}
	w, err := workload.Parse(file)
	if err != nil {
		b.Fatal(err)
	}
	w.Nodes, w.Rate, w.Duration, w.History.Links = w.Nodes/4, w.Rate/4, 60, *age
	w.Senders.Count, w.Recipients.Count = w.Senders.Count/4, w.Recipients.Count/4
	w.Churn = []workload.Churn{{Joins: 960, For: new(workload.Seconds(30))}}
	r := &run{Options: Options{Dir: b.TempDir()}}
	if err := r.prepare(w); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(r.fleet.kill)
	b.Cleanup(r.load.close)
	for _, phase := range []func(context.Context) error{r.seed, r.start, r.connect} {
		if err := phase(b.Context()); err != nil {
			b.Fatal(err)
		}
	}
	return r
}

// firstReceipt returns how long a new client takes from its start to a verified receipt,
// and every byte that it is sent meanwhile: proofs, censuses, pings and HTTP's own.
func (r *run) firstReceipt(b *testing.B, number int) (seconds float64, bytes int64) {
	secret := quorum.NewSecret(r.Plan.Derive("stranger", number))
	var received atomic.Int64
	transport := client.NewTransport()
	defer transport.CloseIdleConnections()
	dial := r.load.transport(&trial.Party{Identity: workload.Identity{Key: secret.Public()}}).DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return countedConn{conn, &received}, err
	}
	began := time.Now()
	c, err := client.Open(client.Config{Network: r.Genesis.Network, Secret: secret, Transport: transport})
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	sending, err := c.Send(b.Context(), client.IdentityOf(quorum.NewSecret(r.Plan.Derive("stranger's friend", number))), []byte("hello"))
	if err == nil {
		_, err = sending.Delivered(b.Context())
	}
	if err != nil {
		b.Fatal(err)
	}
	return time.Since(began).Seconds(), received.Load()
}

type countedConn struct {
	net.Conn
	received *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

// watchNewcomers returns the seconds of CPU that each newcomer has used by the time that it is a member.
func (r *run) watchNewcomers(ctx context.Context) (seconds []float64) {
	seated := map[*life]bool{}
	for time.Now().Before(r.End()) && sleepUntil(ctx, time.Now().Add(time.Second/4)) {
		for _, l := range r.fleet.all(func(l *life) bool { return l.slot >= len(r.Plan.Seeded) && !seated[l] }) {
			if status, ok := r.fleet.ask(ctx, l); ok && status.Stage == call.Member {
				seated[l], seconds = true, append(seconds, l.Usage().CPU.Seconds())
			}
		}
	}
	return seconds
}
