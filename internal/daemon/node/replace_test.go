package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain/chaintest"
)

func TestAFileIsReplacedAsIfInPlace(t *testing.T) {
	dir := t.TempDir()
	target, link, pipe := filepath.Join(dir, "target"), filepath.Join(dir, "link"), filepath.Join(dir, "pipe")
	err := errors.Join(os.WriteFile(target, nil, 0o600), os.Chmod(target, 0o640), os.Symlink("target", link),
		syscall.Mkfifo(pipe, 0o600), ReplaceFile(link, []byte("new")))
	if err != nil {
		t.Fatal(err)
	}
	content, _ := os.ReadFile(target)
	if info, _ := os.Stat(target); string(content) != "new" || info.Mode() != 0o640 {
		t.Errorf("the link's target has %q, with the mode %v", content, info.Mode())
	}
	if ReplaceFile(pipe, nil) == nil {
		t.Error("a pipe was replaced")
	}
}

// A file in the directory's place stands for a disk that is full for a while.
func TestARevisionAndAnAddressAreSavedOnceTheyCanBe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, dir := chaintest.New(chaintest.Config{}), Dir(filepath.Join(t.TempDir(), "node"))
		f, place := newNetworkFile(dir, b.Network, slog.New(slog.DiscardHandler)), address.Address{1}
		b.Revise()
		turn := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
			f.update(b.Network)
			f.keepPlace(place)
		}
		turn(os.WriteFile(string(dir), nil, 0o600))
		time.Sleep(30 * time.Second)
		turn(os.Remove(string(dir)))
		if saved, err := dir.Network(); err != nil || saved.LatestID() != b.Network.LatestID() || dir.place() == nil {
			t.Errorf("the revision or the address %v is not saved: %v", dir.place(), err)
		}
	})
}
