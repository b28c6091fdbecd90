package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAStoreWithAFileLostOrCutIsWholeOrDamaged(t *testing.T) {
	sound, keys := t.TempDir(), []string{"a", "b"}
	for _, key := range keys {
		s := open(t, sound, nil)
		s.Put([]byte(key), []byte(key))
		must(t, errors.Join(s.Commit(), s.Close()))
	}
	files, err := os.ReadDir(sound)
	must(t, err)
	for how, harm := range map[string]func(path string) error{
		"lost": os.Remove,
		"cut":  func(path string) error { return os.Truncate(path, 0) },
	} {
		for _, file := range files {
			t.Run(how+"/"+file.Name(), func(t *testing.T) {
				dir := t.TempDir()
				must(t, os.CopyFS(dir, os.DirFS(sound)))
				must(t, harm(filepath.Join(dir, file.Name())))
				s, err := Open(dir, nil)
				if Damaged(err) {
					return
				}
				must(t, err)
				for _, key := range keys {
					if value, _ := s.Get([]byte(key)); string(value) != key {
						t.Errorf("the store opened, and %q is lost", key)
					}
				}
				must(t, s.Close())
			})
		}
	}
}

// The cure for damage is to delete the store, so a missing network file, say, must not pass for it.
func TestAFileMissingElsewhereIsNoDamage(t *testing.T) {
	if _, err := os.ReadFile(filepath.Join(t.TempDir(), "network.json")); Damaged(err) {
		t.Errorf("%v counts as damage", err)
	}
}
