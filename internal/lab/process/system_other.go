//go:build !linux

package process

import (
	"syscall"
	"time"
)

// These let the rest of the lab build elsewhere. Start fails there, for want of /proc.

func childAttributes() *syscall.SysProcAttr { return nil }
func cpuTime(int) time.Duration             { return 0 }
func peakBytes(int) int64                   { return 0 }

// HostCPU is known only on Linux.
func HostCPU() time.Duration { return 0 }
