package store

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternet/lanternet/internal/daemon/rawio"
)

// system is the real file system. What root makes there belongs to the directory's owner.
var system vfs.FS = inheriting{vfs.Default}

type inheriting struct{ vfs.FS }

func (i inheriting) Unwrap() vfs.FS { return i.FS }

func (i inheriting) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer rawio.Inherit(path)
	return i.FS.Create(path, category)
}

func (i inheriting) OpenReadWrite(path string, c vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer rawio.Inherit(path)
	return i.FS.OpenReadWrite(path, c, options...)
}

func (i inheriting) Lock(path string) (io.Closer, error) {
	defer rawio.Inherit(path)
	return i.FS.Lock(path)
}

func (i inheriting) MkdirAll(path string, mode os.FileMode) error { return rawio.MakeDir(path, mode) }
