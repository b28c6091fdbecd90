package rawio

import (
	"os"

	"golang.org/x/sys/windows"
)

// ErrLocked is how TryLock fails while another holds the lock.
const ErrLocked = windows.ERROR_LOCK_VIOLATION

// farByte is the byte that is locked. Windows bars reads and writes of a locked range, so it lies beyond any content.
func farByte() *windows.Overlapped { return &windows.Overlapped{OffsetHigh: 1 << 30} }

// TryLock locks a file, and does not wait.
func TryLock(file *os.File, kind LockKind) error {
	how := uint32(windows.LOCKFILE_FAIL_IMMEDIATELY)
	if kind == Exclusive {
		how |= windows.LOCKFILE_EXCLUSIVE_LOCK
	}
	return windows.LockFileEx(windows.Handle(file.Fd()), how, 0, 1, 0, farByte())
}

// Unlock ends a lock.
func Unlock(file *os.File) { _ = windows.UnlockFileEx(windows.Handle(file.Fd()), 0, 1, 0, farByte()) }
