package knownbug

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "write the README's known issues again")

const top = "../../../"

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile(top + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// A kind is a heading of the journal's list, with the IDs of its bugs.
type kind struct {
	heading string
	bugs    []string
}

// gravest is how many kinds, at the top of the journal's list, can lose mail or answer wrongly.
const gravest = 1

func kinds(t *testing.T) (all []kind) {
	headingOrBug := regexp.MustCompile(`(?m)^(?:## (.*)|- \[(\w+)\])`)
	for _, match := range headingOrBug.FindAllStringSubmatch(read(t, "journal/bugs/README.md"), -1) {
		if heading := match[1]; heading != "" {
			all = append(all, kind{heading: heading})
			continue
		}
		last := &all[len(all)-1]
		last.bugs = append(last.bugs, match[2])
	}
	return all
}

// titles lists the title of each bug of some kinds, in the journal's order.
func titles(t *testing.T, kinds []kind) string {
	var list strings.Builder
	for _, kind := range kinds {
		fmt.Fprintf(&list, "\n### %s\n\n", kind.heading)
		if len(kind.bugs) == 0 {
			list.WriteString("None is open.\n")
		}
		for _, id := range kind.bugs {
			file := "journal/bugs/" + id + ".md"
			title, _, _ := strings.Cut(strings.TrimPrefix(read(t, file), "# "+id+". "), "\n")
			fmt.Fprintf(&list, "- [%s](%s): %s.\n", id, file, title)
		}
	}
	return list.String()
}

func TestTheReadmeListsEachBugThatLosesMailOrAnswersWrongly(t *testing.T) {
	const start, end = "\n## Known issues\n", "\n### Other open bugs\n"
	readme := read(t, "README.md")
	before, section, _ := strings.Cut(readme, start)
	introduction, _, _ := strings.Cut(section, "\n### ")
	_, after, _ := strings.Cut(section, end)
	want := before + start + introduction + titles(t, kinds(t)[:gravest]) + end + after
	if *update {
		if err := os.WriteFile(top+"README.md", []byte(want), 0o600); err != nil {
			t.Fatal(err)
		}
	} else if readme != want {
		t.Error("the README's known issues are not the journal's: run `go test ./internal/lab/knownbug -update`")
	}
}

func TestTheReadmeLinksEachOtherKindOfOpenBug(t *testing.T) {
	readme := read(t, "README.md")
	anchor := strings.NewReplacer(" ", "-", ",", "")
	for _, kind := range kinds(t)[gravest:] {
		link := "(journal/bugs/README.md#" + anchor.Replace(strings.ToLower(kind.heading)) + ")"
		if linked := strings.Contains(readme, link); linked != (len(kind.bugs) > 0) {
			t.Errorf("%q has %d open bugs, so add or delete the README's line with %s", kind.heading, len(kind.bugs), link)
		}
	}
}
