package client

import (
	"errors"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

// spool keeps the parts of incoming files out of memory. It is one file with no name, in blocks of mail.PartSize, so
// strangers cannot use up the descriptors, and a crash leaves nothing behind. The network has the lasting copy.
type spool struct {
	dir string // or else the system's temporary one

	mu     sync.Mutex
	file   *os.File // is closed by the collector, since letters may outlast their client
	blocks int64
	free   []int64
}

// namelessFile returns a file that goes when it is closed.
func namelessFile(dir string) (*os.File, error) {
	file, err := rawio.CreateTemp(dir, "lanternet-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (s *spool) take() (block int64, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file == nil {
		if s.file, err = namelessFile(s.dir); err != nil {
			return 0, err
		}
	}
	if last := len(s.free) - 1; last >= 0 {
		block, s.free = s.free[last], s.free[:last]
		return block, nil
	}
	s.blocks++
	return s.blocks - 1, nil
}

func (s *spool) giveBack(blocks *[]int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free = append(s.free, *blocks...)
	if int64(len(s.free)) == s.blocks && s.file.Truncate(0) == nil {
		s.blocks, s.free = 0, nil
	}
}

// spooled is one file's content. Its blocks are given back once nothing refers to it.
type spooled struct {
	spool  *spool
	blocks []int64
	own    *[]int64 // those that it does not share
	origin *spooled // keeps the others
}

func (s *spool) newContent() *spooled {
	f := &spooled{spool: s, own: new([]int64)}
	runtime.AddCleanup(f, s.giveBack, f.own)
	return f
}

// Branch returns content that starts with f's present parts. The two grow apart.
func (f *spooled) Branch() clientcore.Content {
	branch := f.spool.newContent()
	branch.blocks, branch.origin = slices.Clone(f.blocks), f
	return branch
}

func (f *spooled) Parts() int { return len(f.blocks) }

func (f *spooled) Add(part []byte) error {
	defer runtime.KeepAlive(f)
	block, err := f.spool.take()
	if err != nil {
		return err
	}
	f.blocks, *f.own = append(f.blocks, block), append(*f.own, block)
	_, err = f.spool.file.WriteAt(part, block*mail.PartSize)
	return err
}

// ReadAt implements io.ReaderAt, for reads within the content's size.
func (f *spooled) ReadAt(p []byte, offset int64) (read int, err error) {
	defer runtime.KeepAlive(f)
	for read < len(p) && err == nil {
		index, within := offset/mail.PartSize, offset%mail.PartSize
		if index >= int64(f.Parts()) {
			return read, io.EOF
		}
		var n int
		piece := p[read:min(len(p), read+mail.PartSize-int(within))]
		n, err = f.spool.file.ReadAt(piece, f.blocks[index]*mail.PartSize+within)
		read, offset = read+n, offset+int64(n)
	}
	return read, err
}
