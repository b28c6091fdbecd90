package boltfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"

	bolt "go.etcd.io/bbolt"
)

// ErrGone is returned once an open file's name no longer leads to it, or another program has written over it.
// Such a file still takes commits, and no later start would find them.
var ErrGone = errors.New("the file was deleted, moved or replaced while it was in use")

// watch knows what the next start must find of an open file. All that borrow the file share it.
type watch struct {
	path  string
	file  fs.FileInfo // as it was opened; nil if it had gone by then
	own   atomic.Bool // Open has opened it
	users int         // watches.mu guards this

	committing sync.Mutex
	last       atomic.Pointer[commit] // that was made through this package, or nil
	size       atomic.Int64           // with that commit. Bbolt never makes a file shorter
	// overwritten sticks, since bbolt's list of free pages no longer fits the file.
	overwritten atomic.Bool
}

// commit names a file's contents. The owner of a borrowed file makes commits too, which leave the sum alone.
type commit struct {
	id  int
	sum uint64
}

var watches struct {
	mu sync.Mutex
	of map[*bolt.DB]*watch
}

func watchOf(db *bolt.DB) (w *watch, release func()) {
	watches.mu.Lock()
	defer watches.mu.Unlock()
	if w = watches.of[db]; w == nil {
		w = new(watch)
		w.file, _ = os.Stat(db.Path())      // Check reports a file that is missing
		w.path, _ = filepath.Abs(db.Path()) // which fails only in a directory that is deleted
		if watches.of == nil {
			watches.of = map[*bolt.DB]*watch{}
		}
		watches.of[db] = w
	}
	w.users++
	return w, sync.OnceFunc(func() {
		watches.mu.Lock()
		defer watches.mu.Unlock()
		if w.users--; w.users == 0 {
			delete(watches.of, db)
		}
	})
}

// Check returns ErrGone if the next start would not find the last commit. Update checks by itself.
func (d *DB) Check() error {
	if _, err := d.watch.checkPlace(); err != nil {
		return err
	}
	return d.View(func(*Tx) error { return nil })
}

func (w *watch) gone() error { return fmt.Errorf("%s: %w", w.path, ErrGone) }

// demand fails from the first time on that the file is not found intact.
func (w *watch) demand(intact bool) error {
	if !intact {
		w.overwritten.Store(true)
	}
	if w.overwritten.Load() {
		return w.gone()
	}
	return nil
}

// checkPlace looks at the file from outside, and returns its size. A copy in place first cuts the file short.
func (w *watch) checkPlace() (size int64, err error) {
	least := w.size.Load()
	found, err := os.Stat(w.path)
	switch {
	case errors.Is(err, fs.ErrPermission): // a process need not have the right to search the directories above its own
		return 0, w.demand(true)
	case errors.Is(err, fs.ErrNotExist), err == nil && !os.SameFile(found, w.file):
		return 0, w.gone()
	case err != nil:
		return 0, err
	}
	return found.Size(), w.demand(found.Size() >= least)
}

// checkContents demands that a transaction which writes begins with what the last commit has left.
func (w *watch) checkContents(tx *bolt.Tx) (err error) {
	last := w.last.Load()
	if last == nil {
		return nil
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil { // another file's pages lead anywhere
			err = w.demand(false)
		}
	}()
	return w.demand(tx.ID() > last.id && tx.Bucket(sumBucket).Sequence() == last.sum)
}
