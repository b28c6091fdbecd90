//go:build unix

package rawio

import (
	"os"
	"syscall"
)

// ErrLocked is how TryLock fails while another holds the lock.
const ErrLocked = syscall.EWOULDBLOCK

// TryLock locks a file, and does not wait.
func TryLock(file *os.File, kind LockKind) error {
	how := syscall.LOCK_SH
	if kind == Exclusive {
		how = syscall.LOCK_EX
	}
	return syscall.Flock(int(file.Fd()), how|syscall.LOCK_NB)
}

// Unlock ends a lock, even if a child has a copy of the file's descriptor.
func Unlock(file *os.File) { _ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN) }

// LockHolder reports whether another process has a POSIX lock on a file, as Pebble takes, and which process.
func LockHolder(file *os.File) (pid int, held bool, err error) {
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err != nil {
		return 0, false, err
	}
	return int(lock.Pid), lock.Type != syscall.F_UNLCK, nil
}
