package rawio

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// Read is syscall.Read. On macOS all calls go through the scheduler.
func Read(fd uintptr, p []byte) (int, error) { return transfer(syscall.Read, fd, p) }

// Write is syscall.Write.
func Write(fd uintptr, p []byte) (int, error) { return transfer(syscall.Write, fd, p) }

func transfer(call func(int, []byte) (int, error), fd uintptr, p []byte) (int, error) {
	for {
		if n, err := call(int(fd), p); err != syscall.EINTR {
			return max(n, 0), err
		}
	}
}

func renameUnlessTaken(from, to string) error { return unix.RenamexNp(from, to, unix.RENAME_EXCL) }

// Direct makes a file's reads and writes bypass the kernel's cache.
func Direct(fd uintptr) error {
	_, err := unix.FcntlInt(fd, unix.F_NOCACHE, 1)
	return err
}
