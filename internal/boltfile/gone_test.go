package boltfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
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
