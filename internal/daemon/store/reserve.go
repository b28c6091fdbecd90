package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// The reserve is enough to start after a crash, and to take acknowledgements and hand over for a long time.
	// It is let go in pieces, since whatever has filled the disk may take all that is not used at once.
	reservePieces     = 16
	reservePieceBytes = 2 << 20
	// A disk is full once less than an eighth of it is free, within these bounds. That is for what is still in memory, and for compactions.
	leastFree, mostFree = 32 << 20, 256 << 20
	// A write that has no room is tried again this often.
	retryEvery = time.Second
)

// errPutOff ends a compaction that has no room. That frees what it has written, and it is tried again later.
var errPutOff = errors.New("there is no room for a compaction")

func noRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Reserve is room on the disk that a node holds in empty files, so that it can go on when the rest is full.
// A write that finds no room gets it from there, and once all is used, waits until there is some.
type Reserve struct {
	ctx context.Context
	fs  vfs.FS
	dir string
	log *slog.Logger

	mu    sync.Mutex
	whole bool

	written atomic.Int64
	changed chan struct{}
	waiting atomic.Pointer[time.Time] // since when a write has waited for room, or nil
}

// NewReserve takes as much of a reserve as there is room for, in dir. No write waits beyond the end of ctx. A nil fs is the real one.
func NewReserve(ctx context.Context, dir string, fs vfs.FS, log *slog.Logger) *Reserve {
	if fs == nil {
		fs = system
	}
	r := &Reserve{ctx: ctx, fs: fs, dir: dir, log: log, changed: make(chan struct{}, 1)}
	r.refill()
	return r
}

// FS returns the file system on which to open the store.
func (r *Reserve) FS() vfs.FS {
	if r.fs == system {
		return disk{patientFS{r.fs, r}} // in this order, since a buffer never writes again after an error
	}
	return patientFS{r.fs, r}
}

// Changed is ready when enough has been written, or drawn, for another Look to be due.
func (r *Reserve) Changed() <-chan struct{} { return r.changed }

func (r *Reserve) change() {
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

func (r *Reserve) wrote(bytes int) {
	if r.written.Add(int64(bytes)) >= reservePieceBytes {
		r.written.Store(0)
		r.change()
	}
}

// Look takes back what it can of the reserve. It returns how many bytes the disk takes before it is too full for new
// mail, which is zero for a full one, and whether some of the reserve is spent too.
func (r *Reserve) Look() (spare int64, spent bool) {
	if !r.refill() {
		return 0, true
	}
	usage, err := r.fs.GetDiskUsage(r.dir)
	if err != nil {
		return math.MaxInt64, false
	}
	margin := min(max(usage.TotalBytes/8, leastFree), mostFree)
	return int64(min(max(usage.AvailBytes, margin)-margin, math.MaxInt64)), false
}

// refill reports whether the reserve is whole. A file system that cannot set room aside has none, and its writes only wait.
func (r *Reserve) refill() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.whole {
		return true
	}
	err := r.fs.MkdirAll(r.dir, 0o700)
	for i := 0; i < reservePieces && err == nil; i++ {
		var file vfs.File
		if file, err = r.fs.OpenReadWrite(r.fs.PathJoin(r.dir, fmt.Sprintf("%02d", i)), vfs.WriteCategoryUnspecified); err == nil {
			err = errors.Join(file.Preallocate(0, reservePieceBytes), file.Close())
		}
	}
	r.whole = !noRoom(err)
	return r.whole
}

// draw frees a piece, unless no more than some are left.
func (r *Reserve) draw(leave int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.whole = false
	r.change()
	pieces, _ := r.fs.List(r.dir)
	return len(pieces) > leave && r.fs.Remove(r.fs.PathJoin(r.dir, slices.Max(pieces))) == nil
}

// Waited returns how long a write has been waiting for room, or zero if none is.
func (r *Reserve) Waited() time.Duration {
	if since := r.waiting.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// Insist repeats a write beside the store for as long as it fails for lack of room.
func (r *Reserve) Insist(write func() error) error { return r.insist(false, write) }

// insist repeats a step for as long as it fails for lack of room. Nothing waits for a compaction, so that may use only half of the reserve.
func (r *Reserve) insist(compaction bool, step func() error) error {
	for waited := false; ; {
		err := step()
		switch {
		case !noRoom(err):
			if waited && err == nil {
				r.log.Info("the disk has room again")
			}
			return err
		case compaction:
			if !r.draw(reservePieces / 2) {
				return errPutOff
			}
		case !r.draw(0):
			r.waiting.CompareAndSwap(nil, new(time.Now()))
			if !waited {
				defer r.waiting.Store(nil)
				r.log.Error("the disk and the node's reserve are full, so it signs nothing until there is room", "err", err)
			}
			waited = true
			select {
			case <-time.After(retryEvery):
			case <-r.ctx.Done():
				return err
			}
		}
	}
}

// patientFS insists on all that takes room. It never repeats a sync: after one has failed, the kernel may have dropped what was written.
type patientFS struct {
	vfs.FS
	reserve *Reserve
}

func (p patientFS) Unwrap() vfs.FS { return p.FS }

func (p patientFS) open(category vfs.DiskWriteCategory, open func() (vfs.File, error)) (vfs.File, error) {
	f := patientFile{reserve: p.reserve, compaction: category == "pebble-compaction"}
	if err := p.reserve.insist(f.compaction, func() (err error) {
		f.File, err = open()
		return err
	}); err != nil {
		return nil, err
	}
	return f, nil
}

func (p patientFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.open(category, func() (vfs.File, error) { return p.FS.Create(name, category) })
}

func (p patientFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return p.open(category, func() (vfs.File, error) { return p.FS.OpenReadWrite(name, category, options...) })
}

func (p patientFS) Link(from, to string) error {
	return p.reserve.insist(false, func() error { return p.FS.Link(from, to) })
}

func (p patientFS) Rename(from, to string) error {
	return p.reserve.insist(false, func() error { return p.FS.Rename(from, to) })
}

func (p patientFS) MkdirAll(dir string, mode os.FileMode) error {
	return p.reserve.insist(false, func() error { return p.FS.MkdirAll(dir, mode) })
}

func (p patientFS) Lock(name string) (lock io.Closer, err error) {
	err = p.reserve.insist(false, func() (err error) {
		lock, err = p.FS.Lock(name)
		return err
	})
	return lock, err
}

type patientFile struct {
	vfs.File
	reserve    *Reserve
	compaction bool
}

func (f patientFile) Write(p []byte) (done int, err error) {
	err = f.reserve.insist(f.compaction, func() error {
		n, err := f.File.Write(p[done:])
		done += max(n, 0)
		return err
	})
	f.reserve.wrote(done)
	return done, err
}

func (f patientFile) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.reserve.insist(f.compaction, func() (err error) {
		n, err = f.File.WriteAt(p, offset)
		return err
	})
	f.reserve.wrote(n)
	return n, err
}
