package docs_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// knownIssue matches a line of the README's list of bugs. No limit on words may keep a bug off that list.
var knownIssue = regexp.MustCompile(`(?m)^- \[\w+\]\(journal/bugs/\w+\.md\): .*$`)

// words counts those of all the files that match some patterns, as `wc -w` does, but for the known issues.
func words(t *testing.T, patterns ...string) (count int) {
	t.Helper()
	for _, pattern := range patterns {
		names, err := filepath.Glob(pattern)
		if err != nil || len(names) == 0 {
			t.Fatalf("no file matches %s: %v", pattern, err)
		}
		for _, name := range names {
			text, err := os.ReadFile(name)
			if err != nil {
				t.Fatal(err)
			}
			count += len(strings.Fields(knownIssue.ReplaceAllString(string(text), "")))
		}
	}
	return count
}

func TestTheManualStaysShort(t *testing.T) {
	if count := words(t, "../README.md"); count > 1200 {
		t.Errorf("the README has %d words, and may have 1,200", count)
	}
	if count := words(t, "../*.md", "*.md"); count >= 40000 {
		t.Errorf("the top-level pages and docs/ have %d words, and must stay under 40,000: cut something first", count)
	}
}
