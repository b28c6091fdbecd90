package node

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"

	"github.com/lanternet/lanternet/internal/daemon/rawio"
)

// RewriteFile is ReplaceFile for a file that exists, and gives its other hard links the new content too.
// A crash can leave those cut short, but never path.
func RewriteFile(path string, data []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	if info, err := os.Stat(path); err != nil || !rawio.HasOtherNames(info) {
		return ReplaceFile(path, data)
	}
	shared, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return ReplaceFile(path, data) // the other names are not to be written
	}
	defer shared.Close()
	dir := filepath.Dir(path)
	aside := filepath.Join(dir, ".draft"+rand.Text())
	if err := os.Link(path, aside); err != nil {
		return err
	}
	defer os.Remove(aside)
	if err := ReplaceFile(path, data); err != nil {
		return err
	}
	_, err = shared.Write(data)
	if err := errors.Join(err, shared.Truncate(int64(len(data))), shared.Sync()); err != nil {
		return err
	}
	return errors.Join(os.Rename(aside, path), rawio.SyncDir(dir))
}
