package node

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

const (
	roundSeats, roundQuorum = 25, 17
	roundWarmUp             = 200 // rounds of 64 KiB, after which logs are being reused and the heap has its size
	roundEnv                = "LANTERNET_BENCH_SEAT"
)

// BenchmarkRound measures the edges alone. One of 25 node processes sends 1.5 KB
// to all, each stores it and answers durably, and 17 answers end the round.
// Run it with a count, as in -benchtime 120x.
func BenchmarkRound(b *testing.B) {
	for _, pace := range []struct {
		name string
		gap  time.Duration
	}{{"idle", time.Hour}, {"lone", time.Second / 12}, {"saturated", 0}} {
		b.Run(pace.name, func(b *testing.B) {
			if b.N == 1 {
				return // the trial run would only cost time
			}
			rounds := b.N
			if pace.gap == 0 {
				rounds *= 20
			}
			seats := startSeats(b, pace.gap, rounds)
			seats[0].read(b) // warmed up
			before, start := usage(b, seats), time.Now()
			if pace.name == "idle" {
				time.Sleep(time.Duration(b.N) * time.Second / 12)
				b.ReportMetric((usage(b, seats)-before).Seconds()*1000/time.Since(start).Seconds()/roundSeats, "cpu-ms/s/node")
				return
			}
			b.ReportMetric(float64(seats[0].read(b))/1e6/float64(rounds), "wait-ms/round")
			b.ReportMetric((usage(b, seats)-before).Seconds()*1000/float64(rounds), "cpu-ms/round")
		})
	}
}

type seatProcess struct {
	in  io.WriteCloser
	out *bufio.Reader
}

func (s seatProcess) read(b *testing.B) (d time.Duration) {
	_, err := fmt.Fscanf(s.out, "%d\n", &d)
	must(b, err)
	return d
}

func usage(b *testing.B, seats []seatProcess) (sum time.Duration) {
	for _, s := range seats {
		fmt.Fprintln(s.in)
		sum += s.read(b)
	}
	return sum
}

func startSeats(b *testing.B, gap time.Duration, rounds int) (seats []seatProcess) {
	var sockets []*os.File
	var endpoints []string
	for range roundSeats {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		must(b, err)
		socket, err := listener.File()
		must(b, err)
		sockets, endpoints = append(sockets, socket), append(endpoints, listener.Addr().String())
		must(b, listener.Close())
	}
	for seat, socket := range sockets {
		cmd := exec.Command(os.Args[0], "-test.run=^TestRoundSeat$")
		cmd.Env = append(os.Environ(), fmt.Sprintf("%s=%d %d %d %s %s", roundEnv, seat, gap, rounds, b.TempDir(), strings.Join(endpoints, " ")))
		cmd.ExtraFiles, cmd.Stderr = []*os.File{socket}, os.Stderr
		in, _ := cmd.StdinPipe()
		out, _ := cmd.StdoutPipe()
		must(b, cmd.Start())
		must(b, socket.Close())
		b.Cleanup(func() { _, _ = in.Close(), cmd.Wait() })
		seats = append(seats, seatProcess{in, bufio.NewReader(out)})
	}
	return seats
}

// TestRoundSeat is one process of BenchmarkRound. It answers each line of input with its CPU time.
func TestRoundSeat(t *testing.T) {
	args := strings.Fields(os.Getenv(roundEnv))
	if len(args) == 0 {
		t.Skip("only BenchmarkRound runs this")
	}
	number := func(i int) int { n, _ := strconv.Atoi(args[i]); return n }
	seat := byte(number(0))
	m := &rounder{leads: seat == 0, gap: time.Duration(number(1)), rounds: uint64(number(2))}
	for i, endpoint := range args[4:] {
		m.all = append(m.all, chain.Contact{Key: quorum.NewSecret([32]byte{byte(i)}).Public(), Endpoint: endpoint})
	}
	listener, err := net.FileListener(os.NewFile(3, "peers"))
	must(t, err)
	dir := Dir(args[3])
	must(t, dir.SaveIdentity(quorum.NewSecret([32]byte{seat})))
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		defer stop()
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			var used syscall.Rusage
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used)
			fmt.Println(used.Utime.Nano() + used.Stime.Nano())
		}
	}()
	Tune()
	must(t, Run(ctx, Config{Dir: dir, Network: testNetwork(t, "round"), Peers: listener, Seams: Seams{
		Machine: func(_ core.Config, store kv.Store, now time.Time) (core.Machine, error) {
			m.store, m.began, m.answers = store, now, roundQuorum
			m.due = now.Add(2 * time.Second) // by when all have opened their stores
			return m, nil
		},
	}}))
}

type rounder struct {
	all    []chain.Contact
	leads  bool
	gap    time.Duration
	rounds uint64
	store  kv.Store
	sends  []core.Send

	round      uint64
	answers    int
	began, due time.Time
	waited     time.Duration
}

func (m *rounder) Step(now time.Time, in core.Input) {
	frame, ok := in.(core.Frame)
	switch {
	case !ok:
	case len(frame.Data) > 100:
		m.store.Put(kv.Key('m', frame.Data[:8]), frame.Data)
		m.sends = append(m.sends, core.Send{To: chain.Contact{Key: frame.From}, Data: frame.Data[:100], Durable: true})
	case binary.BigEndian.Uint64(frame.Data) == m.round:
		if m.answers++; m.answers != roundQuorum {
			return
		}
		m.waited += now.Sub(m.began)
		if m.round >= roundWarmUp {
			m.due = m.began.Add(m.gap)
		}
		if m.round == roundWarmUp || m.round == roundWarmUp+m.rounds {
			fmt.Println(int64(m.waited))
			m.waited, m.leads = 0, m.round == roundWarmUp
		}
	}
}

func (m *rounder) Flush(now time.Time) (effects core.Effects) {
	if m.leads && m.answers >= roundQuorum && now.Before(m.due) {
		effects.WakeAt = m.due
	} else if m.leads && m.answers >= roundQuorum {
		m.round, m.answers, m.began = m.round+1, 0, now
		data := make([]byte, 1500)
		if m.round < roundWarmUp-10 {
			data = make([]byte, 64<<10)
		}
		rand.Read(data)
		binary.BigEndian.PutUint64(data, m.round)
		for _, to := range m.all {
			m.sends = append(m.sends, core.Send{To: to, Data: data})
		}
	}
	effects.Sends, m.sends = m.sends, nil
	return effects
}
