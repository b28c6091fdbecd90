//go:build !linux

package rawio

import "time"

// CPUs has no accounts here, so the CPUs pass for idle.
type CPUs struct{}

// OpenCPUs opens the accounts.
func OpenCPUs() (*CPUs, error) { return new(CPUs), nil }

// Times returns zeros.
func (*CPUs) Times() (busy, own, all time.Duration) { return 0, 0, 0 }

// Close does nothing.
func (*CPUs) Close() error { return nil }
