package slow

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// sources returns the text of each package's tests, by its directory.
func sources(t *testing.T) map[string]string {
	root, texts := os.DirFS("../../.."), map[string]string{}
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", ".lanternet", "bin", "node_modules"}, entry.Name()):
			return fs.SkipDir
		case strings.HasSuffix(name, "_test.go"):
			text, err := fs.ReadFile(root, name)
			texts[path.Dir(name)] += string(text)
			return err
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return texts
}

func TestTheListIsInForce(t *testing.T) {
	declared, skipped := map[string]string{}, map[string]bool{}
	declaration := regexp.MustCompile(`\nfunc ((?:Test|Fuzz|Example)\w*)\(`)
	for dir, text := range sources(t) {
		skips := strings.Contains(text, "\tslow.Skip()\n")
		for _, match := range declaration.FindAllStringSubmatch(text, -1) {
			declared[match[1]] = dir
			skipped[match[1]] = skipped[match[1]] || skips
		}
	}
	var gone []string
	for _, name := range Names() {
		if declared[name] == "" {
			gone = append(gone, name)
		} else if !skipped[name] {
			t.Errorf("%s is slow, and no TestMain in %s calls slow.Skip", name, declared[name])
		}
	}
	// A name that is left over skips nothing. Many of them mean that slow tests have been renamed, and now run.
	if len(gone) > len(Names())/5 {
		t.Errorf("run `make slow-tests`, since these are gone: %v", gone)
	}
}

func TestMain(m *testing.M) {
	if probes := os.Getenv("SLOW_PROBES"); probes != "" {
		list = probes
	}
	Skip()
	m.Run()
}

func TestOnlyShortSkipsAndOnlyTheListed(t *testing.T) {
	if os.Getenv("SLOW_PROBES") != "" {
		return // this run is a probe
	}
	for _, c := range []struct {
		listed string
		flags  []string
		runs   bool
	}{
		{t.Name(), nil, true},
		{t.Name(), []string{"-test.short"}, false},
		{"TestOnlyShort", []string{"-test.short"}, true},
		{"TestOther", []string{"-test.short", "-test.skip=OnlyShort"}, false},
	} {
		cmd := exec.Command(os.Args[0], append(c.flags, "-test.v", "-test.run="+t.Name())...)
		cmd.Env = append(os.Environ(), "SLOW_PROBES="+c.listed)
		output, err := cmd.CombinedOutput()
		if runs := strings.Contains(string(output), "--- PASS"); runs != c.runs || err != nil {
			t.Errorf("with %s listed and %v: %v\n%s", c.listed, c.flags, err, output)
		}
	}
}
