package livetest

import (
	"bufio"
	"context"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternet/lanternet/internal/lab/slow"
)

// readme returns the README's blocks of code in one language.
func readme(t *testing.T, language string) (blocks []string) {
	text, err := os.ReadFile("../../README.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllSubmatch(text, -1) {
		blocks = append(blocks, string(match[1]))
	}
	return blocks
}

// TestReadme runs the README's commands, and the example that its code is from, in a directory of their own.
func TestReadme(t *testing.T) {
	slow.BesideIfRoom(t)
	if testing.Short() {
		t.Skip("it starts 25 processes")
	}
	var commands [][]string
	for _, match := range regexp.MustCompile(`(?m)^go run \./cmd/lanternet ([^#\n]*)`).FindAllStringSubmatch(strings.Join(readme(t, "sh"), ""), -1) {
		commands = append(commands, strings.Fields(match[1]))
	}
	example, err := os.ReadFile("../../examples/hello/main.go")
	if code := readme(t, "go"); err != nil || len(code) != 1 || !strings.Contains(strings.ReplaceAll(string(example), "\n\t", "\n"), code[0]) {
		t.Fatal("the README's code is not that of examples/hello", err)
	}

	bin := build(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	l := &live{T: t, bin: bin, ctx: ctx, dir: t.TempDir()}
	up := l.command("lanternet", commands[0]...)
	up.Stderr = t.Output()
	stdout, _ := up.StdoutPipe()
	l.check(up.Start())
	defer func() {
		l.check(up.Process.Signal(os.Interrupt))
		l.check(up.Wait())
	}()
	lines := bufio.NewScanner(stdout)
	for _, want := range []string{"25 nodes are up", "receipt verified", "Watch it live", "Ctrl-C"} {
		l.hear(lines, want)
	}

	var all string
	for _, args := range commands[1:] {
		out, _ := l.lanternet(0, "", args...)
		all += out
	}
	l.contains(all, "message 1 delivered", "valid receipt", "me: hello\n")
	out, err := l.command("hello").Output()
	l.check(err)
	l.contains(string(out), "receipt is verified", "says: hello, Bob")
}
