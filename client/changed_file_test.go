package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// rewritten is a file over which another program writes after each read.
type rewritten struct{ *os.File }

func (r rewritten) Read(p []byte) (int, error) {
	n, err := r.File.Read(p)
	if _, failure := r.WriteAt([]byte("new"), 0); failure != nil {
		return n, failure
	}
	return n, err
}

func TestAFileThatChangesWhileItIsReadIsNotSent(t *testing.T) {
	inWorld(t, func(w *world) {
		c := w.open(client.Config{Secret: alice(), Dir: t.TempDir()})
		for _, size := range []int{100, 3 * mail.PartSize} {
			path, old := filepath.Join(t.TempDir(), "report"), time.Now().Add(-time.Hour)
			w.check(errors.Join(os.WriteFile(path, noise(size), 0o600), os.Chtimes(path, old, old)))
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			w.check(err)
			_, err = c.Post(w.Context(), client.IdentityOf(bob()), mail.Envelope{Name: "report"}, rewritten{file})
			if !errors.Is(err, client.ErrFileChanged) || len(c.Pending()) > 0 {
				w.Errorf("a file of %d bytes gave %v, and %d letters are pending", size, err, len(c.Pending()))
			}
			w.check(file.Close())
		}
	})
}
