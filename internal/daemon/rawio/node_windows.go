package rawio

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// Only a node needs what this file declares. No node runs on Windows, where the program refuses to start one.

// UserSignal is never sent.
const UserSignal = syscall.Signal(-1)

// OwnGroup starts a child in a process group of its own.
func OwnGroup() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: syscall.CREATE_NEW_PROCESS_GROUP}
}

// WithZeros lends zeros.
func WithZeros(size int, use func(zeros []byte) error) error { return use(make([]byte, size)) }

// Read fails.
func Read(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

// Write fails.
func Write(uintptr, []byte) (int, error) { return 0, errors.ErrUnsupported }

// Direct fails.
func Direct(uintptr) error { return errors.ErrUnsupported }

// LockHolder fails.
func LockHolder(*os.File) (pid int, held bool, err error) { return 0, false, errors.ErrUnsupported }

// FileID returns zeros.
func FileID(fs.FileInfo) (device, inode uint64) { return 0, 0 }

func descriptorLimit() (_ uint64, limited bool) { return 0, false }
