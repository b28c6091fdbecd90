package client

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// copiesDir has the content of each letter of several parts that has not ended.
	copiesDir = "sending"
	// unfinishedCopy ends the name of a copy that is being written. So a backup has a copy whole, or not at all.
	unfinishedCopy = ".new"
	maxFileParts   = mail.MaxFile/mail.PartSize + 1
)

// ErrCopyLost ends a file whose copy is not in the client's directory. The user has deleted the copy, or the directory
// is a backup during which the file was saved or ended. The file arrives only if the original directory has sent it.
var ErrCopyLost error = copyLost{}

type copyLost struct{}

func (copyLost) Error() string { return "the client's directory no longer has the file's content" }

// Unwrap makes it a conflict too, which applications already take as "may have arrived".
func (copyLost) Unwrap() error { return mail.ErrConflict }

// fileCopy is the client's own copy of a content, which letters to several recipients may share.
type fileCopy struct {
	name    uint64
	path    string        // is empty if the client has no directory
	content io.ReaderAt   // nil if the copy is lost
	sums    []quorum.Hash // of the parts, if there are several

	// first is the first part's plaintext, if the letters of one SendAll share it.
	first []byte

	users  atomic.Int32 // its maker, and each transfer
	needed atomic.Bool  // by a letter that outlasts the client
}

// newCopy returns a copy that has no content yet. The caller is its first user.
func newCopy(dir string, name uint64) *fileCopy {
	f := &fileCopy{name: name}
	if dir != "" {
		f.path = filepath.Join(dir, copiesDir, fmt.Sprintf("%016x", name))
	}
	f.users.Add(1)
	return f
}

// release ends one use. The last use closes the copy, and removes it unless a letter still needs it.
func (f *fileCopy) release(needed bool) {
	if needed {
		f.needed.Store(true)
	}
	switch last := f.users.Add(-1) == 0; {
	case last && f.needed.Load():
		f.close()
	case last:
		f.remove()
	}
}

// write reads the content: into memory if it has one part, and else into a file. It stops beyond mail.MaxFile.
func (f *fileCopy) write(content io.Reader) (size int64, err error) {
	start, err := io.ReadAll(io.LimitReader(content, mail.MaxSingle+1))
	if err != nil || len(start) <= mail.MaxSingle {
		f.content = bytes.NewReader(start)
		return int64(len(start)), err
	}
	file, err := f.create()
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	f.content = file
	size, err = f.sum(io.TeeReader(io.MultiReader(bytes.NewReader(start), content), file))
	if err == nil && f.path != "" {
		err = f.publish(file)
	}
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrNotSaved, err)
	}
	return size, nil
}

func (f *fileCopy) create() (*os.File, error) {
	if f.path == "" {
		return namelessFile("")
	}
	if err := rawio.MakeDir(filepath.Dir(f.path), 0o700); err != nil {
		return nil, err
	}
	defer rawio.Inherit(f.path + unfinishedCopy)
	return rawio.Create(f.path+unfinishedCopy, 0o600)
}

// publish syncs a file that create has made, and gives it its name.
func (f *fileCopy) publish(file *os.File) error {
	dir := filepath.Dir(f.path)
	return errors.Join(
		file.Sync(), rawio.Replace(file.Name(), f.path), rawio.SyncDir(dir), rawio.SyncDir(filepath.Dir(dir)))
}

// sum notes the hash of each part of a content. It stops beyond mail.MaxFile.
func (f *fileCopy) sum(content io.Reader) (size int64, err error) {
	var part bytes.Buffer
	for size <= mail.MaxFile {
		part.Reset()
		n, err := part.ReadFrom(io.LimitReader(content, mail.PartSize))
		if n > 0 {
			f.sums, size = append(f.sums, sha256.Sum256(part.Bytes())), size+n
		}
		if err != nil || n < mail.PartSize {
			return size, err
		}
	}
	return size, nil
}

// sumIfWhole notes the hashes of a copy that has none, unless it is lost or has the wrong size.
func (f *fileCopy) sumIfWhole(e *mail.Envelope) error {
	if f.content == nil {
		return nil
	}
	size, err := f.sum(io.NewSectionReader(f.content, 0, e.Size+1))
	if err != nil || size != e.Size {
		f.sums = nil
	}
	return err
}

// sumLate saves the hashes of a file whose copy was not whole when it was migrated, if it is whole now.
func (p *post) sumLate() error {
	if len(p.copy.sums) > 0 {
		return nil
	}
	if err := p.copy.sumIfWhole(p.opening.Envelope); err != nil || len(p.copy.sums) == 0 {
		return err
	}
	p.save(wire.Encode(wire.Func(p.code)))
	p.c.store.add(nil) // no record of the machine need follow
	return p.c.store.sync()
}

// restoreCopy gives a restored file its copy. The first file that uses a copy opens and checks it, and adds it to those
// that are known, by path.
func (p *post) restoreCopy(known map[string]*fileCopy) error {
	kept := newCopy(p.c.config.Dir, p.copy.name)
	if shared := known[kept.path]; shared != nil {
		p.copy = shared
		return nil
	}
	kept.sums, p.copy, known[kept.path] = p.copy.sums, kept, kept
	if err := errors.Join(kept.open(), p.sumLate()); err != nil || p.c.config.Hold {
		return err
	}
	if err := kept.check(p.opening.Envelope); !errors.Is(err, ErrCopyLost) {
		return err
	}
	return nil
}

// open finds the copy that an earlier client has written, unless that is lost.
func (f *fileCopy) open() error {
	file, err := os.Open(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		f.content = file
	}
	return err
}

// part returns a part, if that is as it was written.
func (f *fileCopy) part(e *mail.Envelope, index int) (mail.Part, error) {
	if f.content == nil {
		return mail.Part{}, ErrCopyLost
	}
	offset, size := e.Extent(index)
	data := make([]byte, size)
	n, err := f.content.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return mail.Part{}, err
	}
	sound := e.Parts() == 1 || index < len(f.sums) && f.sums[index] == sha256.Sum256(data[:n])
	if n < size || !sound {
		const text = "%w: %s is no longer the content of %q, which is being sent; " +
			"copy that content there again, or delete the copy to give the file up"
		return mail.Part{}, fmt.Errorf(text, ErrDamaged, f.path, e.Name)
	}
	return mail.Part{Envelope: *e, Index: index, Bytes: data}, nil
}

// check reads all parts.
func (f *fileCopy) check(e *mail.Envelope) (err error) {
	for index := 0; index < e.Parts() && err == nil; index++ {
		_, err = f.part(e, index)
	}
	return err
}

func (f *fileCopy) close() {
	if file, ok := f.content.(*os.File); ok {
		_ = file.Close() // it is synced, or not needed
	}
}

// remove frees the content's file, if it has one. A copy that is left is removed at the next Open.
func (f *fileCopy) remove() {
	f.close()
	if _, ok := f.content.(*os.File); ok && f.path != "" {
		_, _ = os.Remove(f.path), os.Remove(f.path+unfinishedCopy)
	}
}

// sweepCopies removes a directory's copies but for those at some paths.
func sweepCopies(dir string, needed map[string]*fileCopy) {
	dir = filepath.Join(dir, copiesDir)
	copies, _ := os.ReadDir(dir) // with no directory there are none
	for _, entry := range copies {
		if path := filepath.Join(dir, entry.Name()); needed[path] == nil {
			_ = os.Remove(path) // which only saves room
		}
	}
}

// Intact checks the client's copy of a file that is held, and fails with ErrDamaged or ErrCopyLost. It returns nil for
// any other message. With Config.Hold, Open leaves this check to the application, which can withdraw the file.
func (s *Sending) Intact() error {
	if s.post == nil || s.post.parts() == 1 {
		return nil
	}
	return s.post.copy.check(s.post.opening.Envelope)
}

// Mend writes the copy of a file again, for one that is held and is not Intact. It fails like that for other content.
func (s *Sending) Mend(content io.Reader) error {
	if s.Intact() == nil {
		return nil
	}
	kept := s.post.copy
	mended := fileCopy{path: kept.path}
	kept.close() // Windows replaces no file that is open. Nothing reads the copy of a file that is held.
	if _, err := mended.write(content); err != nil {
		mended.remove()
		s.stream.c.driver.mu.Lock()
		defer s.stream.c.driver.mu.Unlock()
		kept.content = nil
		return errors.Join(err, kept.open())
	}
	s.stream.c.driver.mu.Lock()
	kept.content = mended.content
	err := s.post.sumLate()
	s.stream.c.driver.mu.Unlock()
	if err != nil {
		return err
	}
	return s.Intact()
}
