package sim

import (
	"runtime"
	"runtime/debug"
)

// UseMemory sets the process up for one large world, which may take so many bytes. The collector works
// harder as the heap nears that, and the heap asks for huge pages where there are any. A large
// world misses the cache at almost every step, and they save about a fifth of its time.
func UseMemory(bytes int64) {
	// The heap keeps the addresses of what it frees, and the system keeps its advice on them.
	adviseHugePages(make([]byte, bytes))
	runtime.GC()
	debug.SetMemoryLimit(bytes)
}
