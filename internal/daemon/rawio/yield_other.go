//go:build !linux

package rawio

import "runtime"

// yield lets, beyond Linux, only those goroutines run that are runnable already.
func yield() { runtime.Gosched() }
