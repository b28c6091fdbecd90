package boltfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	bolt "go.etcd.io/bbolt"
)

// ErrGone is returned once an open file's name no longer leads to it. Such a file still takes commits,
// and no later start would find them.
var ErrGone = errors.New("the file was deleted, moved or replaced while it was in use")

// location is where a file was when it was opened.
type location struct {
	path string
	file fs.FileInfo // nil if it had gone by then
}

func locate(db *bolt.DB) location {
	file, _ := os.Stat(db.Path())      // Check reports a file that is missing
	path, _ := filepath.Abs(db.Path()) // which fails only in a directory that is deleted
	return location{path, file}
}

// Check returns ErrGone if the next start would not find the file. Update checks by itself.
func (d *DB) Check() error {
	found, err := os.Stat(d.path)
	switch {
	case errors.Is(err, fs.ErrPermission): // a process need not have the right to search the directories above its own
		return nil
	case errors.Is(err, fs.ErrNotExist), err == nil && !os.SameFile(found, d.file):
		return fmt.Errorf("%s: %w", d.path, ErrGone)
	}
	return err
}
