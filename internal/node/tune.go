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
	heapGrowth   = 25
	// A node that collects more often than every calmGap, by more than a newcomer's burst
	// of collections, is short of CPU rather than memory. Over ramp more it gets the busy figures.
	calmGap     = time.Second
	burst, ramp = 48, 32
	busyGrowth  = 100
	busyBytes   = 32 << 20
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

// pacer decides when garbage is collected. The runtime's own limit on memory
// would not do: above it, half of the CPU goes to collecting.
type pacer struct {
	due time.Time // of the next collection, had all so far been calmGap apart
}

// pace sets when the next collection comes, and is called again after it.
func (p *pacer) pace() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	live, roots := samples[0].Value.Uint64(), samples[1].Value.Uint64()+samples[2].Value.Uint64()
	debug.SetGCPercent(p.percent(time.Now(), int(live), int(roots)))
	runtime.AddCleanup(new([32]byte), (*pacer).pace, p)
}

// percent is by how much, of what was live and the roots, the heap may grow.
func (p *pacer) percent(now time.Time, live, roots int) int {
	ahead := min(max(p.due.Sub(now), 0), (burst+ramp)*calmGap)
	p.due = now.Add(ahead + calmGap)
	busy := max(int(ahead/calmGap)-burst, 0)
	calm := min(live+garbageBytes, heapBytes)
	goal, growth := calm+(busyBytes-calm)/ramp*busy, heapGrowth+(busyGrowth-heapGrowth)*busy/ramp
	return max(min((goal-live)/((live+roots)/100+1), goal/(runtimeFloor/100)), growth)
}
