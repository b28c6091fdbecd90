//go:build unix

// Command measure writes the list of slow tests. It keeps the listed tests that
// still exist, and runs each of the others alone. Run it from the module's root,
// on a quiet machine. Empty the list first to measure every test.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternet/lanternet/internal/lab/slow"
)

const (
	listFile = "internal/lab/slow/slow.txt"
	// A test is slow if it passes either limit. The limit on CPU keeps `make quick` within three minutes of it.
	maxWait = time.Second
	maxCPU  = 300 * time.Millisecond
)

func main() {
	log.SetFlags(0)
	if err := write(); err != nil {
		log.Fatal(err)
	}
}

func write() error {
	scratch, err := os.MkdirTemp("", "slow")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	dirs, err := output(".", "go", "list", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}", "./...")
	if err != nil {
		return err
	}
	var names []string
	for _, dir := range dirs {
		found, err := suite{dir: dir, scratch: scratch}.slowTests()
		if err != nil {
			return err
		}
		names = append(names, found...)
	}
	slices.Sort(names)
	return os.WriteFile(listFile, []byte(strings.Join(slices.Compact(names), "\n")+"\n"), 0o644)
}

// output runs a command in a directory, and returns the lines that it prints.
func output(dir, program string, args ...string) ([]string, error) {
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Stderr = dir, os.Stderr
	text, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%v: %w", cmd, err)
	}
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' }), nil
}

// suite is the tests of one package.
type suite struct{ dir, scratch string }

func (s suite) program() string { return filepath.Join(s.scratch, "suite.test") }

func (s suite) slowTests() (found []string, err error) {
	if _, err := output(s.dir, "go", "test", "-c", "-o", s.program()); err != nil {
		return nil, err
	}
	names, err := output(s.dir, s.program(), "-test.list", "^(Test|Fuzz|Example)")
	if err != nil {
		return nil, err
	}
	listed := slow.Names()
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for _, name := range names {
		group.Go(func() (err error) {
			isSlow := slices.Contains(listed, name)
			if !isSlow {
				isSlow, err = s.measure(name)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if isSlow {
				found = append(found, name)
			}
			return err
		})
	}
	err = group.Wait()
	return found, err
}

// measure runs one test, and stops it with the processes that it started once it has proved slow.
func (s suite) measure(name string) (isSlow bool, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), maxWait)
	defer cancel()
	cmd := exec.CommandContext(ctx, s.program(), "-test.short", "-test.run", "^"+name+"$")
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(), "TMPDIR="+s.scratch)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	err = cmd.Run()
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		fmt.Printf("%s\t%s\tover %v\n", s.dir, name, maxWait)
		return true, nil
	}
	if cmd.ProcessState == nil { // a test that fails has still been measured
		return false, fmt.Errorf("%s in %s: %w", name, s.dir, err)
	}
	cpu := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	fmt.Printf("%s\t%s\t%.3f s of CPU\n", s.dir, name, cpu.Seconds())
	return cpu > maxCPU, nil
}
