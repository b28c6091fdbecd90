package slow

import (
	"runtime"
	"testing"
)

// HasRoom reports whether the machine has the cores for several heavy tests at once.
func HasRoom() bool {
	const cores = 8 // as in the Makefile
	return runtime.NumCPU() >= cores
}

// BesideIfRoom lets a heavy test run beside the other tests. On a small machine the test runs alone.
func BesideIfRoom(t *testing.T) {
	if HasRoom() {
		t.Parallel()
	}
}
