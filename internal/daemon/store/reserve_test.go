package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// smallFS is a disk of some size, in memory.
type smallFS struct {
	*vfs.MemFS
	mu      sync.Mutex
	size    int64
	greedy  bool             // something else takes all that is free, whenever it sees some
	takes   map[string]int64 // by file
	refused int
}

func (d *smallFS) free() int64 {
	free := d.size
	for _, bytes := range d.takes {
		free -= bytes
	}
	return free
}

func (d *smallFS) with(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

func (d *smallFS) fill() { d.with(func() { d.takes["else"] += d.free() }) }

func (d *smallFS) grow(name string, to int64) (err error) {
	d.with(func() {
		if to-d.takes[name] > d.free() {
			d.refused, err = d.refused+1, syscall.ENOSPC
		} else {
			d.takes[name] = max(d.takes[name], to)
		}
	})
	return err
}

func (d *smallFS) GetDiskUsage(string) (usage vfs.DiskUsage, _ error) {
	d.with(func() { usage = vfs.DiskUsage{AvailBytes: uint64(d.free()), TotalBytes: uint64(d.size)} })
	return usage, nil
}

func (d *smallFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.MemFS.Create(name, category)
	return &smallFile{File: file, disk: d, name: name}, err
}

func (d *smallFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.OpenReadWrite(name, category, options...)
	return &smallFile{File: file, disk: d, name: name}, err
}

func (d *smallFS) Link(from, to string) error {
	d.with(func() { d.takes[to], d.takes[from] = d.takes[from], 0 }) // Pebble then removes the first
	return d.MemFS.Link(from, to)
}

func (d *smallFS) Remove(name string) error {
	d.with(func() {
		if delete(d.takes, name); d.greedy {
			d.takes["else"] += d.free()
		}
	})
	return d.MemFS.Remove(name)
}

type smallFile struct {
	vfs.File
	disk *smallFS
	name string
	at   int64
}

func (f *smallFile) Preallocate(offset, length int64) error {
	return f.disk.grow(f.name, offset+length)
}

func (f *smallFile) Write(p []byte) (int, error) {
	if err := f.disk.grow(f.name, f.at+int64(len(p))); err != nil {
		return 0, err
	}
	f.at += int64(len(p))
	return f.File.Write(p)
}

func smallDisk() *smallFS {
	return &smallFS{MemFS: vfs.NewMem(), size: 96 << 20, takes: map[string]int64{}}
}

func openWithReserve(ctx context.Context, t *testing.T, d *smallFS) (*Store, *Reserve) {
	t.Helper()
	r := NewReserve(ctx, "reserve", d, slog.New(slog.DiscardHandler))
	return open(t, "db", r.FS()), r
}

func (r *Reserve) full() bool {
	spare, _ := r.Look()
	return spare == 0
}

func letter(i int) []byte { return fmt.Appendf([]byte{kv.Bodies}, "%05d", i) }

func write(s *Store, i int) error {
	s.Put(letter(i), make([]byte, 64<<10))
	return errors.Join(s.Commit(), s.Sync())
}

func count(s *Store) (letters int) {
	s.Scan([]byte{kv.Bodies}, []byte{kv.Bodies + 1}, func(_, _ []byte) bool { letters++; return true })
	return letters
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for end := time.Now().Add(3 * time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

func TestAStoreGoesOnAndOpensAgainOnADiskThatSomethingElseHasFilled(t *testing.T) {
	t.Parallel()
	d := smallDisk()
	s, r := openWithReserve(t.Context(), t, d)
	if r.full() {
		t.Fatal("an empty disk is full")
	}
	d.fill()
	for i := range 40 {
		must(t, write(s, i))
		if i%20 == 19 {
			must(t, s.Close())
			d.fill()
			s, r = openWithReserve(t.Context(), t, d)
		}
		if !r.full() {
			t.Fatal("the disk is not said to be full")
		}
	}
	d.with(func() { delete(d.takes, "else") })
	if r.full() || count(s) != 40 {
		t.Errorf("with room again, the store has %d letters, and is full: %v", count(s), r.full())
	}
	must(t, s.Close())
}

func TestAWriteWaitsForRoomOnceTheReserveHasGone(t *testing.T) {
	t.Parallel()
	for _, stopped := range []bool{false, true} {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		d := smallDisk()
		s, _ := openWithReserve(ctx, t, d)
		d.with(func() { d.greedy = true })
		d.fill()
		written := make(chan error, 1)
		go func() {
			s.Put(letter(0), make([]byte, 2*segmentRoom)) // more than the log has room for
			written <- errors.Join(s.Commit(), s.Sync())
		}()
		await(t, "the reserve has gone", func() (gone bool) {
			d.with(func() { gone = d.refused > reservePieces })
			return gone
		})
		if len(written) > 0 || s.Synced() {
			t.Fatal("the write has not waited")
		}
		if stopped {
			if stop(); !errors.Is(<-written, syscall.ENOSPC) {
				t.Error("a write that was given up has not failed")
			}
			continue
		}
		d.with(func() { d.greedy, d.takes["else"] = false, 0 })
		must(t, errors.Join(<-written, s.Close()))
	}
}

// robbed opens a store, and then has something else take all the room that there is or will be.
func robbed(t *testing.T) *Store {
	ctx, stop := context.WithCancel(t.Context())
	d := smallDisk()
	s, _ := openWithReserve(ctx, t, d)
	d.with(func() { d.greedy = true })
	d.fill()
	stop() // so that a write which would wait fails instead
	return s
}

// acknowledge syncs so many small writes, as readers cause.
func acknowledge(s *Store, count int) (err error) {
	for i := 0; i < count && err == nil; i++ {
		s.Put(letter(1), []byte{byte(i)})
		err = errors.Join(s.Commit(), s.Sync())
	}
	return err
}

func TestAStoreGoesOnWhileSomethingElseTakesAllThatIsFreed(t *testing.T) {
	t.Parallel()
	s := robbed(t)
	must(t, write(s, 0))
	must(t, acknowledge(s, 1000))
}

func TestAStoreGoesOnForGoodWithoutAnyRoom(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "DK5", "no space left", acknowledge(robbed(t), 5000))
}

// Nothing more is written while the disk is full, so nothing else would bring on a compaction.
func TestDeletingMakesRoomOnADiskThatTheStoreHasFilled(t *testing.T) {
	t.Parallel()
	s, r := openWithReserve(t.Context(), t, smallDisk())
	s.deleted = [2][]byte{} // as after a first Reclaim, which is of everything
	letters := 0
	for ; !r.full(); letters++ {
		must(t, write(s, letters))
	}
	for i := 1; i < letters; i++ {
		s.Delete(letter(i))
	}
	must(t, s.Commit())
	await(t, "there is room", func() bool {
		s.Reclaim()
		must(t, s.Err())
		return s.db.Metrics().Total().TablesSize < 1<<20 && !r.full()
	})
	if count(s) != 1 {
		t.Errorf("%d letters are left", count(s))
	}
	must(t, s.Close())
}

func TestACompactionWithoutRoomLeavesHalfOfTheReserve(t *testing.T) {
	t.Parallel()
	d := smallDisk()
	d.size *= 2
	s, _ := openWithReserve(t.Context(), t, d)
	const letters = 400
	for i := range letters {
		must(t, write(s, i))
	}
	must(t, s.settle())
	must(t, s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	must(t, errors.Join(write(s, 0), write(s, letters-1), s.settle()))
	s.spill()
	must(t, s.settle())
	d.with(func() { d.greedy = true })
	d.fill()
	if err := s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false); !errors.Is(err, errPutOff) {
		t.Fatalf("the compaction got: %v", err)
	}
	d.with(func() { d.greedy = false })
	if pieces, _ := d.List("reserve"); len(pieces) != reservePieces/2 || count(s) != letters {
		t.Errorf("%d pieces and %d letters are left", len(pieces), count(s))
	}
	must(t, errors.Join(write(s, letters), s.Close()))
}

// Something else holds the rest of the disk when the mail is deleted, so the first compaction is put off.
func TestDeletedMailIsFreedThoughTheFirstTryHadNoRoom(t *testing.T) {
	t.Parallel()
	d := smallDisk()
	d.size *= 2
	s, _ := openWithReserve(t.Context(), t, d)
	const letters = 400
	for i := range letters {
		must(t, write(s, i))
	}
	must(t, s.settle())
	s.spill()
	must(t, errors.Join(s.settle(), s.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false)))
	before := s.db.Metrics().Total().TablesSize
	for i := 0; i < letters; i += 4 {
		s.Delete(letter(i))
	}
	must(t, s.Commit())
	s.spill()
	must(t, s.settle())
	await(t, "the old tables have gone, which would make room", func() bool {
		files, _ := d.List("db")
		return len(slices.DeleteFunc(files, func(name string) bool { return !strings.HasSuffix(name, ".sst") })) == int(s.db.Metrics().Total().TablesCount)
	})
	d.fill()
	await(t, "a compaction has been put off", func() bool {
		s.Reclaim()
		return s.db.Metrics().Compact.FailedCount > 0
	})
	d.with(func() { d.takes["else"] -= 24 << 20 })
	await(t, "the room is free", func() bool {
		s.Reclaim()
		must(t, s.Err())
		return s.db.Metrics().Total().TablesSize < before*4/5
	})
	must(t, s.Close())
}
