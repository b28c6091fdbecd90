package rawio

import (
	"bytes"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// tick is the unit of /proc/stat.
const tick = 10 * time.Millisecond

// CPUs reads the kernel's accounts of the CPUs on which this process may run.
type CPUs struct {
	file    *os.File
	fd      uintptr
	allowed unix.CPUSet
}

// OpenCPUs opens the accounts.
func OpenCPUs() (*CPUs, error) {
	c := new(CPUs)
	err := unix.SchedGetaffinity(0, &c.allowed)
	if err != nil {
		return nil, err
	}
	if c.file, err = os.Open("/proc/stat"); err != nil {
		return nil, err
	}
	c.fd = c.file.Fd()
	return c, nil
}

// Times returns for how long those CPUs have been busy, and how long they have run in all. It counts the first hundred or so.
func (c *CPUs) Times() (busy, all time.Duration) {
	var text [8 << 10]byte
	return sumTimes(text[:readStart(c.fd, text[:])], &c.allowed)
}

// Close releases the accounts.
func (c *CPUs) Close() error { return c.file.Close() }

// sumTimes counts what a hypervisor has withheld as busy. Work of low priority gives way to a node, and counts as idle.
func sumTimes(stat []byte, allowed *unix.CPUSet) (busy, all time.Duration) {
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
			if column == 0 && !allowed.IsSet(int(n)) || column > steal {
				break
			}
			if column > 0 {
				all += time.Duration(n) * tick
			}
			if column > 0 && column != nice && column != idle && column != iowait {
				busy += time.Duration(n) * tick
			}
			column++
		}
	}
	return busy, all
}
