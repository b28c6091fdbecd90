package knownbug

import (
	"io/fs"
	"os"
	"slices"
	"testing"
)

func TestEachTestThatABugsFileNamesExists(t *testing.T) {
	const name = `((?:Test|Fuzz|Benchmark)[A-Z]\w*)`
	root := os.DirFS(top)
	declared := ids(t, root, `(?m)^func `+name, testFiles(t, root)...)
	bugs, err := fs.Glob(root, "journal/bugs/*.md")
	if len(bugs) == 0 {
		t.Fatalf("no bug has a file: %v", err)
	}
	for _, bug := range bugs {
		for _, test := range ids(t, root, `\b`+name, bug) {
			if !slices.Contains(declared, test) {
				t.Errorf("%s names %s, which does not exist", bug, test)
			}
		}
	}
}
