package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// ids returns what a pattern's group matches in some files, sorted and without repeats.
func ids(t *testing.T, files fs.FS, pattern string, names ...string) (found []string) {
	t.Helper()
	expression := regexp.MustCompile(pattern)
	for _, name := range names {
		text, err := fs.ReadFile(files, name)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range expression.FindAllSubmatch(text, -1) {
			found = append(found, string(match[1]))
		}
	}
	slices.Sort(found)
	return slices.Compact(found)
}

// testFiles returns the names of the files of tests, in Go and TypeScript.
func testFiles(t *testing.T, root fs.FS) (tests []string) {
	t.Helper()
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (entry.Name() == "node_modules" || strings.HasPrefix(entry.Name(), ".") || name == "bin"):
			return fs.SkipDir
		case strings.HasSuffix(name, "_test.go"), strings.HasSuffix(name, ".test.ts"):
			tests = append(tests, name)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return tests
}

func TestTheKnownIssuesAreJustTheTestsThatAreExpectedToFail(t *testing.T) {
	const id = `([A-Z]+\d+)`
	root := os.DirFS("../../..")
	tests := testFiles(t, root)
	bugs, _ := fs.Glob(root, "journal/bugs/*[0-9].md")
	open := ids(t, root, `\A# `+id+`\. .*\n\nState: open`, bugs...)
	const expected = `(?:(?:knownbug\.Expect|knownBug)\([\w.]+,|\{bugID:) "` + id + `"`
	marked := ids(t, root, expected, tests...)
	// Only a long run shows these, so a bug escapes CI only by a row in that table.
	elsewhere := ids(t, root, `(?m)^\| \[`+id+`\]`, "journal/bugs/KN16.md")
	marked = append(marked, "KN16")
	Expect(t, "KN16", "CI shows none", If(len(elsewhere) > 0, "CI shows none of %v", elsewhere))
	if shown := slices.Compact(slices.Sorted(slices.Values(slices.Concat(marked, elsewhere)))); !slices.Equal(shown, open) {
		t.Errorf("the journal's open bugs are\n%v, and tests are expected to fail for\n%v", open, shown)
	}
	if listed := ids(t, root, `(?m)^- \[`+id+`\]\(\w+\.md\): `, "journal/bugs/README.md"); !slices.Equal(listed, open) {
		t.Errorf("the journal's open bugs are\n%v, and journal/bugs/README.md lists\n%v", open, listed)
	}
}
