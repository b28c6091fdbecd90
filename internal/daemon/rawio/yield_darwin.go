package rawio

import "runtime"

// yield lets, on macOS, only those goroutines run that are runnable already.
func yield() { runtime.Gosched() }
