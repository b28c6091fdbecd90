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

// knownIssues returns the titles of the journal's list, in its groups and order.
func knownIssues(t *testing.T) string {
	var list strings.Builder
	groupOrBug := regexp.MustCompile(`(?m)^(?:## (.*)|- \[(\w+)\])`)
	for _, match := range groupOrBug.FindAllStringSubmatch(read(t, "journal/bugs/README.md"), -1) {
		group, id := match[1], match[2]
		if group != "" {
			fmt.Fprintf(&list, "\n### %s\n\n", group)
			continue
		}
		file := "journal/bugs/" + id + ".md"
		title, _, _ := strings.Cut(strings.TrimPrefix(read(t, file), "# "+id+". "), "\n")
		fmt.Fprintf(&list, "- [%s](%s): %s.\n", id, file, title)
	}
	return strings.ReplaceAll(list.String(), "\n\n\n### ", "\n\nNone is open.\n\n### ")
}

func TestTheReadmeEndsWithEveryOpenBug(t *testing.T) {
	const heading = "\n## Known issues\n"
	readme := read(t, "README.md")
	before, section, _ := strings.Cut(readme, heading)
	introduction, _, _ := strings.Cut(section, "\n### ")
	want := before + heading + introduction + knownIssues(t)
	if *update {
		if err := os.WriteFile(top+"README.md", []byte(want), 0o600); err != nil {
			t.Fatal(err)
		}
	} else if readme != want {
		t.Error("the README's known issues are not the journal's: run `go test ./internal/lab/knownbug -update`")
	}
}
