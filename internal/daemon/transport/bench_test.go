package transport

import (
	"runtime"
	"testing"
)

// BenchmarkConnect times both ends of a new connection. It also reports the memory that one end keeps
// after a large frame each way. Run it with -benchtime 400x -cpu 1.
func BenchmarkConnect(b *testing.B) {
	hub, frame := newParty(b, nil), random(64<<10)
	var parties []*party
	for range b.N {
		parties = append(parties, newParty(b, nil))
	}
	before := memoryInUse()
	b.ResetTimer()
	for _, p := range parties {
		exchange(b, p, hub, nil)
	}
	b.StopTimer()
	for _, p := range parties {
		exchange(b, p, hub, frame)
		exchange(b, hub, p, frame)
	}
	b.ReportMetric(float64(memoryInUse()-before)/float64(2*b.N)/1024, "KiB/end")
}

func memoryInUse() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}
