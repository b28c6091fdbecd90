// Command mutants shows that the tests can fail. It plants one bug at a time,
// by a build overlay that leaves the source as it is, and demands that the
// tests named for that bug fail, and for the right reason.
//
// Run it from the root of the module. An argument picks bugs by part of their names.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// mutant is a bug to plant, and how it must be caught.
type mutant struct {
	name string
	// In file, the one occurrence of before becomes after.
	file, before, after string
	by                  suite
	// complaint must match a line of the tests' output.
	complaint string
}

// suite is some tests of one package.
type suite struct {
	pkg, tests string
	long       bool // at full size
}

// all returns every bug that there is to plant.
func all() []mutant {
	return slices.Concat(
		mutants(),
		answerMutants(),
		clockMutants(),
		stampMutants(),
		userMutants(),
		revokingMutants(),
		damageMutants(),
		edgeMutants(),
		firstContact(),
		floodMutants(),
		forkedAsker(),
		gatewayMutants(),
		handoverMutants(),
		horizonMutants(),
		hostileMutants(),
		judgeMutants(),
		lapsedMutants(),
		quarantineMutants(),
		oldDiskMutants(),
		mergeMutants(),
		messagePath(),
		moves(),
		pathAttacks(),
		precopyMutants(),
		seatingMutants(),
		sendingMutants(),
		orderMutants(),
		strangerMutants(),
		succession(),
		rescues(),
		registers(),
		tableMutants(),
		tickets(),
	)
}

func main() {
	chosen := slices.DeleteFunc(all(), func(m mutant) bool { return len(os.Args) > 1 && !strings.Contains(m.name, os.Args[1]) })
	if err := run(chosen); err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

func run(chosen []mutant) error {
	if len(chosen) == 0 {
		return errors.New("no bug has such a name")
	}
	var group errgroup.Group
	group.SetLimit(max(runtime.GOMAXPROCS(0)/2, 1))
	report := func(what string, try func() (string, error)) {
		group.Go(func() error {
			verdict, err := try()
			if err != nil {
				fmt.Printf("FAIL  %s: %v\n", what, err)
				return errors.New("the tests are not to be trusted")
			}
			fmt.Printf("ok    %s: %s\n", what, verdict)
			return nil
		})
	}
	tried := map[suite]bool{}
	for _, m := range chosen {
		if !tried[m.by] {
			tried[m.by] = true
			report(m.by.tests, m.by.control)
		}
		report(m.name, m.plant)
	}
	return group.Wait()
}

func (s suite) test(flags ...string) ([]byte, error) {
	args := slices.Concat([]string{"test", "-count=1", "-vet=off", "-failfast", "-run", s.tests}, flags, []string{s.pkg})
	if s.long {
		args = append(args, "-long")
	}
	cmd := exec.Command("go", args...)
	cmd.Env = append(os.Environ(), "GOFLAGS="+strings.Join(append(flags, os.Getenv("GOFLAGS")), " ")) // for the programs that a test builds
	return cmd.CombinedOutput()
}

// control checks that tests pass without a bug, since otherwise their failing shows nothing.
func (s suite) control() (string, error) {
	if output, err := s.test(); err != nil {
		return "", fmt.Errorf("fails without a bug:\n%s", output)
	}
	return "passes without a bug", nil
}

// patched returns the file with the bug in it.
func (m mutant) patched() ([]byte, error) {
	source, err := os.ReadFile(m.file)
	if err != nil {
		return nil, err
	}
	if n := strings.Count(string(source), m.before); n != 1 {
		return nil, fmt.Errorf("the patch no longer applies: %s has %q %d times", m.file, m.before, n)
	}
	return []byte(strings.Replace(string(source), m.before, m.after, 1)), nil
}

// plant returns the complaint by which the bug was caught.
func (m mutant) plant() (string, error) {
	source, err := m.patched()
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	patch, overlay := filepath.Join(dir, "patch.go"), filepath.Join(dir, "overlay.json")
	file, err := filepath.Abs(m.file)
	if err != nil {
		return "", err
	}
	replace, err := json.Marshal(map[string]map[string]string{"Replace": {file: patch}})
	if err := errors.Join(err, os.WriteFile(patch, source, 0o600), os.WriteFile(overlay, replace, 0o600)); err != nil {
		return "", err
	}
	output, err := m.by.test("-overlay=" + overlay)
	if err == nil {
		return "", errors.New("it survived")
	}
	complaint := regexp.MustCompile(m.complaint + ".*").Find(output)
	if complaint == nil {
		return "", fmt.Errorf("the tests failed, but not with %q:\n%s", m.complaint, output)
	}
	return string(complaint), nil
}
