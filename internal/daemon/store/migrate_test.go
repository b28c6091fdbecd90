package store

import (
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// The power fails before each write of the opening in turn. The migrations would show if they ran twice, or out of order.
func TestAMigrationHappensOnceWhereverThePowerFails(t *testing.T) {
	known := migrations
	defer func() { migrations = known }()
	mark := func(with string) migration {
		return func(s kv.Store) {
			for _, key := range []string{"in the tables", "in the log"} {
				value, _ := s.Get([]byte(key))
				s.Put([]byte(key), []byte(string(value)+with))
			}
		}
	}
	migrations = map[int]migration{Version - 2: mark("a"), Version - 1: mark("b")}

	fs := vfs.NewCrashableMem()
	s := open(t, "db", fs)
	s.Put([]byte(versionKey), []byte(strconv.Itoa(Version-2)))
	s.Put([]byte("in the tables"), []byte("old"))
	must(t, s.Commit())
	s.spill()
	must(t, s.settle())
	s.Put([]byte("in the log"), []byte("old"))
	must(t, s.Commit())
	must(t, s.Sync())
	old := fs.CrashClone(vfs.CrashCloneCfg{})
	must(t, s.Close())

	var mu sync.Mutex
	var crashes []vfs.FS
	must(t, open(t, "db", errorfs.Wrap(old, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes = append(crashes, old.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}))).Close())
	for i, crashed := range append(crashes, old) {
		s := open(t, "db", crashed)
		for _, key := range []string{"in the tables", "in the log"} {
			if value, _ := s.Get([]byte(key)); string(value) != "oldab" {
				t.Errorf("after crash %d of %d, the record %s is %q", i, len(crashes), key, value)
			}
		}
		must(t, s.Close())
	}
}

func TestAFormatThatCannotBeReadIsRefusedWithBothVersions(t *testing.T) {
	for _, format := range []string{"1", "99"} {
		_, err := migrationsFrom(format)
		if err == nil || !strings.Contains(err.Error(), "disk format "+format+", and this program reads") {
			t.Fatalf("format %s gives %v", format, err)
		}
		if !strings.Contains(err.Error(), "to "+strconv.Itoa(Version)) {
			t.Errorf("format %s gives %v, which does not name format %d", format, err, Version)
		}
	}
}
