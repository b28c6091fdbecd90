package rawio

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// TestFiles also runs under Wine, in `make emulated`.
func TestFiles(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	long := strings.Repeat("long", 40)
	top, err := os.MkdirTemp("", "rawio") // t.TempDir would fail the test, since RemoveAll does under Wine 8
	check(err)
	defer os.RemoveAll(top)
	dir := filepath.Join(top, long, long)
	check(MakeDir(dir, 0o700))
	draft, err := CreateTemp(dir, "draft")
	check(err)
	defer draft.Close()
	check(CheckPrivate(draft.Name()))
	if _, err := Create(draft.Name(), 0o600); !errors.Is(err, fs.ErrExist) {
		t.Errorf("creating it again: %v", err)
	}

	path := filepath.Join(dir, "file")
	check(Replace(draft.Name(), path)) // while it is open
	check(SyncDir(dir))
	check(draft.Close())
	other, err := CreateTemp(dir, "draft")
	check(err)
	defer other.Close()
	if err := Publish(other.Name(), path); !errors.Is(err, fs.ErrExist) {
		t.Errorf("publishing over a file: %v", err)
	}
	if err := renameUnlessTaken(other.Name(), path); !errors.Is(err, fs.ErrExist) {
		t.Errorf("renaming over a file: %v", err)
	}
	check(os.Remove(other.Name())) // while it is open

	var opened [3]*os.File
	for i := range opened {
		opened[i], err = os.OpenFile(path, ReadAndSync, 0)
		check(err)
		defer opened[i].Close()
	}
	check(errors.Join(opened[0].Sync(), TryLock(opened[0], Shared), TryLock(opened[1], Shared)))
	if err := TryLock(opened[2], Exclusive); !errors.Is(err, ErrLocked) {
		t.Errorf("locking it beside others: %v", err)
	}
	Unlock(opened[0])
	check(errors.Join(opened[1].Close(), TryLock(opened[2], Exclusive)))
}
