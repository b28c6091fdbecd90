package store

import (
	"bufio"
	"errors"
	"strings"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/lanternet/lanternet/internal/daemon/rawio"
)

const (
	// The log may hold up the whole process while its syncs take less than
	// quickSync each, and less than one part in quietShare of the time.
	quickSync  = 20 * time.Millisecond
	quietShare = 8
	// growthBytes of zeros are written ahead of a log that has reached the end of its file.
	growthBytes = 1 << 20
)

// Disk returns the real file system.
func Disk() vfs.FS { return disk{vfs.Default} }

type disk struct{ vfs.FS }

func (d disk) Unwrap() vfs.FS { return d.FS }

// Open spares the scheduler the reads that need not wait, which are nearly all.
func (d disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return cachedFile{file, file.Fd()}, nil
}

type cachedFile struct {
	vfs.File
	fd uintptr
}

func (f cachedFile) ReadAt(p []byte, offset int64) (int, error) {
	if rawio.ReadCached(f.fd, p, offset) {
		return len(p), nil
	}
	return f.File.ReadAt(p, offset)
}

// Create gathers a table's writes, which Pebble makes a block at a time.
func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return tableFile{file, bufio.NewWriterSize(file, writeBytes)}, nil
}

type tableFile struct {
	vfs.File
	out *bufio.Writer
}

func (f tableFile) Write(p []byte) (int, error) { return f.out.Write(p) }
func (f tableFile) Sync() error                 { return errors.Join(f.out.Flush(), f.File.Sync()) }
func (f tableFile) SyncData() error             { return errors.Join(f.out.Flush(), f.File.SyncData()) }
func (f tableFile) Close() error                { return errors.Join(f.out.Flush(), f.File.Close()) }

// SyncTo is only a hint to start writing, and must not claim to cover what is still gathered.
func (f tableFile) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

// OpenReadWrite is used for the log alone.
func (d disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	// Skipping the kernel's cache saves a third of a sync's work. Not every file system can.
	_ = rawio.Direct(file.Fd())
	return &logFile{File: file, fd: file.Fd(), size: info.Size()}, nil
}

// aligned returns memory that the disk can be written from directly.
func aligned(size int) []byte {
	buf := make([]byte, size+blockBytes)
	return buf[-uintptr(unsafe.Pointer(&buf[0]))%blockBytes:][:size]
}

// logFile waits for a quick and seldom used disk on the spot, which costs much
// less than letting another thread run meanwhile. A busy or slow disk is waited
// for in the ordinary way, so that the node goes on relaying.
//
// It takes only whole blocks, from aligned memory.
type logFile struct {
	vfs.File
	fd       uintptr
	at, size int64
	dirty    bool
	pace
}

func (f *logFile) Write(p []byte) (n int, err error) {
	if !f.dirty {
		f.dirty = true
		f.begin(time.Now())
	}
	if f.at += int64(len(p)); f.at > f.size {
		// A write that lengthens the file costs its sync two more, so few should.
		if err := f.grow(); err != nil {
			return 0, err
		}
	}
	if !f.quiet {
		return f.File.Write(p)
	}
	if n, err = rawio.Write(f.fd, p); err != nil && !noRoom(err) || n == len(p) {
		return n, err
	}
	rest, err := f.File.Write(p[n:])
	return n + rest, err
}

func (f *logFile) grow() error {
	// Mapped zeros take no memory, and leave no garbage.
	zeros, err := unix.Mmap(-1, 0, growthBytes, unix.PROT_READ, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	f.size = f.at + growthBytes
	_, err = f.WriteAt(zeros, f.at)
	return errors.Join(err, unix.Munmap(zeros))
}

func (f *logFile) SyncData() error {
	f.dirty = false
	defer func() { f.end(time.Now()) }()
	if f.quiet {
		return rawio.SyncData(f.fd)
	}
	return f.File.SyncData()
}

// pace judges, from the writes so far, whether the next may be waited for on the spot.
type pace struct {
	quiet        bool
	began, ended time.Time
	credit       time.Duration
}

func (p *pace) begin(now time.Time) {
	took := p.ended.Sub(p.began)
	p.credit = min(max(p.credit-took+now.Sub(p.began)/quietShare, -quickSync), quickSync)
	p.quiet, p.began = !p.ended.IsZero() && took < quickSync && p.credit > 0, now
}

func (p *pace) end(now time.Time) { p.ended = now }
