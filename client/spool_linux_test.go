package client_test

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// namelessBytes sums the sizes of the spools in a directory.
func namelessBytes(dir string) (sum int64) {
	descriptors, _ := filepath.Glob("/proc/self/fd/*")
	for _, descriptor := range descriptors {
		path, _ := os.Readlink(descriptor)
		info, err := os.Stat(descriptor)
		if err == nil && strings.Contains(path, filepath.Join(dir, "lanternet-")) {
			sum += info.Size()
		}
	}
	return sum
}

func TestAnswersKeepNoCopiesOfOtherFiles(t *testing.T) {
	inWorld(t, func(w *world) {
		const unread, searches = 1 << 20, 12
		sender, dir := w.open(client.Config{Secret: alice()}), w.TempDir()
		w.receiptOf(w.postFile(sender, mail.Envelope{}, noise(unread)))
		c := w.open(client.Config{Secret: bob(), Dir: dir})
		for id := byte(1); id <= searches; id++ {
			w.answer(sender, id, noise(mail.MaxSingle+1))
			_, err := c.FindReply(w.within(time.Minute), sender.Identity(), quorum.Hash{id})
			w.must(err)
			runtime.GC()
		}
		// The collector gives room back in its own time, so the bound allows for several copies.
		if used := namelessBytes(dir); used == 0 || used >= searches*unread {
			w.Errorf("after %d searches past a file of %d bytes, %d are in use", searches, unread, used)
		}
	})
}
