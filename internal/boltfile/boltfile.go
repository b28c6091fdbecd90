// Package boltfile opens the bbolt files in which clients and gateways keep their state, and refuses those that are damaged.
package boltfile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/lanternet/lanternet/internal/daemon/rawio"
)

// lockWait covers a restart right after a kill, when the lock may outlast its process a little.
const lockWait = time.Second

var (
	// ErrLocked is returned while another process has the file open.
	ErrLocked = errors.New("another client is using this directory")
	// ErrDamaged is returned for a file that is not as it was written.
	ErrDamaged = errors.New("the file is damaged")
)

// Open checks a file and locks it. It makes it and its directory if need be.
func Open(path string) (*DB, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		if err := create(path); err != nil {
			return nil, err
		}
	}
	var db *bolt.DB
	err := check(path)
	if err == nil {
		db, err = bolt.Open(path, 0o600, &bolt.Options{Timeout: lockWait})
	}
	switch {
	case errors.Is(err, bolterrors.ErrTimeout):
		return nil, ErrLocked
	case errors.Is(err, ErrDamaged):
		return nil, fmt.Errorf("%s: %w; restore its directory from a backup, or move that away to start afresh", path, err)
	case err != nil:
		return nil, err
	}
	return wrap(db, false), nil
}

// Peek reads from a file without the check of all of it, whose time grows with its size. So whatever is read must have
// a checksum of its own. After an error other than ErrLocked, Open says what is wrong with the file.
func Peek(path string, read func(*Tx) error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if crash := recover(); crash != nil {
			err = fmt.Errorf("%w: %v", ErrDamaged, crash)
		}
	}()
	db, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: lockWait, ReadOnly: true})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return ErrLocked
	} else if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bolt.Tx) error { return read(&Tx{tx: tx}) })
}

// check reads a whole file. Opened for reading only, bbolt looks at no more than the two pages that have checksums of their own.
func check(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || info.Size() == 0 { // bbolt would take it for a new one
		return cmp.Or(err, ErrDamaged)
	}
	db, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: lockWait, ReadOnly: true})
	if errors.Is(err, bolterrors.ErrTimeout) || errors.As(err, new(syscall.Errno)) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return errors.Join(db.View(func(tx *bolt.Tx) error { return verify(file, db, tx.ID()) }), db.Close())
}

// create makes the file under another name, since bbolt crashes on one that a full disk has cut short.
func create(path string) error {
	dir := filepath.Dir(path)
	if err := rawio.MakeDir(dir, 0o700); err != nil {
		return err
	}
	draft, err := rawio.CreateTemp(dir, ".draft")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	rawio.Inherit(draft.Name())
	if err := draft.Close(); err != nil {
		return err
	}
	db, err := bolt.Open(draft.Name(), 0o600, nil)
	if err != nil {
		return err
	}
	err = db.Update(func(tx *bolt.Tx) error {
		_, err := tx.CreateBucket(sumBucket)
		return err
	})
	if err := errors.Join(err, db.Close()); err != nil {
		return err
	}
	if err := rawio.Publish(draft.Name(), path); !errors.Is(err, fs.ErrExist) { // another process may be quicker
		return err
	}
	return nil
}
