package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

// cache is the directory of a build cache. Each bug is built in a clone that is then removed,
// because the builds of a whole run would leave tens of gigabytes in a shared cache.
type cache string

// warmCache returns a cache that holds the bugs' test packages, built without any bug.
func warmCache(bugs []mutant) (cache, error) {
	dir, err := filepath.Abs("bin/mutants/warm")
	if err != nil {
		return "", err
	}
	args := []string{"test", "-vet=off", "-run", "^$"}
	for _, m := range bugs {
		if !slices.Contains(args, m.by.pkg) {
			args = append(args, m.by.pkg)
		}
	}
	if output, err := cache(dir).command(args...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("the tests do not build: %w\n%s", err, output)
	}
	return cache(dir), nil
}

// command returns a run of the go command that uses the cache.
func (c cache) command(args ...string) *exec.Cmd {
	cmd := exec.Command("go", args...)
	cmd.Env = append(os.Environ(), "GOCACHE="+string(c))
	return cmd
}

// clone returns a cache of hard links to the entries of c. The caller removes it, even after an error.
func (c cache) clone() (cache, error) {
	dir, err := os.MkdirTemp(filepath.Dir(string(c)), "clone")
	if err != nil {
		return "", err
	}
	return cache(dir), fs.WalkDir(os.DirFS(string(c)), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir():
			err = os.MkdirAll(filepath.Join(dir, name), 0o700)
		default:
			err = os.Link(filepath.Join(string(c), name), filepath.Join(dir, name))
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // The go command has just trimmed the entry.
		}
		return err
	})
}
