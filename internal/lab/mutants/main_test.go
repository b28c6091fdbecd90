package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Planting every bug takes too long for each change, but a patch that has gone stale shows at once.
func TestEveryBugCanStillBePlanted(t *testing.T) {
	t.Chdir("../../..")
	for _, m := range all() {
		if _, err := m.patched(); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
	}
}

// A run of no tests passes, so a bug whose tests have moved or been renamed would survive.
func TestEveryBugNamesATestThatExists(t *testing.T) {
	t.Chdir("../../..")
	tests := map[string][]string{} // by package
	for _, m := range all() {
		if tests[m.by.pkg] == nil {
			tests[m.by.pkg] = testsIn(t, m.by.pkg)
		}
		top, _, _ := strings.Cut(m.by.tests, "/")
		if !slices.ContainsFunc(tests[m.by.pkg], regexp.MustCompile(top).MatchString) {
			t.Errorf("%s: %s has no test that matches %q", m.name, m.by.pkg, top)
		}
	}
}

var testName = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w*)`)

func testsIn(t *testing.T, pkg string) (names []string) {
	files, _ := filepath.Glob(filepath.Join(pkg, "*_test.go"))
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range testName.FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
	}
	return names
}
