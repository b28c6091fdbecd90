package node

import (
	"os"
	"testing"

	"github.com/lanternet/lanternet/quorum"
)

func TestOnlyAKeyThatWasMadeInADirectoryIsNeverSeated(t *testing.T) {
	dir := Dir(t.TempDir())
	made, err := dir.Identity()
	if err != nil || !dir.neverSeated(made.Public()) {
		t.Fatalf("a new key has no mark, and the error is %v", err)
	}
	backup := quorum.GenerateSecret()
	if err := os.Remove(dir.KeyFile()); err != nil {
		t.Fatal(err)
	}
	if err := dir.SaveIdentity(backup); err != nil {
		t.Fatal(err)
	}
	if read, err := dir.Identity(); err != nil || dir.neverSeated(read.Public()) {
		t.Errorf("a key from a backup has the mark, and the error is %v", err)
	}
}
