package process

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"time"
)

// Random draws delays. It is safe for concurrent use, and follows from no seed.
var Random = rand.New(source{})

type source struct{}

func (source) Uint64() uint64 { return rand.Uint64() }

// payForPackets keeps the core busy for as long as a real machine's network would. Loopback is nearly free.
// It goes by the process's own clock, so it costs the same on a core that is shared.
func (m *meters) payForPackets(count int64) {
	price := time.Duration(m.packetPrice.Load())
	if count == 0 || price == 0 {
		return
	}
	// A step that takes longer had other goroutines' work in it.
	const longestStep = 20 * time.Microsecond
	for owed, last := time.Duration(count)*price, OwnCPU(); owed > 0; {
		now := OwnCPU()
		if step := now - last; step < longestStep {
			owed -= step
			m.packetCPU.Add(int64(step))
		}
		last = now
	}
}

// protocolCPU is the process's CPU time without the price for packets, which another goroutine may pay during a turn.
func (m *meters) protocolCPU() time.Duration { return OwnCPU() - time.Duration(m.packetCPU.Load()) }

const (
	hogArgument = "child-hog"
	// hogThreads on each core weigh as much with Linux as 74 nodes do.
	hogThreads = 8
)

// Starve keeps some cores busy until stop is called, or all of the caller's if there are none.
func Starve(cpus []int) (stop func(), err error) {
	cmd := &exec.Cmd{Path: "/proc/self/exe", Args: []string{"lanternet-lab", hogArgument}, SysProcAttr: childAttributes()}
	cmd.Stderr = os.Stderr
	if err := onCPUs(cpus, cmd.Start); err != nil {
		return nil, err
	}
	return func() {
		_ = cmd.Process.Kill() // it fails only if the process has exited
		_ = cmd.Wait()         // which says that it was killed
	}, nil
}

func runHog() {
	threads := hogThreads * runtime.NumCPU()
	runtime.GOMAXPROCS(threads)
	for range threads {
		go func() {
			for { //nolint:staticcheck // spinning is its purpose
			}
		}()
	}
	select {}
}

// PricePackets sets the CPU time that the node pays for each packet from now on.
func (p *Process) PricePackets(price time.Duration) { p.meters.packetPrice.Store(int64(price)) }

// SlowDisk adds a time to each of the node's syncs from now on, in place of any earlier one.
func (p *Process) SlowDisk(by time.Duration) { p.meters.slowSync.Store(int64(by)) }
