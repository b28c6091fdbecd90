package rawio

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"
)

// It counts connections and not time. Without yielding, the loop would get through millions before the reader ran.
func TestAFloodDoesNotKeepAReadySocketWaiting(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	in, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	var heard atomic.Bool
	go func() {
		_, _ = in.Read(make([]byte, 1)) // which ends when the pipe is closed
		heard.Store(true)
	}()
	runtime.Gosched()
	if err := out.Close(); err != nil {
		t.Fatal(err)
	}
	var flood Flood
	for !heard.Load() {
		flood.Note()
	}
	if flood.count > 100*floodTurn {
		t.Errorf("the reader waited for %d connections", flood.count)
	}
}
