package siege

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/gateway"
	"github.com/lanternet/lanternet/internal/lab/workload"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// sites is a section of 25 real nodes on three continents. Its clients' own calls have no delay.
type sites struct {
	*testing.B
	*section
}

func startSites(b *testing.B) sites {
	s, dir := sites{b, new(section)}, b.TempDir()
	b.Cleanup(func() { s.check(s.stop()) })
	s.check(s.start(b.Context(), dir, 25, workload.RoundTrips{{10, 80, 220}, {80, 10, 150}, {220, 150, 10}}))
	return s
}

func (s sites) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func newIdentity() client.Identity { return client.IdentityOf(quorum.GenerateSecret()) }

// sender returns a function with which a new client sends so many bytes, and waits for the receipt.
func (s sites) sender(size int) func() {
	c, err := client.Open(client.Config{Network: s.network, Dir: s.TempDir()})
	s.check(err)
	s.Cleanup(func() { c.Close() })
	to := newIdentity()
	return func() {
		sending, err := c.Post(s.Context(), to, mail.Envelope{}, bytes.NewReader(make([]byte, size)))
		s.check(err)
		_, err = sending.Delivered(s.Context())
		s.check(err)
	}
}

// poster is sender for a new gateway.
func (s sites) poster() func() {
	g, err := gateway.Open(gateway.Config{Client: client.Config{
		Network: s.network, Secret: quorum.GenerateSecret(), Dir: s.TempDir(), Log: slog.New(slog.DiscardHandler),
	}})
	s.check(err)
	listener, err := new(net.ListenConfig).Listen(s.Context(), "tcp", "127.0.0.1:0")
	s.check(err)
	go g.Serve(s.Context(), listener)
	s.Cleanup(func() { g.Close() })
	url, calls := fmt.Sprintf("http://%v/v1/messages?to=%v", listener.Addr(), newIdentity()), 0
	return func() {
		calls++
		request, _ := http.NewRequestWithContext(s.Context(), http.MethodPost, url, bytes.NewReader(make([]byte, 100)))
		request.Header.Set("Idempotency-Key", fmt.Sprint(calls))
		response, err := http.DefaultClient.Do(request)
		s.check(err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			s.Fatal(response.Status)
		}
	}
}

func milliseconds(do func()) float64 {
	began := time.Now()
	do()
	return 1000 * time.Since(began).Seconds()
}

func percentile(values []float64, p int) float64 {
	return slices.Sorted(slices.Values(values))[len(values)*p/100]
}

// BenchmarkPost gives the median waits of the Go client and of a POST, and again with seven members frozen.
func BenchmarkPost(b *testing.B) {
	s := startSites(b)
	ways := map[string]func(){"Go": s.sender(100), "POST": s.poster()}
	for _, silent := range []int{0, 7} {
		for _, p := range s.processes[1:][:silent] { // the first is the anchor
			p.Pause()
		}
		for name, send := range ways {
			var waits []float64
			for range 21 {
				waits = append(waits, milliseconds(send))
			}
			b.ReportMetric(percentile(waits, 50), fmt.Sprint("ms-", name, "-", silent, "-silent"))
		}
	}
}

// BenchmarkBystanders gives the waits of ten clients' small messages, for 30 s alone and then beside a file of 20 MB.
func BenchmarkBystanders(b *testing.B) {
	s, bystanders := startSites(b), make([]func(), 10)
	for i := range bystanders {
		bystanders[i] = s.sender(100)
		bystanders[i]()
	}
	beside := func(name string, work func()) {
		var group sync.WaitGroup
		waits, done := make([][]float64, len(bystanders)), make(chan struct{}, 1)
		for i, send := range bystanders {
			group.Go(func() {
				for len(done) == 0 {
					time.Sleep(rand.N(time.Second))
					waits[i] = append(waits[i], milliseconds(send))
				}
			})
		}
		b.ReportMetric(milliseconds(work)/1000, "s-"+name)
		done <- struct{}{}
		group.Wait()
		b.ReportMetric(percentile(slices.Concat(waits...), 50), "ms-p50-"+name)
		b.ReportMetric(percentile(slices.Concat(waits...), 99), "ms-p99-"+name)
	}
	beside("quiet", func() { time.Sleep(30 * time.Second) })
	beside("file", s.sender(20_000_000))
}
