//go:build !linux

package process

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// These let the rest of the lab build elsewhere. Start fails there, for want of /proc.

func childAttributes() *syscall.SysProcAttr    { return nil }
func cpuTime(int) time.Duration                { return 0 }
func segments(*net.TCPConn) int64              { return 0 }
func onCPUs(_ []int, start func() error) error { return start() }

// KeepOff works only on Linux.
func KeepOff([]int) (restore func(), err error) { return nil, errors.ErrUnsupported }

// Cores are known only on Linux.
func Cores() map[int]Core { return nil }

// OwnCPU is known only on Linux.
func OwnCPU() time.Duration { return 0 }

// OwnCPUs are known only on Linux.
func OwnCPUs() []int { return nil }
