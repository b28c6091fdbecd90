package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lanternet/lanternet/internal/daemon/rawio"
)

// Holder reports whether another process has the store in dir open, and which.
// The pid is zero if that process is in another PID namespace.
//
// A process must not ask about a store that it has open itself: closing any descriptor of the lock file drops its lock.
func Holder(dir string) (pid int, held bool, err error) {
	file, err := os.Open(filepath.Join(dir, "LOCK"))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, false, nil
	}
	if err != nil {
		return 0, false, err
	}
	defer file.Close()
	return rawio.LockHolder(file)
}
