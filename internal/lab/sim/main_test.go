package sim_test

import (
	"runtime"
	"testing"

	"github.com/lanternet/lanternet/internal/lab/slow"
)

func TestMain(m *testing.M) {
	slow.Skip()
	// Worlds are small and make much garbage. A ballast spaces the collections out, and unlike a higher GOGC
	// it costs a bounded amount of memory, whatever the tests hold.
	ballast := make([]byte, runtime.GOMAXPROCS(0)*192<<20)
	m.Run()
	runtime.KeepAlive(ballast)
}
