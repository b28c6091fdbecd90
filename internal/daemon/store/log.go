package store

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// segmentBytes hold 512 small records, which is about a minute at the target load.
	segmentBytes = 4 << 20
	// segmentRoom is set aside in each file, since a segment grows while the tables lack room. Unlike a reserve, which must be freed to be used, nothing else can take it.
	segmentRoom = 2 * segmentBytes
	// writeBytes is the most that goes to the disk in one call.
	writeBytes = 128 << 10
)

// log is two files, written in turn from their starts. Overwriting is the
// point: a sync then has only data to write, and no metadata.
type log struct {
	fs    *census
	dir   string
	epoch epoch

	segment int // 0 or 1
	file    vfs.File
	size    int
	last    [2]uint64 // turn in each segment
	buf     []byte

	// awaited is the turn that the tables must hold before a full segment can give way to the other.
	awaited atomic.Uint64
}

func (l *log) path(segment int) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf("turns-%d", segment))
}

// replay hands over the batches of the turns that the tables lack. A record is written
// only once the one before is synced, so a torn write can only be the last: a gap is corruption.
//
// So is a later run's block. Pebble takes damage to its manifest for a torn write, and goes back
// to older tables without a word. An earlier run's never begins after the turn that ended its epoch.
func (l *log) replay(e epoch, applied uint64, apply func(batch []byte) error) error {
	found, later := map[header]*remains{}, false
	for segment := range 2 {
		if err := l.read(segment, func(block []byte) {
			switch h, index, sound := unseal(block); {
			case !sound:
			case h.epoch != e:
				later = later || h.first > applied
			case h.last > applied:
				if found[h] == nil {
					found[h] = newRemains(h)
				}
				found[h].add(index, block[headerBytes:])
			}
		}); err != nil {
			return err
		}
	}
	if later {
		return fmt.Errorf("the tables are %w: they are older than the log", errCorrupt)
	}
	for _, r := range slices.SortedFunc(maps.Values(found), func(a, b *remains) int { return cmp.Compare(a.first, b.first) }) {
		if r.first > applied+1 {
			return fmt.Errorf("the log is %w: turns %d to %d are unreadable", errCorrupt, applied+1, r.first-1)
		}
		if !r.mend() {
			continue
		}
		if err := apply(r.batch); err != nil {
			return err
		}
		applied = r.last
	}
	return nil
}

func (l *log) read(segment int, visit func(block []byte)) error {
	file, err := l.fs.Open(l.path(segment))
	if err != nil {
		return err
	}
	defer file.Close()
	reader, block := bufio.NewReaderSize(file, 16*blockBytes), make([]byte, blockBytes)
	for {
		if _, err := io.ReadFull(reader, block); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		visit(block)
	}
}

// create makes the files that do not exist yet.
func (l *log) create() error {
	for segment := range 2 {
		_, err := l.fs.Stat(l.path(segment))
		if errors.Is(err, fs.ErrNotExist) {
			var file vfs.File
			if file, err = l.fs.Create(l.path(segment), vfs.WriteCategoryUnspecified); err == nil {
				err = errors.Join(file.Sync(), file.Close())
			}
		}
		if err != nil {
			return err
		}
	}
	dir, err := l.fs.OpenDir(l.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// setAside gives both files their room, as far as the disk has it.
func (l *log) setAside() error {
	for segment := range 2 {
		file, err := l.fs.OpenReadWrite(l.path(segment), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_ = file.Preallocate(0, segmentRoom) // without it the log takes its room as it grows
		if err := file.Close(); err != nil {
			return err
		}
	}
	return nil
}

// write appends a record and syncs it. The tables hold the turns up to flushed.
// A full segment goes on growing for as long as the other is needed.
func (l *log) write(first, last uint64, batch []byte, flushed uint64) error {
	if err := l.fs.beforeWrite(); err != nil {
		return err
	}
	if l.file == nil || l.size >= segmentBytes && flushed >= l.last[1-l.segment] {
		if err := l.turnOver(); err != nil {
			return err
		}
	}
	var end written
	for blocks := range (record{header{l.epoch, first, last, len(batch)}, batch}).blocks(l.buf) {
		if _, err := l.file.Write(blocks); err != nil {
			return err
		}
		l.size += len(blocks)
		end = writtenAt(l.size, blocks)
	}
	if l.last[l.segment] = last; l.size >= segmentBytes {
		l.awaited.Store(l.last[1-l.segment])
	}
	if err := l.file.SyncData(); err != nil {
		return err
	}
	return l.fs.afterWrite(l.file, l.path(l.segment), end)
}

func (l *log) turnOver() (err error) {
	if l.file == nil {
		l.buf = aligned(writeBytes)
	} else if err := l.close(); err != nil {
		return err
	}
	l.segment, l.size = 1-l.segment, 0
	l.file, err = l.fs.OpenReadWrite(l.path(l.segment), vfs.WriteCategoryUnspecified)
	return err
}

func (l *log) close() error {
	if l.file == nil {
		return nil
	}
	l.fs.dropTail()
	return l.file.Close()
}
