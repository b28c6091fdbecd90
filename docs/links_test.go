// Package docs_test checks that the manual stays short, and that links to and from it resolve.
package docs_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlock   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	heading     = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
	// citation is how source code names a page, or one of its headings.
	citation = regexp.MustCompile(`\bdocs/[\w/-]+\.md(#[\w-]+)?`)
)

// unchecked directories hold history, or files that are not the project's.
var unchecked = []string{"journal", "node_modules", "bin", "dist"}

func TestLinksResolve(t *testing.T) {
	if testing.Short() {
		t.Skip("it reads the whole repository")
	}
	for _, broken := range brokenLinks(t, os.DirFS("..")) {
		t.Error(broken)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	const page = "docs/" + "a.md" // in two parts, so that this file does not cite it
	file := func(format string) *fstest.MapFile {
		return &fstest.MapFile{Data: []byte(strings.ReplaceAll(format, "PAGE", page))}
	}
	got := brokenLinks(t, fstest.MapFS{
		"README.md": file("[a](PAGE#1-its-name) [b](PAGE#hidden) [c](gone.md) `[d](code.md)` [e](https://e.example)"),
		page:        file("# 1. It's `name`\n## Twice\n## Twice\n```\n# Hidden\n```\n[a](#twice-1) [b](#twice-2) [c](..)"),
		"main.go":   file("// See PAGE#twice, and PAGE#thrice."),
	})
	want := []string{
		"README.md: no " + page + "#hidden",
		"README.md: no gone.md",
		page + ": no " + page + "#twice-2",
		"main.go: no " + page + "#thrice",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

// brokenLinks describes each link in a tree that leads to no file, or to no heading.
func brokenLinks(t *testing.T, root fs.FS) (broken []string) {
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		if entry.IsDir() && (strings.HasPrefix(entry.Name(), ".") || slices.Contains(unchecked, entry.Name())) {
			return fs.SkipDir
		}
		if !slices.Contains([]string{".md", ".go", ".ts"}, path.Ext(name)) {
			return nil
		}
		text, err := fs.ReadFile(root, name)
		for _, target := range targets(name, string(text)) {
			if !resolves(root, target) {
				broken = append(broken, fmt.Sprintf("%s: no %s", name, target))
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return broken
}

// targets returns what a file links to within the tree, as paths from its root with any anchors.
func targets(name, text string) (all []string) {
	if path.Ext(name) != ".md" {
		return citation.FindAllString(text, -1)
	}
	prose := codeSpan.ReplaceAllString(codeBlock.ReplaceAllString(text, ""), "")
	for _, match := range link.FindAllStringSubmatch(prose, -1) {
		switch target := match[1]; {
		case strings.HasPrefix(target, "#"):
			all = append(all, name+target)
		case !strings.Contains(target, ":"):
			all = append(all, path.Join(path.Dir(name), target))
		}
	}
	return all
}

func resolves(root fs.FS, target string) bool {
	name, anchor, anchored := strings.Cut(target, "#")
	if !anchored {
		_, err := fs.Stat(root, name)
		return err == nil
	}
	text, err := fs.ReadFile(root, name)
	return err == nil && slices.Contains(anchors(string(text)), anchor)
}

// anchors returns those that GitHub gives a page's headings.
func anchors(text string) (all []string) {
	seen := map[string]int{}
	for _, match := range heading.FindAllStringSubmatch(codeBlock.ReplaceAllString(text, ""), -1) {
		title := punctuation.ReplaceAllString(link.ReplaceAllString(match[1], ""), "")
		anchor := strings.ReplaceAll(strings.ToLower(title), " ", "-")
		earlier := seen[anchor]
		seen[anchor]++
		if earlier > 0 {
			anchor = fmt.Sprintf("%s-%d", anchor, earlier)
		}
		all = append(all, anchor)
	}
	return all
}
