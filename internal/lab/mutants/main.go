// Command mutants shows that the tests can fail. It plants one bug at a time,
// by a build overlay that leaves the source as it is, and demands that the
// tests named for that bug fail, and for the right reason.
//
// Run it from the root of the module. Each argument picks bugs by part of their names.
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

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
		rootMutants(),
		guessMutants(),
		tableMutants(),
		tickets(),
	)
}

func main() {
	chosen := all()
	if parts := os.Args[1:]; len(parts) > 0 {
		chosen = slices.DeleteFunc(chosen, func(m mutant) bool {
			return !slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(m.name, part) })
		})
	}
	if err := run(chosen); err != nil {
		fmt.Fprintln(os.Stderr, "mutants:", err)
		os.Exit(1)
	}
}

func run(chosen []mutant) error {
	if len(chosen) == 0 {
		return errors.New("no bug has such a name")
	}
	warm, err := warmCache(chosen)
	if err != nil {
		return err
	}
	// The simulator's tests take longest, so they start first.
	slices.SortStableFunc(chosen, func(a, b mutant) int { return cmp.Compare(b.by.weight(), a.by.weight()) })
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	report := func(what string, try func(cache) (string, error)) {
		group.Go(func() error {
			start := time.Now()
			verdict, err := try(warm)
			took := time.Since(start).Seconds()
			if err != nil {
				fmt.Printf("FAIL %4.0fs  %s: %v\n", took, what, err)
				return errors.New("the tests are not to be trusted")
			}
			fmt.Printf("ok   %4.0fs  %s: %s\n", took, what, verdict)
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

// weight ranks suites by how long they are likely to take.
func (s suite) weight() int {
	switch {
	case s.long:
		return 2
	case s.pkg == simulated("").pkg:
		return 1
	}
	return 0
}

// test runs the suite on two cores at most, since a suite is running for each core.
func (s suite) test(c cache, flags ...string) ([]byte, error) {
	args := slices.Concat([]string{"test", "-count=1", "-vet=off", "-failfast", "-run", s.tests}, flags, []string{s.pkg})
	if s.long {
		args = append(args, "-long")
	}
	cmd := c.command(args...)
	cmd.Env = append(cmd.Env, "GOMAXPROCS=2", "GOFLAGS="+strings.Join(append(flags, os.Getenv("GOFLAGS")), " ")) // for the programs that a test builds
	return cmd.CombinedOutput()
}

// control checks that tests pass without a bug, since otherwise their failing shows nothing.
func (s suite) control(warm cache) (string, error) {
	if output, err := s.test(warm); err != nil {
		return "", fmt.Errorf("fails without a bug:\n%s", tail(output))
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
func (m mutant) plant(warm cache) (string, error) {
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
	own, err := warm.clone()
	defer os.RemoveAll(string(own))
	if err != nil {
		return "", err
	}
	output, err := m.by.test(own, "-overlay="+overlay)
	if err == nil {
		return "", errors.New("it survived")
	}
	complaint := regexp.MustCompile(m.complaint + ".*").Find(output)
	if complaint == nil {
		return "", fmt.Errorf("the tests failed, but not with %q:\n%s", m.complaint, tail(output))
	}
	return string(complaint), nil
}

// tail returns the end of a test's output, indented so that no line of it looks like a verdict.
func tail(output []byte) string {
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	return "\t" + strings.Join(lines[max(len(lines)-60, 0):], "\n\t")
}
