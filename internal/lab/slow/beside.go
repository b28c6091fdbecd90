package slow

import (
	"runtime"
	"testing"
)

// BesideIfRoom lets a test that loads a network of its own run beside the other tests, if the machine has the cores
// for several such networks. On a small machine the test runs alone.
func BesideIfRoom(t *testing.T) {
	const cores = 16 // as in the Makefile
	if runtime.NumCPU() >= cores {
		t.Parallel()
	}
}
