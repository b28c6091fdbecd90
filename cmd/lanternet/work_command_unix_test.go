//go:build unix

package main

import (
	"bufio"
	"context"
	"io"
	"os"
	"strings"
	"testing"
)

// The shell cleans up at SIGTERM. It leaves a child that has another standard input, as a pipeline's last stage does.
func TestAStoppedCommandCleansUpAndItsChildrenKeepTheLock(t *testing.T) {
	input, err := jobInputs(t.TempDir()).create(strings.NewReader(""))
	if err != nil {
		t.Fatal(err)
	}
	childsInput, endChild, _ := os.Pipe()
	defer endChild.Close()
	said, output, _ := os.Pipe()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	cmd := jobCommand(ctx, []string{"sh", "-c", `trap 'echo cleaned; exit' TERM; cat <&2 & echo began; wait`}, input)
	cmd.Stdout, cmd.Stderr = output, childsInput
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	_, _, _ = input.Close(), output.Close(), childsInput.Close()
	lines := bufio.NewReader(said)
	_, _ = lines.ReadString('\n')
	stop()
	_ = cmd.Wait()
	if !isLocked(input.Name()) {
		t.Error("the next run would not wait for the child")
	}
	endChild.Close()
	if rest, _ := io.ReadAll(lines); string(rest) != "cleaned\n" {
		t.Errorf("the command has said %q", rest)
	}
}

func TestAnOutputWhoseReaderHasGoneIsFound(t *testing.T) {
	reader, output, _ := os.Pipe()
	defer output.Close()
	if hasNoReader(output) {
		t.Error("an open pipe has no reader")
	}
	if reader.Close(); !hasNoReader(output) {
		t.Error("a closed pipe has a reader")
	}
}
