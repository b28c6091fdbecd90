package gateway

import (
	"context"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
)

// A heap may gather maxGarbage between collections, or leastGrowth percent of its size if that is more.
const maxGarbage, leastGrowth, defaultGrowth = 48 << 20, 15, 100

// BoundGarbage paces the process's collections until ctx ends. By default a heap doubles between two of them,
// and a gateway's may be a whole mailbox of letters that wait.
func BoundGarbage(ctx context.Context) {
	if ctx.Err() != nil {
		debug.SetGCPercent(defaultGrowth)
		return
	}
	live := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	runtimemetrics.Read(live)
	growth := 100 * maxGarbage / (live[0].Value.Uint64() + 1)
	debug.SetGCPercent(int(min(max(growth, leastGrowth), defaultGrowth)))
	runtime.AddCleanup(new([32]byte), BoundGarbage, ctx) // after the next collection
}
