package store

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A copy in place keeps the names and the inodes, so only the log's content shows it. Reading costs as much as a sync.
// So the log is read back before a write only if its file has changed since the last, and otherwise at each look.

// tail is what the log's present segment must still hold.
type tail struct {
	file    vfs.File // nil before the first write
	path    string
	changed time.Time // after the last write
	// A copy that is made during a write leaves the later blocks alone. So a block stays in the check until it has been
	// read back once.
	unread, last written
	read         bool // both have been read back since the last write
}

// written is a block of the log. Its zero value is none.
type written struct {
	end int64
	sum uint64
}

var blockSeed = maphash.MakeSeed()

// writtenAt describes the last of some blocks, which end at an offset.
func writtenAt(end int, blocks []byte) written {
	return written{int64(end), maphash.Bytes(blockSeed, blocks[len(blocks)-blockBytes:])}
}

// beforeWrite demands that nobody else has written over the log.
func (c *census) beforeWrite() error {
	c.checking.Lock()
	defer c.checking.Unlock()
	return c.checkTail(false)
}

// afterWrite takes the last block that has been synced.
func (c *census) afterWrite(file vfs.File, path string, block written) (err error) {
	c.checking.Lock()
	defer c.checking.Unlock()
	t := &c.tail
	if t.file, t.path, t.last, t.read = file, path, block, false; t.unread == (written{}) {
		t.unread = block
	}
	t.changed, err = c.changed(path)
	return err
}

// dropTail comes before the log closes its file.
func (c *census) dropTail() {
	c.checking.Lock()
	defer c.checking.Unlock()
	c.tail = tail{}
}

// checkTail reads the log back if its file has changed since the last write, or in any case.
func (c *census) checkTail(anyway bool) error {
	t := &c.tail
	if t.file == nil {
		return nil
	}
	if changed, err := c.changed(t.path); err != nil || changed.Equal(t.changed) && !anyway {
		return err
	}
	buf := aligned(blockBytes)
	for block := range map[written]bool{t.unread: true, t.last: true} {
		n, err := t.file.ReadAt(buf, block.end-blockBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if n < blockBytes || maphash.Bytes(blockSeed, buf) != block.sum {
			return fmt.Errorf("%s: %w", t.path, ErrGone)
		}
	}
	t.unread, t.read = t.last, true
	return nil
}
