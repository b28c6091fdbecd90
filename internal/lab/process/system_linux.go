package process

import (
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"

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

// OwnCPU returns the CPU time of the calling process, without its children's.
// It bypasses Go's scheduler, which would cost more than the call.
func OwnCPU() time.Duration {
	var t unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&t)), 0) // it cannot fail
	return time.Duration(t.Nano())
}

// OwnCPUs returns the cores that the calling process may use.
func OwnCPUs() (cpus []int) {
	var own unix.CPUSet
	_ = unix.SchedGetaffinity(0, &own) // it fails only beyond 1,024 cores, and then there are none
	for cpu := 0; len(cpus) < own.Count(); cpu++ {
		if own.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// Cores returns the times of each of this machine's cores, by its number.
func Cores() map[int]Core {
	const tick = 10 * time.Millisecond
	stat, _ := os.ReadFile("/proc/stat")
	cores := map[int]Core{}
	for line := range strings.Lines(string(stat)) {
		var name string
		var user, nice, system, idle, disk, hard, soft, stolen time.Duration
		_, _ = fmt.Sscan(line, &name, &user, &nice, &system, &idle, &disk, &hard, &soft, &stolen)
		if cpu, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err == nil {
			cores[cpu] = Core{Idle: (idle + disk) * tick, Stolen: stolen * tick}
		}
	}
	return cores
}

// onCPUs calls start, whose child then has only some cores from its first instruction. With none it has the caller's.
func onCPUs(cpus []int, start func() error) error {
	if len(cpus) == 0 {
		return start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var own, child unix.CPUSet
	for _, cpu := range cpus {
		child.Set(cpu)
	}
	if err := errors.Join(unix.SchedGetaffinity(0, &own), unix.SchedSetaffinity(0, &child)); err != nil {
		return fmt.Errorf("cannot use cores %v: %w", cpus, err)
	}
	return errors.Join(start(), unix.SchedSetaffinity(0, &own))
}

// KeepOff keeps the calling process off some cores, until restore is called.
func KeepOff(cpus []int) (restore func(), err error) {
	var before unix.CPUSet
	if err := unix.SchedGetaffinity(0, &before); err != nil {
		return nil, err
	}
	rest := before
	for _, cpu := range cpus {
		rest.Clear(cpu)
	}
	if rest.Count() == 0 {
		return nil, fmt.Errorf("cores %v leave none for the load generator", cpus)
	}
	moveThreads(&rest)
	return func() { moveThreads(&before) }, nil
}

// moveThreads goes round until it finds none to move, since a thread that was yet to be moved may have started another.
func moveThreads(to *unix.CPUSet) {
	for moved := true; moved; {
		moved = false
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			var now unix.CPUSet
			id, _ := strconv.Atoi(thread.Name())
			if unix.SchedGetaffinity(id, &now) == nil && now != *to {
				moved = unix.SchedSetaffinity(id, to) == nil || moved // it fails if the thread has ended
			}
		}
	}
	runtime.SetDefaultGOMAXPROCS()
}

// segments returns how many TCP segments a connection has sent and received, bare acknowledgements included.
func segments(conn *net.TCPConn) (n int64) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails if the connection is closed
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				n = int64(info.Segs_in) + int64(info.Segs_out)
			}
		})
	}
	return n
}
