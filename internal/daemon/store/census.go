package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternet/lanternet/internal/daemon/rawio"
)

// draftName is that of a table that Pebble has yet to take.
const draftName = "draft.sst"

// clockTick bounds how long the kernel goes on giving changed directories the same time.
const clockTick = 20 * time.Millisecond

// ErrGone says that the files of an open store were deleted, moved or replaced.
var ErrGone = errors.New("the store's files were deleted, moved or replaced while it was open")

// census is a file system that knows which files the next start will need. An open file that has lost its name still
// takes writes and syncs, so only a look at the directory shows that what was synced will be found again.
//
// A name is added after its file is made, and dropped before that is removed. So each name in needed is on the disk.
type census struct {
	vfs.FS
	dir string

	mu     sync.Mutex
	needed map[string]bool

	checking  sync.Mutex
	inodes    map[string]inode       // of the directory and the log
	audited   time.Time              // the directory's time at the last audit, if no later change can have the same
	manifests map[string]fs.FileInfo // as the last audit found them
	tail      tail
}

type inode struct{ device, number uint64 }

// inodeOf is zero for a file in memory.
func inodeOf(info fs.FileInfo) inode {
	device, number := rawio.FileID(info)
	return inode{device, number}
}

func newCensus(disk vfs.FS, dir string) *census {
	return &census{FS: disk, dir: dir, needed: map[string]bool{}, inodes: map[string]inode{}}
}

func (c *census) Unwrap() vfs.FS { return c.FS }

// Lock is Pebble's first step, and notes the files of earlier runs.
func (c *census) Lock(path string) (io.Closer, error) {
	lock, err := c.FS.Lock(path)
	if err != nil {
		return nil, err
	}
	names, err := c.List(c.dir)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	for _, name := range names {
		c.add(name)
	}
	return lock, nil
}

func (c *census) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(path, category)
	if err == nil {
		c.add(c.PathBase(path))
	}
	return file, err
}

func (c *census) Link(from, to string) error {
	err := c.FS.Link(from, to)
	if err == nil {
		c.add(c.PathBase(to))
	}
	return err
}

func (c *census) Remove(path string) error {
	c.mu.Lock()
	delete(c.needed, c.PathBase(path))
	c.mu.Unlock()
	return c.FS.Remove(path)
}

// add takes only the kinds of file that a start reads. Pebble renames none of them.
func (c *census) add(name string) {
	table := strings.HasSuffix(name, ".sst") && name != draftName
	if table || strings.HasPrefix(name, "MANIFEST-") || strings.HasPrefix(name, "marker.") {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.needed[name] = true
	}
}

// pin notes which files some paths lead to. They must go on leading there.
func (c *census) pin(paths ...string) error {
	for _, path := range paths {
		info, err := c.Stat(path)
		if err != nil {
			return err
		}
		c.inodes[path] = inodeOf(info)
	}
	return nil
}

// changed returns the time of a pinned file's last change. It makes no call that wakes the scheduler, unless the system
// lacks one. It then returns a time that a copy can set back, so a look relies on no time.
func (c *census) changed(path string) (time.Time, error) {
	if cached, ok := rawio.StatCached(path); ok && c.inodes[path] == (inode{cached.Device, cached.Inode}) {
		return cached.Changed, nil
	}
	info, err := c.statPinned(path)
	if err != nil {
		return time.Time{}, err
	}
	return info.ModTime(), nil
}

// check follows each sync, and audits the files if the directory has changed.
func (c *census) check() error {
	c.checking.Lock()
	defer c.checking.Unlock()
	now := time.Now()
	changed, err := c.changed(c.dir)
	if err != nil || changed.Equal(c.audited) {
		return err
	}
	if err := c.audit(); err != nil {
		return err
	}
	if now.Sub(changed).Abs() > clockTick {
		c.audited = changed
	}
	return nil
}

// look is thorough, and is for every few seconds.
func (c *census) look() error {
	c.checking.Lock()
	defer c.checking.Unlock()
	if err := c.audit(); err != nil {
		return err
	}
	return c.checkTail(!c.tail.read)
}

func (c *census) statPinned(path string) (fs.FileInfo, error) {
	info, err := c.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && inodeOf(info) != c.inodes[path] {
		return nil, fmt.Errorf("%s: %w", path, ErrGone)
	}
	return info, err
}

func (c *census) audit() error {
	for path := range c.inodes {
		if _, err := c.statPinned(path); err != nil {
			return err
		}
	}
	c.mu.Lock()
	unlisted := maps.Clone(c.needed)
	c.mu.Unlock()
	if err := c.auditManifests(unlisted); err != nil {
		return err
	}
	names, _ := c.List(c.dir) // which only spares a stat for each
	for _, name := range names {
		delete(unlisted, name)
	}
	for name := range unlisted {
		path := c.PathJoin(c.dir, name)
		if _, err := c.Stat(path); errors.Is(err, fs.ErrNotExist) && c.needs(name) { // Pebble may have removed it since
			return fmt.Errorf("%s: %w", path, ErrGone)
		}
	}
	return nil
}

// auditManifests demands that each is the same file as before, and no shorter. Pebble only appends to them.
func (c *census) auditManifests(needed map[string]bool) error {
	found := map[string]fs.FileInfo{}
	for name := range needed {
		if !strings.HasPrefix(name, "MANIFEST-") {
			continue
		}
		path := c.PathJoin(c.dir, name)
		info, err := c.Stat(path)
		if err != nil {
			continue // the audit goes on to look for missing files
		}
		if before := c.manifests[name]; before != nil && (inodeOf(info) != inodeOf(before) || info.Size() < before.Size()) {
			return fmt.Errorf("%s: %w", path, ErrGone)
		}
		found[name] = info
	}
	c.manifests = found
	return nil
}

func (c *census) needs(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.needed[name]
}
