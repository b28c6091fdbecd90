package node

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestARewrittenFileKeepsItsOwnerAndItsLinks(t *testing.T) {
	for _, linked := range []bool{false, true} {
		dir, owner := t.TempDir(), 4242
		paths := []string{filepath.Join(dir, "receipt")}
		must(t, os.WriteFile(paths[0], []byte("the old content"), 0o600))
		if os.Chown(paths[0], owner, owner) != nil {
			owner = os.Geteuid()
		}
		if linked {
			paths = append(paths, filepath.Join(dir, "archive"))
			must(t, os.Link(paths[0], paths[1]))
		}
		must(t, RewriteFile(paths[0], []byte("first")))
		must(t, RewriteFile(paths[0], []byte("new")))
		for _, path := range paths {
			info, err := os.Stat(path)
			must(t, err)
			content, _ := os.ReadFile(path)
			if user := int(info.Sys().(*syscall.Stat_t).Uid); user != owner || string(content) != "new" {
				t.Errorf("%s has %q, and belongs to user %d", path, content, user)
			}
		}
		if files, _ := os.ReadDir(dir); len(files) != len(paths) {
			t.Errorf("the directory has %v", files)
		}
	}
}
