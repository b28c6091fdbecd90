//go:build unix

package main

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// wasClosed reports whether the program was started without one of its standard files.
// Go's runtime then opens /dev/null in its place for reading and writing, and a shell's >/dev/null only for writing.
func wasClosed(file *os.File, info os.FileInfo) bool {
	null, err := os.Stat(os.DevNull)
	if err != nil || !os.SameFile(info, null) {
		return false
	}
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	return err != nil || flags&unix.O_ACCMODE == unix.O_RDWR
}

// hasNoReader reports whether output goes to a pipe, a socket or a terminal whose other end is closed.
func hasNoReader(output io.Writer) bool {
	file, ok := output.(*os.File)
	if !ok {
		return false
	}
	polled := []unix.PollFd{{Fd: int32(file.Fd()), Events: unix.POLLOUT}}
	_, err := unix.Poll(polled, 0)
	return err == nil && polled[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0
}
