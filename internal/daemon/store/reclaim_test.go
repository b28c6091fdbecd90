package store

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// compacted writes some letters, and brings them to the last level.
func compacted(t *testing.T, s *Store, letters int) {
	for i := range letters {
		must(t, write(s, i))
	}
	must(t, s.settle())
	s.spill()
	must(t, errors.Join(s.settle(), s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
}

func TestDeletedMailIsFreedWhileNoCompactionCanRun(t *testing.T) {
	t.Parallel()
	s := open(t, "db", vfs.NewMem())
	const letters = 600
	compacted(t, s, letters)
	before := s.db.Metrics().Total().TablesSize
	s.options.Experimental.CompactionScheduler.(*scheduler).resting.Store(true)
	s.Delete(letter(0))
	must(t, s.Commit())
	s.Reclaim() // whose compaction waits for good
	for i := range letters * 2 / 3 {
		s.Delete(letter(i))
	}
	must(t, s.Commit())
	await(t, "the room is free", func() bool {
		s.Reclaim()
		must(t, s.Err())
		return int64(s.db.Metrics().DiskSpaceUsage()) < before*3/4
	})
	if count(s) != letters/3 {
		t.Errorf("%d letters are left", count(s))
	}
	must(t, s.Close())
}

// The power fails before each operation on the disk. One letter outlives its neighbours, and one comes back meanwhile.
func TestDroppingDeadTablesLosesNothingAtAnyCut(t *testing.T) {
	t.Parallel()
	const letters, survivor, returned = 400, 200, 100
	var mu sync.Mutex
	var cut func()
	fs, r := newCrashable(), rand.New(rand.NewPCG(1, 1))
	s := open(t, "db", errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if cut != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cut()
		}
		return nil
	})))
	compacted(t, s, letters)
	s.options.Experimental.CompactionScheduler.(*scheduler).resting.Store(true)
	before := s.db.Metrics().Total().TablesSize
	for i := range letters {
		if i != survivor {
			s.Delete(letter(i))
		}
	}
	must(t, errors.Join(s.Commit(), s.Sync(), s.settle()))
	want := dumpAll(s)
	mu.Lock()
	cut = func() {
		for _, percent := range []int{0, 100} {
			after, err := Open("db", fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: r}))
			if err != nil {
				t.Error(err)
				continue
			}
			got := dumpAll(after)
			if err := after.Close(); err != nil || got != want {
				t.Errorf("after a cut the store has %.200s: %v", got, err)
			}
		}
	}
	s.Reclaim()
	s.Put(letter(returned), []byte("again"))
	mu.Unlock()
	must(t, errors.Join(s.Commit(), s.settle()))
	mu.Lock()
	cut = nil
	mu.Unlock()
	if s.db.Metrics().Total().TablesSize >= before {
		t.Error("no table was dropped")
	}
	must(t, s.Close())
	s = open(t, "db", fs)
	if count(s) != 2 {
		t.Errorf("%d letters are left", count(s))
	}
	must(t, s.Close())
}
