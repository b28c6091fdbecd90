package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestNothingIsSyncedOnceTheFilesAreGone(t *testing.T) {
	remove := func(pattern string) func(string) error {
		return func(dir string) error {
			paths, err := filepath.Glob(filepath.Join(dir, pattern))
			for _, path := range paths {
				err = errors.Join(err, os.Remove(path))
			}
			return err
		}
	}
	for name, lose := range map[string]func(dir string) error{
		"deleted":      os.RemoveAll,
		"emptied":      remove("*"),
		"no log":       remove("turns-*"),
		"no tables":    remove("*.sst"),
		"no manifest":  remove("MANIFEST-*"),
		"parent moved": func(dir string) error { return os.Rename(filepath.Dir(dir), filepath.Dir(dir)+".old") },
		"directory replaced": func(dir string) error {
			return errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
		},
		"log replaced": func(dir string) error {
			return errors.Join(os.WriteFile(dir+".new", nil, 0o600), os.Rename(dir+".new", filepath.Join(dir, "turns-1")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "node", "store")
			s := open(t, dir, nil)
			promise := func() error {
				s.Put([]byte("a"), []byte("signed"))
				return errors.Join(s.Commit(), s.Sync())
			}
			must(t, os.WriteFile(filepath.Join(dir, "notes"), nil, 0o600))
			must(t, promise())
			must(t, os.Remove(filepath.Join(dir, "notes")))
			must(t, os.Chtimes(dir, time.Time{}, time.Now().Add(-time.Hour))) // so that the next audit is remembered
			must(t, promise())
			must(t, lose(dir))
			if err := promise(); !errors.Is(err, ErrGone) || s.Synced() {
				t.Errorf("the sync ends with %v", err)
			}
			_ = s.db.Close() // a failed store leaves that to the end of the process
		})
	}
}

func BenchmarkCheck(b *testing.B) {
	s, err := Open(filepath.Join(b.TempDir(), "store"), nil)
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	for b.Loop() {
		if err := s.Check(); err != nil {
			b.Fatal(err)
		}
	}
}
