package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
)

const (
	// signalTime is how long a command that a signal has ended is not blamed for that.
	signalTime = 200 * time.Millisecond
	// At a stop a command gets SIGTERM, and SIGKILL after killTime. After a signal, quietTime comes first: Ctrl-C and
	// service managers signal the command too, and a second signal would cut its clean-up short. Docker waits 10 s.
	quietTime, killTime = 2 * time.Second, 6 * time.Second
)

// execute runs the command for a job.
func (w *workRun) execute(job *client.Job) error {
	ctx := job.Context()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	input, err := w.inputs.create(job.Content())
	if err != nil {
		return fmt.Errorf("%w; %w", err, client.ErrNotAttempted)
	}
	defer func() {
		if _ = input.Close(); ctx.Err() == nil { // otherwise the command was stopped, and its children may be at work
			_ = os.Remove(input.Name()) // or the next run does
		}
	}()
	running, done := untilSIGTERM(ctx, w.whyStopped)
	defer done()
	cmd := jobCommand(running, w.command, input)
	cmd.Stdout, cmd.Stderr, cmd.Env = w.out, w.errOut, os.Environ()
	for name, value := range map[string]string{
		"ID": job.ID().String(), "FROM": job.From.String(), "GROUP": job.Group, "ATTEMPT": strconv.Itoa(job.Attempt),
		"FROM_NAME": w.names[job.From.Address()], "NAME": job.Name, "TYPE": job.Type,
	} {
		cmd.Env = append(cmd.Env, "LANTERNET_JOB_"+name+"="+strings.ReplaceAll(value, "\x00", "\uFFFD"))
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("%w; %w", err, client.ErrNotAttempted)
	}
	err = cmd.Wait()
	if code := cmd.ProcessState.ExitCode(); code < 0 || code > 128 { // a Ctrl-C may have reached the command first
		select {
		case <-ctx.Done():
		case <-time.After(signalTime):
		}
	}
	return cmp.Or(context.Cause(ctx), err) // a command that was asked to stop may exit with 0, and not be done
}

// untilSIGTERM returns a context that ends when a job's command is to be stopped. The job will run again, so its command
// goes on only if it may have had a signal.
func untilSIGTERM(job context.Context, whyStopped func() error) (running context.Context, done func()) {
	running, stop := context.WithCancel(context.Background())
	forget := context.AfterFunc(job, func() {
		if errors.Is(whyStopped(), context.Canceled) { // as is the cause that a signal gives
			time.AfterFunc(quietTime, stop)
		} else {
			stop()
		}
	})
	return running, func() { forget(); stop() }
}

// jobCommand returns a command that is stopped in good order once running ends. All its children inherit the input's
// lock, also those with another standard input.
func jobCommand(running context.Context, words []string, input *os.File) *exec.Cmd {
	cmd := exec.CommandContext(running, words[0], words[1:]...)
	if cmd.Stdin = input; runtime.GOOS != "windows" { // which has neither SIGTERM nor inherited descriptors
		cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, killTime
		cmd.ExtraFiles = []*os.File{input}
	}
	return cmd
}

// jobInputs is the directory of the running commands' inputs. An input is a file, and not a pipe, so that no command
// takes a part of the content for the whole. It is locked for as long as any process has it open.
type jobInputs string

func (dir jobInputs) create(content io.Reader) (*os.File, error) {
	input, err := rawio.CreateTemp(string(dir), "")
	if err != nil {
		return nil, err
	}
	if _, err = io.Copy(input, content); err == nil {
		_, err = input.Seek(0, io.SeekStart)
	}
	if err = cmp.Or(err, rawio.TryLock(input, rawio.Exclusive)); err != nil {
		return nil, errors.Join(err, input.Close(), os.Remove(input.Name()))
	}
	return input, nil
}

// reclaim waits until no command of an earlier run has its input, or a job would run beside itself.
func (dir jobInputs) reclaim(ctx context.Context) error {
	left, _ := os.ReadDir(string(dir)) // with no directory there are none
	for _, entry := range left {
		path := filepath.Join(string(dir), entry.Name())
		for isLocked(path) {
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case <-time.After(lookEvery):
			}
		}
		_ = os.Remove(path) // which only saves room
	}
	return rawio.MakeDir(string(dir), 0o700)
}

func isLocked(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(rawio.TryLock(file, rawio.Shared), rawio.ErrLocked)
}
