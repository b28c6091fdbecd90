package rawio

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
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

// SyncDir makes the names in a directory durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// MakeDir is os.MkdirAll, and makes the name of each new directory durable. Its owner is as with Inherit.
func MakeDir(path string, mode fs.FileMode) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return os.MkdirAll(path, mode)
	}
	if err := MakeDir(parent, mode); err != nil {
		return err
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	Inherit(path)
	return SyncDir(parent)
}

// Stamp says which file a path leads to, and when that last changed.
type Stamp struct {
	Device, Inode uint64
	Modified      time.Time
}
