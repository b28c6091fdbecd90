package rawio

import (
	"syscall"
	"time"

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

// ReadCached never reads on macOS, which cannot promise not to wait.
func ReadCached(uintptr, []byte, int64) bool { return false }

// StatCached never looks on macOS, likewise.
func StatCached(string) (_ Stamp, ok bool) { return Stamp{}, false }

func askForStamps(uintptr) {}

func sinceReadable(uintptr) time.Duration { return 0 }

func receive(fd uintptr, p []byte) (n int, stamp time.Time, err error) {
	n, err = Read(fd, p)
	return n, stamp, err
}
