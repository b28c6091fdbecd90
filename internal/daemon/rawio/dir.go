package rawio

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/rogpeppe/go-internal/robustio"
)

// Publish gives a finished draft its name, or fails with fs.ErrExist. The caller removes the draft if it is left.
// It takes two calls to serve all file systems: FAT has no hard links, and NFS no rename that refuses to replace.
func Publish(draft, path string) error {
	err := os.Link(draft, path)
	if err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	if unrenamed := renameUnlessTaken(draft, path); unrenamed != nil {
		return errors.Join(err, unrenamed)
	}
	return nil
}

// Replace is os.Rename. Windows refuses while any program reads either file, so there it tries for two seconds.
func Replace(draft, path string) error { return robustio.Rename(draft, path) }

// CreateTemp is Create, for a private file whose name is a prefix and a random text. An empty dir is the system's.
func CreateTemp(dir, prefix string) (*os.File, error) {
	return Create(filepath.Join(cmp.Or(dir, os.TempDir()), prefix+rand.Text()), 0o600)
}

// MakeDir is os.MkdirAll, and makes the name of each new directory durable. Its owner is as with Inherit.
// A mode that gives others nothing makes it private on Windows too.
func MakeDir(path string, mode fs.FileMode) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, mode)
	}
	if err := MakeDir(parent, mode); err != nil {
		return err
	}
	if err := makeOneDir(path, mode); err != nil {
		return err
	}
	Inherit(path)
	return SyncDir(parent)
}

// Stamp says which file a path leads to, and when that last changed. No program can set that time back.
type Stamp struct {
	Device, Inode uint64
	Changed       time.Time
}
