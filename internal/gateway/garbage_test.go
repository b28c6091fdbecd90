package gateway

import (
	"runtime"
	"testing"
	"time"
)

func TestAFullBacklogTakesLittleMoreThanItsSize(t *testing.T) {
	BoundGarbage(t.Context())
	held := make([]byte, 256<<20)
	defer runtime.KeepAlive(held)
	var stats runtime.MemStats
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); {
		runtime.GC()
		runtime.ReadMemStats(&stats)
		if stats.NextGC < stats.HeapAlloc/4*5 {
			return
		}
	}
	t.Errorf("a heap of %d bytes may grow to %d", stats.HeapAlloc, stats.NextGC)
}
