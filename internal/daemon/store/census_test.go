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

// As with rsync -a and cp -a, each file and the directory get their old times back.
func TestNothingIsSyncedOnceABackupIsPutBack(t *testing.T) {
	for name, c := range map[string]struct{ inPlace, midWrite bool }{
		"Renamed": {}, "InPlace": {inPlace: true}, "InPlaceDuringAWrite": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			dir, backup, then := t.TempDir(), t.TempDir(), time.Now().Add(-time.Hour)
			s := open(t, dir, nil)
			promise := func() error {
				s.Put([]byte("a"), []byte("signed"))
				return errors.Join(s.Commit(), s.Sync())
			}
			must(t, errors.Join(promise(), os.Chtimes(dir, then, then), s.Check()))
			old, err := os.ReadFile(s.log.path(s.log.segment))
			must(t, errors.Join(err, promise(), os.Chmod(s.log.path(s.log.segment), 0o640), promise()))
			to := s.log.path(s.log.segment)
			if !c.inPlace {
				to = filepath.Join(backup, "log")
			}
			must(t, errors.Join(os.WriteFile(to, old, 0o600), os.Chtimes(to, then, then)))
			must(t, errors.Join(os.Rename(to, s.log.path(s.log.segment)), os.Chtimes(dir, then, then)))
			next := promise
			if s.files.tail.changed = then.Add(-1); c.midWrite { // the kernel's clock may not have ticked since the write
				s.files.tail.changed, _ = s.files.changed(to)
				s.files.tail.unread = s.files.tail.last
				next = func() error { return errors.Join(promise(), s.Check()) }
			}
			if err := next(); !errors.Is(err, ErrGone) {
				t.Errorf("it goes on with %v", err)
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
		if err := s.files.check(); err != nil {
			b.Fatal(err)
		}
	}
}
