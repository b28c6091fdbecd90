package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternet/lanternet/internal/lab/slow"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

func open(t testing.TB, dir string, fs vfs.FS) *Store {
	t.Helper()
	s, err := Open(dir, fs)
	must(t, err)
	return s
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func dump(s kv.Store, lo, hi []byte, limit int) string {
	var out strings.Builder
	s.Scan(lo, hi, func(key, value []byte) bool {
		fmt.Fprintf(&out, "%q=%d:%x ", key, len(value), value[:min(len(value), 8)])
		limit--
		return limit > 0
	})
	return out.String()
}

func dumpAll(s kv.Store) string { return dump(s, []byte("a"), []byte("z"), 1<<30) }

// scribble makes one random write to each store.
func scribble(r *rand.Rand, stores ...kv.Store) {
	key, value := randomKey(r), make([]byte, []int{0, 8, 8, 8, 1000, 1000, 5000, 70000}[r.IntN(8)])
	for i := range min(len(value), 8) {
		value[i] = byte(r.Uint32())
	}
	remove := r.IntN(4) == 0
	for _, s := range stores {
		if remove {
			s.Delete(key)
		} else {
			s.Put(key, value)
		}
	}
}

// commit ends a turn, and now and then starts a spill early.
func commit(t *testing.T, r *rand.Rand, s *Store) {
	must(t, s.Commit())
	if r.IntN(15) == 0 && s.later == nil {
		s.spill()
	}
}

func randomKey(r *rand.Rand) []byte { return []byte{'a' + byte(r.IntN(3)), byte(r.IntN(60))} }

func TestBehavesLikeTheMap(t *testing.T) {
	slow.BesideIfRoom(t)
	r, fs, model := rand.New(rand.NewPCG(1, 1)), vfs.NewMem(), kv.NewMemory()
	s := open(t, "db", fs)
	for step := range 3000 {
		scribble(r, s, model)
		key, hi, limit := randomKey(r), randomKey(r), 1+r.IntN(40)
		got, gotOK := s.Get(key)
		if want, wantOK := model.Get(key); gotOK != wantOK || !bytes.Equal(got, want) {
			t.Fatalf("step %d: Get(%q) differs", step, key)
		}
		if got, want := dump(s, key, hi, limit), dump(model, key, hi, limit); got != want {
			t.Fatalf("step %d: Scan gives\n%s\nwant\n%s", step, got, want)
		}
		if r.IntN(5) == 0 {
			commit(t, r, s)
			if r.IntN(400) == 0 {
				must(t, s.Close())
				s = open(t, "db", fs)
			}
		}
	}
	must(t, s.Close())
}

// A power cut keeps any part of what was not synced. The store must then be as
// after some turn, no earlier than the last sync, and must stay so through a second cut.
func TestPowerCutLeavesAWholeTurn(t *testing.T) {
	slow.BesideIfRoom(t)
	r, fs, model := rand.New(rand.NewPCG(2, 2)), newCrashable(), kv.NewMemory()
	s := open(t, "db", fs)
	for cut := range 24 {
		allowed := map[string]*kv.Memory{dumpAll(model): model.Clone()}
		for range r.IntN(200) {
			for range 1 + r.IntN(4) {
				scribble(r, s, model)
			}
			commit(t, r, s)
			if r.IntN(20) == 0 {
				must(t, s.Sync())
				clear(allowed)
			}
			allowed[dumpAll(model)] = model.Clone()
		}
		scribble(r, s) // a turn that never ends
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 90, 100}[cut%4], RNG: r})
		must(t, s.Close())
		s = open(t, "db", fs)
		found := dumpAll(s)
		if model = allowed[found]; model == nil {
			t.Fatalf("cut %d: the store is not as after any turn since the last sync", cut)
		}
		again := open(t, "db", fs.CrashClone(vfs.CrashCloneCfg{}))
		if dumpAll(again) != found {
			t.Fatalf("cut %d: what was read at the start was not durable", cut)
		}
		must(t, again.Close())
	}
	must(t, s.Close())
}

// A killed process leaves its unsynced writes with the kernel, where the next one reads them.
func TestWhatWasReadAtTheStartIsDurable(t *testing.T) {
	fs := newCrashable()
	var dead atomic.Bool
	s := open(t, "db", errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if dead.Load() && (op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync) {
			return syscall.EIO
		}
		return nil
	})))
	s.Put([]byte("a"), []byte("vote"))
	must(t, s.Commit())
	dead.Store(true)
	if s.Sync() == nil {
		t.Fatal("the sync should have failed")
	}
	next := open(t, "db", unlocked{fs})
	if _, ok := next.Get([]byte("a")); !ok {
		t.Fatal("the write should have reached the kernel")
	}
	last := open(t, "db", fs.CrashClone(vfs.CrashCloneCfg{}))
	if _, ok := last.Get([]byte("a")); !ok {
		t.Error("a power cut took back what the store had shown")
	}
	must(t, errors.Join(next.Close(), last.Close()))
}

func TestFullDiskIsFinal(t *testing.T) {
	slow.BesideIfRoom(t)
	failures := []int32{1, 2, 3, 10, 53, 54, 55, 56, 57, 58, 60, 64, 70, 200, 333}
	for write := range int32(30) {
		failures = append(failures, 255+write) // around the first spill
	}
	for i, failAt := range slices.Repeat(failures, 2) {
		fs, copies := newCrashable(), i >= len(failures)
		var writes atomic.Int32
		var armed atomic.Bool
		s := open(t, "db", errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpLink && copies {
				return syscall.ENOSPC
			}
			// Pebble does without these, or copies what it cannot link.
			if armed.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose &&
				op.Kind != errorfs.OpFilePreallocate && op.Kind != errorfs.OpRemove && op.Kind != errorfs.OpLink && writes.Add(1) == failAt {
				return syscall.ENOSPC // once only: the store must not trust the disk again
			}
			return nil
		})))
		armed.Store(true)
		var confirmed atomic.Uint64
		go func() {
			for i := uint64(1); ; i++ {
				s.Put([]byte("a"), binary.BigEndian.AppendUint64(make([]byte, 60000), i))
				if s.Commit() != nil || s.Sync() != nil {
					return
				}
				confirmed.Store(i)
			}
		}()
		<-s.Failed()
		if s.Close() == nil {
			t.Errorf("write %d: the error was forgotten", failAt)
		}
		want := confirmed.Load()
		after := open(t, "db", fs.CrashClone(vfs.CrashCloneCfg{}))
		if value, ok := after.Get([]byte("a")); want > 0 && (!ok || binary.BigEndian.Uint64(value[60000:]) < want) {
			t.Errorf("write %d: turn %d was confirmed and lost", failAt, want)
		}
		must(t, after.Close())
	}
}

// A segment cannot be reused until the tables have caught up, which they now never will.
func TestLogOutlastsTablesThatCannotBeWritten(t *testing.T) {
	var armed atomic.Bool
	fs, stuck := newCrashable(), make(chan struct{})
	s := open(t, "db", errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if armed.Load() && strings.HasSuffix(op.Path, ".sst") {
			<-stuck
			return syscall.ENOSPC
		}
		return nil
	})))
	armed.Store(true)
	for i := range 3 * segmentBytes / (2 * blockBytes) {
		s.Put(fmt.Appendf(nil, "a%04d", i), nil)
		must(t, errors.Join(s.Commit(), s.Sync()))
	}
	after := open(t, "db", fs.CrashClone(vfs.CrashCloneCfg{}))
	if dumpAll(after) != dumpAll(s) {
		t.Error("the log was overwritten while it was needed")
	}
	must(t, after.Close())
	stuck <- struct{}{}
	<-s.Failed()
	if err := s.Close(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("got %v", err)
	}
}

func TestLogStaysShortAndShortLivesNeverReachTheTables(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, "db", fs)
	for i := range 1000 {
		s.Put(fmt.Appendf(nil, "a%04d", i+1), make([]byte, 30000))
		s.Delete(fmt.Appendf(nil, "a%04d", i))
		must(t, errors.Join(s.Commit(), s.Sync()))
		must(t, s.settle())
	}
	if n := s.db.Metrics().Total().TableBytesIngested; n == 0 || n > 1<<20 {
		t.Errorf("%d bytes were flushed", n)
	}
	must(t, s.Close())
	for segment := range 2 {
		if file, _ := fs.UnsafeGetFileDataBuffer(s.log.path(segment)); len(file) > segmentBytes*9/8 {
			t.Errorf("segment %d has %d bytes", segment, len(file))
		}
	}
}

func TestOnlyALastingLoadMakesLargerTables(t *testing.T) {
	s := open(t, "db", vfs.NewMem())
	written := 0
	// most writes two full tables' worth, and returns the most that was held in memory.
	most := func(spills int) (held int) {
		for range 2 * busyBytes >> 18 {
			s.spills, s.spilled, written = spills, time.Now().Add(time.Hour), written+1
			s.Put(fmt.Appendf(nil, "a%04d", written), make([]byte, 1<<18))
			must(t, errors.Join(s.Commit(), s.Sync()))
			held = max(held, s.recent.bytes)
			must(t, s.settle())
		}
		return held
	}
	if held := most(burstSpills - 1); held > 2*recentBytes {
		t.Errorf("a burst held %d bytes", held)
	}
	if held := most(burstSpills); held < busyBytes || held > busyBytes+recentBytes {
		t.Errorf("a lasting load held %d bytes", held)
	}
	must(t, s.Close())
}

// The last record is the one whose damage could pass for a torn write.
func TestRotInOneBlockOfTheLogLosesNothing(t *testing.T) {
	for _, size := range []int{0, 100, pieceBytes, 3 * pieceBytes} {
		r, fs := rand.New(rand.NewPCG(3, 3)), newCrashable()
		s := open(t, "db", fs)
		value := make([]byte, size)
		for i := range value {
			value[i] = byte(r.Uint32())
		}
		for _, key := range []string{"a", "b"} {
			s.Put([]byte(key), value)
			must(t, errors.Join(s.Commit(), s.Sync()))
		}
		for block := 0; block < s.log.size; block += blockBytes {
			for _, at := range []int{0, 4, 19, 27, 31, 35, 50, r.IntN(blockBytes), -1} {
				rotten := fs.CrashClone(vfs.CrashCloneCfg{})
				file, err := rotten.UnsafeGetFileDataBuffer(s.log.path(s.log.segment))
				must(t, err)
				if at < 0 {
					clear(file[block:][:blockBytes])
				} else {
					file[block+at] ^= 1 << r.IntN(8)
				}
				after := open(t, "db", rotten)
				for _, key := range []string{"a", "b"} {
					if got, ok := after.Get([]byte(key)); !ok || !bytes.Equal(got, value) {
						t.Errorf("%d bytes, with damage at %d+%d: %q is lost", size, block, at, key)
					}
				}
				must(t, after.Close())
			}
		}
		must(t, s.Close())
	}
}

func TestRealDisk(t *testing.T) {
	r, dir, model := rand.New(rand.NewPCG(4, 4)), t.TempDir(), kv.NewMemory()
	for range 3 {
		s := open(t, dir, nil)
		if dumpAll(s) != dumpAll(model) {
			t.Fatal("writes were lost")
		}
		for range 20 {
			for range 1 + r.IntN(40) {
				scribble(r, s, model)
			}
			must(t, errors.Join(s.Commit(), s.Sync()))
		}
		must(t, s.Close())
	}
}

func TestCorruptionIsNeverServed(t *testing.T) {
	slow.BesideIfRoom(t)
	value := func(i int) []byte { return bytes.Repeat(fmt.Appendf(nil, "<%04d>", i), 200) }
	for _, victim := range []int{3, 5998} { // one long since in a table, and one in the last record but one
		fs := vfs.NewMem()
		s := open(t, "db", fs)
		for i := range 6000 {
			s.Put(fmt.Appendf(nil, "a%04d", i), value(i))
			must(t, s.Commit())
			if i >= 5880 {
				must(t, s.Sync())
			}
		}
		must(t, s.Close())
		flip(t, fs, value(victim)[:60])

		s, err := Open("db", fs)
		if Damaged(err) {
			continue
		}
		must(t, err)
		if got, ok := s.Get(fmt.Appendf(nil, "a%04d", victim)); ok || !Damaged(s.Commit()) {
			t.Errorf("value %d: read %.20q, and the turn went on", victim, got)
		}
	}
}

// flip changes a bit wherever a file holds the pattern.
func flip(t *testing.T, fs *vfs.MemFS, pattern []byte) {
	names, err := fs.List("db")
	must(t, err)
	for _, name := range names {
		file, err := fs.UnsafeGetFileDataBuffer(fs.PathJoin("db", name))
		must(t, err)
		for at := bytes.Index(file, pattern); at >= 0; at = bytes.Index(file, pattern) {
			file[at+2] ^= 1
		}
	}
}

func TestRefusesAnotherFormat(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, "db", fs)
	s.Put([]byte(versionKey), []byte("99"))
	must(t, s.Commit())
	s.spill()
	must(t, s.Close())
	if _, err := Open("db", fs); err == nil || !strings.Contains(err.Error(), "disk format 99") {
		t.Errorf("got %v", err)
	}
}

func TestTurnWithoutWritesNeedsNoSync(t *testing.T) {
	s := open(t, "db", vfs.NewMem())
	defer s.Close()
	s.Put([]byte("a"), nil)
	must(t, s.Commit())
	if s.Synced() {
		t.Error("synced without a sync")
	}
	must(t, s.Sync())
	s.Get([]byte("a"))
	must(t, s.Commit())
	if !s.Synced() {
		t.Error("a read made the store dirty")
	}
}

// crashable keeps a crash and a link apart, since MemFS deadlocks if they meet.
type crashable struct {
	*vfs.MemFS
	mu sync.Mutex
}

func newCrashable() *crashable { return &crashable{MemFS: vfs.NewCrashableMem()} }

func (c *crashable) Link(from, to string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.MemFS.Link(from, to)
}

func (c *crashable) CrashClone(config vfs.CrashCloneCfg) *crashable {
	c.mu.Lock()
	defer c.mu.Unlock()
	return &crashable{MemFS: c.MemFS.CrashClone(config)}
}

// unlocked stands for the lock that a dead process no longer holds.
type unlocked struct{ vfs.FS }

func (unlocked) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// Pebble takes damage to its manifest for a torn write, and goes back to the tables that it had before.
func TestRotInTheManifestIsNeverSilent(t *testing.T) {
	fs := newCrashable()
	for run := range 2 {
		s := open(t, "db", fs)
		for i := range 3 {
			s.Put(fmt.Appendf(nil, "a%d%d", run, i), []byte("synced"))
			if must(t, errors.Join(s.Commit(), s.Sync())); i == 1 {
				s.spill()
			}
		}
		want := dumpAll(s)
		must(t, s.Close())
		names, err := fs.List("db")
		must(t, err)
		names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") })
		manifest := fs.PathJoin("db", slices.Max(names))
		file, err := fs.UnsafeGetFileDataBuffer(manifest)
		must(t, err)
		for at := 0; at < len(file); at += 7 {
			rotten := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(5, 5))})
			file, err := rotten.UnsafeGetFileDataBuffer(manifest)
			must(t, err)
			file[at] ^= 1
			if after, err := Open("db", rotten); err == nil {
				if dumpAll(after) != want && after.Err() == nil {
					t.Errorf("run %d: damage at byte %d of %d lost synced writes in silence", run, at, len(file))
				}
				_ = after.Close()
			}
		}
	}
}
