package livetest

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/daemon/transport"
	"github.com/lanternet/lanternet/internal/localnet"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// stampCounter takes the anchors' answers. Each root starts with the time at which it was due to be sent.
type stampCounter struct {
	b       *testing.B
	network *chain.Network
	mu      sync.Mutex
	waits   []time.Duration
}

func (c *stampCounter) Receive(_ quorum.PublicKey, frame []byte, arrived time.Time, _ time.Duration) bool {
	messages, _ := peer.Decode(frame) // a bad frame shows as stamps that lack
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, message := range messages {
		m, ok := message.(*peer.Stamped)
		if !ok {
			continue
		}
		c.waits = append(c.waits, arrived.Sub(time.Unix(0, int64(binary.BigEndian.Uint64(m.Root[:])))))
		if len(c.waits)%1000 == 0 && m.Stamp.Check(c.network, m.Root, arrived) != nil {
			c.b.Error("a stamp is invalid")
		}
	}
	return false
}

func (*stampCounter) Lost(quorum.PublicKey) {}
func (*stampCounter) Reached(chain.Contact) {}

// childrensCPU is what all the processes that have ended have taken.
func childrensCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_CHILDREN, &usage) // the arguments are valid
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkStamps offers one real anchor 50,000 requests a second, each in a frame of its own, from as many peers
// as it has leaders at the target while one of four anchors is down. They connect at 500 a second.
// That is all anchors' load at the target, if no client, member or leader batched anything.
func BenchmarkStamps(b *testing.B) {
	const rate, peers, seconds = 50_000, 2700, 20
	program := filepath.Join(build(b), "lanternet")
	before := childrensCPU()
	local, err := localnet.Start(localnet.Config{Dir: b.TempDir(), Program: program, Nodes: 4})
	if err != nil {
		b.Fatal(err)
	}
	stop := sync.OnceFunc(local.Close)
	defer stop()
	if _, err := local.Settle(b.Context(), func(int, int) {}); err != nil {
		b.Fatal(err)
	}
	network := local.Network
	counter, anchor := &stampCounter{b: b, network: network}, network.Latest().Contacts()[0]
	var askers []*transport.Transport
	for range peers {
		identity, unmade := transport.NewIdentity(network.ID, secretIn(""))
		listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", localnet.Loopback()+":0")
		if err := errors.Join(unmade, err); err != nil {
			b.Fatal(err)
		}
		asker := transport.New(identity, listener, counter, slog.New(slog.DiscardHandler))
		b.Cleanup(asker.Close)
		askers = append(askers, asker)
	}
	began, offered, turn := time.Now(), b.N*rate*seconds, 0
	for i := range offered {
		due, ask := began.Add(time.Duration(i)*time.Second/rate), new(peer.AskStamp)
		time.Sleep(time.Until(due))
		rand.Read(ask.Root[8:])
		binary.BigEndian.PutUint64(ask.Root[:], uint64(due.UnixNano()))
		turn = (turn + 1) % min(1+i/100, peers)
		askers[turn].Send(anchor, [][]byte{peer.Encode(ask)})
	}
	took := time.Since(began)
	time.Sleep(4 * time.Second)
	stop()
	counter.mu.Lock()
	defer counter.mu.Unlock()
	if len(counter.waits) != offered {
		b.Fatalf("%d of %d requests got a stamp", len(counter.waits), offered)
	}
	slices.Sort(counter.waits)
	b.ReportMetric(float64(offered)/took.Seconds(), "stamps/s")
	b.ReportMetric(counter.waits[offered*99/100].Seconds(), "s-p99")
	b.ReportMetric((childrensCPU()-before).Seconds()/float64(b.N*seconds), "cores")
}
