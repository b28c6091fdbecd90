package livetest

import (
	"runtime"
	"testing"
)

// besideIfRoom lets a test that loads a network of its own run beside the other tests, if the machine has the cores
// for several such networks. On a small machine the test runs alone.
func besideIfRoom(t *testing.T) {
	const cores = 16
	if runtime.NumCPU() >= cores {
		t.Parallel()
	}
}
