package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

// A careless copy, or a check of the file system, may cut a file short. A bad stretch of a disk may read as zeros.
func TestALogThatHasLostItsEndAfterACleanStopIsNeverSilent(t *testing.T) {
	const turns = 100
	for name, damage := range map[string]func(path string, used int64) error{
		"control, no damage": func(string, int64) error { return nil },
		"it is empty":        func(path string, _ int64) error { return os.Truncate(path, 0) },
		"it is cut in half":  func(path string, used int64) error { return os.Truncate(path, used/2) },
		"its last 64 KiB are zeros": func(path string, used int64) error {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			if err != nil {
				return err
			}
			_, err = file.WriteAt(make([]byte, 64<<10), used-64<<10)
			return errors.Join(err, file.Close())
		},
	} {
		dir := filepath.Join(t.TempDir(), "store")
		s := open(t, dir, nil)
		for i := range turns {
			s.Put(fmt.Appendf(nil, "a%03d", i), []byte("signed"))
			must(t, errors.Join(s.Commit(), s.Sync()))
		}
		must(t, s.Close())
		must(t, damage(s.log.path(s.log.segment), int64(s.log.size)))
		after, err := Open(dir, nil)
		if err != nil {
			continue
		}
		found := 0
		after.Scan([]byte("a"), []byte("b"), func(_, _ []byte) bool { found++; return true })
		if found != turns && after.Err() == nil {
			t.Errorf("%s, and the store opens with %d of %d synced turns", name, found, turns)
		}
		must(t, after.Close())
	}
}
