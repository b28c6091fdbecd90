//go:build unix

package rawio

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
)

const (
	// ReadAndSync opens a file that is to be read and synced.
	ReadAndSync = os.O_RDONLY
	// DraftMode is the mode of a draft until it is given that of the file which it replaces.
	DraftMode fs.FileMode = 0o600
)

// Create makes a file that does not exist, to read and write. The file can be renamed or removed while it is open.
func Create(path string, mode fs.FileMode) (*os.File, error) {
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
}

func makeOneDir(path string, mode fs.FileMode) error { return os.MkdirAll(path, mode) }

// SyncDir makes the names in a directory durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// CheckPrivate fails for a file that is open to other users.
func CheckPrivate(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	// Kubernetes gives that mode to every file of a volume at each mount, and the image has no shell to undo it.
	mended := info.Mode().Perm() == 0o660 && os.Chmod(path, 0o600) == nil
	if info.Mode().Perm()&0o077 != 0 && !mended {
		return fmt.Errorf("%s is open to other users; run chmod 600 on it", path)
	}
	return nil
}
