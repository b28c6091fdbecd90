package rawio

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// No file system links a directory, so one stands for a file on a disk without hard links.
func TestPublishingNeedsNoHardLinkAndReplacesNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "name")
	if err := Publish(t.TempDir(), path); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(path); err != nil {
		t.Fatal(err)
	}
	for _, publish := range []func(draft, path string) error{Publish, renameUnlessTaken} {
		if err := publish(t.TempDir(), path); !errors.Is(err, fs.ErrExist) {
			t.Errorf("a name that is taken gives %v", err)
		}
	}
}
