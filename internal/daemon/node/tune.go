package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// A collection costs the same however little it frees. So the heap may gather garbageBytes
	// first, as long as that keeps it within heapBytes, and beyond that is held to growing by heapGrowth percent.
	garbageBytes = 9 << 20
	heapBytes    = 21 << 20
	heapGrowth   = 33
	// A node that collects more often than every calmGap, by more than a newcomer's burst
	// of collections, is short of CPU rather than memory. Over ramp more its heap may grow to busyBytes,
	// or to twice what is live less busyRebate. So a node keeps within 80 MiB while up to 24 are live,
	// and one that holds far more does not spend its CPU on collecting.
	calmGap     = 2 * time.Second
	burst, ramp = 64, 32
	busyBytes   = 30 << 20
	busyRebate  = 16 << 20
	// gapShare of the goal, as a divisor, allows for the gaps between objects, which count toward the runtime's limit.
	gapShare = 4
	// The runtime never collects a heap smaller than this, scaled by its percentage.
	runtimeFloor = 4 << 20
)

// Tune sets the Go runtime up for a process that is one node, unless the
// environment says otherwise. Call it before Run.
func Tune() {
	// The protocol is one goroutine. With a second processor, each hand-off to it would wake a thread.
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	if os.Getenv("GOGC") == "" {
		new(pacer).pace()
	}
}

// pacer decides when garbage is collected. A fixed limit on memory
// would not do: above it, half of the CPU goes to collecting.
type pacer struct {
	due time.Time // of the next collection, had all so far been calmGap apart
}

// pace sets when the next collection comes, and is called again after it. That may be late, and
// a burst would meanwhile multiply by the percentage meant for a smaller heap. So there is a limit too.
func (p *pacer) pace() {
	live := measure("/gc/heap/live:bytes")
	goal := p.goal(time.Now(), live)
	roots := measure("/gc/scan/stack:bytes") + measure("/gc/scan/globals:bytes")
	debug.SetGCPercent(min((goal-live)/((live+roots)/100+1), goal/(runtimeFloor/100)))
	if os.Getenv("GOMEMLIMIT") == "" {
		besides := measure("/memory/classes/total:bytes")
		for _, class := range []string{"objects", "unused", "free", "released"} {
			besides -= measure("/memory/classes/heap/" + class + ":bytes")
		}
		most := max(goal, heapBytes)
		debug.SetMemoryLimit(int64(most + most/gapShare + besides))
	}
	runtime.AddCleanup(new([32]byte), (*pacer).pace, p)
}

func measure(name string) int {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

// goal is the size to which the heap may grow.
func (p *pacer) goal(now time.Time, live int) int {
	ahead := min(max(p.due.Sub(now), 0), (burst+ramp)*calmGap)
	p.due = now.Add(ahead + calmGap)
	busy := max(int(ahead/calmGap)-burst, 0)
	calm := max(min(live+garbageBytes, heapBytes), live+live/100*heapGrowth)
	return calm + (max(calm, busyBytes, 2*live-busyRebate)-calm)/ramp*busy
}
