package rawio

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Alarm is a timer of the kernel's, which wakes the process once. One of Go's
// wakes it up to three times: in the millisecond before, when due, and on the monitor's thread.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
}

// NewAlarm returns an alarm that is not set. Ring must not block, and may also be called for nothing.
func NewAlarm(ring func()) (*Alarm, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	a := &Alarm{file: os.NewFile(uintptr(fd), "alarm")}
	if a.raw, err = a.file.SyscallConn(); err != nil {
		return nil, err
	}
	// The poller reports each expiry, so there is no need to read. This ends when the file is closed.
	go func() { _ = a.raw.Read(func(uintptr) bool { ring(); return false }) }()
	return a, nil
}

// Set makes the alarm ring after a while, and not when it was set for.
func (a *Alarm) Set(after time.Duration) { a.set(max(after, 1)) }

// Stop unsets the alarm.
func (a *Alarm) Stop() { a.set(0) }

func (a *Alarm) set(after time.Duration) {
	_ = a.raw.Control(func(fd uintptr) { // either fails only once the alarm is closed
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	})
}

// Close releases the alarm.
func (a *Alarm) Close() error { return a.file.Close() }
