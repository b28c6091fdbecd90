// Package sizes keeps the module's types small enough to change.
package sizes

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

// maxMethods is a hard limit. A type that owns one job seldom needs more than 40.
const maxMethods = 100

var receiver = regexp.MustCompile(`(?m)^func \((?:\w+ )?\*?(\w+)`)

func TestNoTypeHasTooManyMethods(t *testing.T) {
	root, methods := os.DirFS("../../.."), map[string]int{}
	count := func(file string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(file) != ".go" || strings.HasSuffix(file, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(root, file)
		for _, match := range receiver.FindAllSubmatch(source, -1) {
			methods[path.Dir(file)+"."+string(match[1])]++
		}
		return err
	}
	for _, folder := range []string{"address", "chain", "client", "cmd", "internal", "mail", "quorum", "tools"} {
		if err := fs.WalkDir(root, folder, count); err != nil {
			t.Fatal(err)
		}
	}
	if methods["chain.Verifier"] == 0 {
		t.Fatal("no methods were found")
	}
	for name, n := range methods {
		if n > maxMethods {
			t.Errorf("%s has %d methods: give one of its jobs to a type of its own", name, n)
		}
	}
}
