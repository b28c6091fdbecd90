package store

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The n-th call to the disk fails, for every n. That gives no panic, and the next start finds everything.
func TestOneErrorAtTheStartCostsOnlyThatStart(t *testing.T) {
	before := newCrashable()
	s := open(t, "db", before)
	s.Put([]byte("a"), []byte("kept"))
	must(t, s.Commit())
	must(t, s.Sync())
	defer s.Close()
	for failAt := int32(1); ; failAt++ {
		fs := before.CrashClone(vfs.CrashCloneCfg{})
		var calls atomic.Int32
		var opened atomic.Bool
		first, err := Open("db", errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			if !opened.Load() && calls.Add(1) == failAt {
				return syscall.EIO
			}
			return nil
		})))
		opened.Store(true)
		if Damaged(err) {
			t.Errorf("call %d: a passing error is called damage: %v", failAt, err)
		}
		if err == nil {
			_ = first.Close() // which may report the error
		}
		next := open(t, "db", fs.CrashClone(vfs.CrashCloneCfg{}))
		if value, _ := next.Get([]byte("a")); string(value) != "kept" {
			t.Errorf("call %d: the next start finds %q", failAt, value)
		}
		must(t, next.Close())
		if calls.Load() < failAt {
			return
		}
	}
}
