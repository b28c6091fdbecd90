package boltfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"
)

func openIn(t *testing.T, dir string) *DB {
	db, err := Open(filepath.Join(dir, "file.db"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

func TestNoCommitSucceedsOnceTheFileHasGone(t *testing.T) {
	for name, harm := range map[string]func(dir string) error{
		"Deleted": os.RemoveAll,
		"Moved":   func(dir string) error { return os.Rename(dir, dir+".old") },
		"Replaced": func(dir string) error {
			return errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "state")
			db := openIn(t, dir)
			borrowed := Borrow(db.Lend())
			if err := db.Update(func(*Tx) error { return harm(dir) }); !errors.Is(err, ErrGone) {
				t.Errorf("the commit that was under way ends with %v", err)
			}
			if err := borrowed.Update(func(*Tx) error { return errors.New("it has begun") }); !errors.Is(err, ErrGone) {
				t.Errorf("the next ends with %v", err)
			}
		})
	}
}

func TestAFileStaysInUseAfterAChangeOfDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	db := openIn(t, "state")
	t.Chdir(t.TempDir())
	if err := db.Update(func(*Tx) error { return nil }); err != nil {
		t.Error(err)
	}
}

// The backup is older or newer than the file, and the owner or a borrower has made the file's last commit.
func TestNothingSucceedsOnceTheFileIsCopiedOver(t *testing.T) {
	add := func(db *DB, key string) error {
		return db.Update(func(tx *Tx) error {
			bucket, err := tx.CreateBucketIfNotExists([]byte("b"))
			return errors.Join(err, bucket.Put([]byte(key), nil))
		})
	}
	for _, commits := range []int{0, 3, 6} {
		dir, other := t.TempDir(), t.TempDir()
		db, backup := openIn(t, dir), openIn(t, other)
		borrowed := Borrow(db.Lend())
		defer borrowed.Close()
		err := errors.Join(add(db, "a"), add(borrowed, "b"), add(borrowed, "c"), add(backup, "a"))
		for range commits {
			err = errors.Join(err, add(backup, "z"))
		}
		content, unread := os.ReadFile(filepath.Join(other, "file.db"))
		file, unopened := os.OpenFile(filepath.Join(dir, "file.db"), os.O_WRONLY, 0)
		_, unwritten := file.Write(content)
		if err := errors.Join(err, unread, unopened, unwritten, file.Close()); err != nil {
			t.Fatal(err)
		}
		for _, err := range []error{add(db, "d"), add(borrowed, "d"), db.Check(), db.View(func(*Tx) error { return nil })} {
			if !errors.Is(err, ErrGone) {
				t.Errorf("with a backup of %d more commits a call ends with %v", commits, err)
			}
		}
	}
}

func TestTheOwnerOfABorrowedFileMakesItsOwnCommits(t *testing.T) {
	db := openIn(t, t.TempDir())
	for range 3 {
		err := db.Lend().Update(func(tx *bolt.Tx) error { _, err := tx.CreateBucketIfNotExists([]byte("own")); return err })
		if err := errors.Join(err, db.Update(func(*Tx) error { return nil })); err != nil {
			t.Fatal(err)
		}
	}
}
