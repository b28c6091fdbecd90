package process

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// childAttributes keep the terminal's signals from a child, and kill it with
// its parent even while it is paused.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// cpuTime returns the user and system time of all threads of a process, or 0 if it is gone.
func cpuTime(pid int) time.Duration {
	var t unix.Timespec
	const scheduler = 2 // this clock of a process counts nanoseconds, where /proc counts ticks
	if unix.ClockGettime(int32(^pid<<3|scheduler), &t) != nil {
		return 0
	}
	return time.Duration(t.Nano())
}

// peakBytes returns the most memory that a process has had resident, or 0 if it
// is gone. The figure from wait would include the parent's, at the time of the fork.
func peakBytes(pid int) int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, line, _ := strings.Cut(string(status), "VmHWM:")
	var kib int64
	_, _ = fmt.Sscan(line, &kib)
	return kib << 10
}

// HostCPU returns the time for which this machine's cores have been busy, with anything, since it started.
func HostCPU() time.Duration {
	const tick = 10 * time.Millisecond
	stat, _ := os.ReadFile("/proc/stat")
	var user, nice, system, idle, disk, hard, soft time.Duration
	_, _ = fmt.Sscanf(string(stat), "cpu %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &disk, &hard, &soft)
	return (user + nice + system + hard + soft) * tick
}
