package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// A collection costs the same however little it frees. So a small heap may fill
// heapBytes first, and only a larger one is held to growing by heapGrowth percent.
const (
	heapBytes  = 14 << 20
	heapGrowth = 33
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
		paceCollector([]metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}})
	}
}

// paceCollector sets when the next collection comes, and is called again after it.
// The runtime's own limit on memory would not do: above it, half of the CPU goes to collecting.
func paceCollector(samples []metrics.Sample) {
	metrics.Read(samples)
	live := int64(samples[0].Value.Uint64())
	scanned := live + int64(samples[1].Value.Uint64()+samples[2].Value.Uint64())
	percent := min(100*(heapBytes-live)/max(scanned, 1), 100*heapBytes/runtimeFloor)
	debug.SetGCPercent(int(max(percent, heapGrowth)))
	runtime.AddCleanup(new([32]byte), paceCollector, samples)
}
