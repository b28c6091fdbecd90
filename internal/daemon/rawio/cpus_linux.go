package rawio

import (
	"bytes"
	"os"
	"strconv"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// tick is the unit of /proc/stat.
const tick = 10 * time.Millisecond

// normalPriority is what the system call gives for a niceness of zero.
const normalPriority = 20

// CPUs reads the kernel's accounts of the CPUs on which this process may run.
type CPUs struct {
	file    *os.File
	fd      uintptr
	text    [8 << 10]byte
	allowed unix.CPUSet
	niced   bool // this process has a low priority itself
}

// OpenCPUs opens the accounts.
func OpenCPUs() (*CPUs, error) {
	c := new(CPUs)
	err := unix.SchedGetaffinity(0, &c.allowed)
	if err != nil {
		return nil, err
	}
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return nil, err
	}
	c.niced = priority < normalPriority
	if c.file, err = os.Open("/proc/stat"); err != nil {
		return nil, err
	}
	c.fd = c.file.Fd()
	return c, nil
}

// Times returns for how long those CPUs have been busy, how long with this process, and how long they have run in all.
// It counts the first hundred or so.
func (c *CPUs) Times() (busy, own, all time.Duration) {
	var used unix.Timespec
	_, _, _ = syscall.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0)
	busy, all = c.sum(c.text[:readStart(c.fd, c.text[:])])
	return busy, time.Duration(used.Nano()), all
}

// Close releases the accounts.
func (c *CPUs) Close() error { return c.file.Close() }

// sum leaves out the time that a hypervisor has withheld. Most of that is the wait of an idle core to be woken, and a
// machine that is really rationed has no idle time left. Work of low priority counts as idle if it gives way to this
// process.
func (c *CPUs) sum(stat []byte) (busy, all time.Duration) {
	const nice, idle, iowait, steal = 2, 4, 5, 8
	for line := range bytes.Lines(stat) {
		line, ok := bytes.CutPrefix(line, []byte("cpu"))
		if !ok || !bytes.HasSuffix(line, []byte("\n")) {
			break
		}
		column := 0
		for field := range bytes.SplitSeq(line[:len(line)-1], []byte(" ")) {
			if len(field) == 0 { // the line of the sums has no number
				break
			}
			n, _ := strconv.ParseInt(string(field), 10, 64)
			if column == 0 && !c.allowed.IsSet(int(n)) || column >= steal {
				break
			}
			if column > 0 {
				all += time.Duration(n) * tick
			}
			if column > 0 && (column != nice || c.niced) && column != idle && column != iowait {
				busy += time.Duration(n) * tick
			}
			column++
		}
	}
	return busy, all
}
