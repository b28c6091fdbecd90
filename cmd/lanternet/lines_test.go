package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/lanternet/lanternet/client"
)

func TestInputThatFailsInALineGivesOnlyWholeLines(t *testing.T) {
	for ending, want := range map[error][]string{io.EOF: {"pay 10", "pay 20", "pay 3"}, errors.New("reset"): {"pay 10", "pay 20", "failed: reset"}} {
		for _, reader := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.DataErrReader} {
			input := reader(io.MultiReader(strings.NewReader("pay 10\npay 20\npay 3"), iotest.ErrReader(ending)))
			s := &sendRun{home: &home{app: &app{stdin: input}}}
			var got []string
			for line, err := range s.eachLine {
				if err != nil {
					line = []byte("failed: " + err.Error())
				}
				got = append(got, string(line))
			}
			if !slices.Equal(got, want) {
				t.Errorf("input that ends with %v gives %q", ending, got)
			}
		}
	}
}

func TestLinesAreTheSameHoweverTheyWereSaved(t *testing.T) {
	for saved, want := range map[string][]string{
		"":                                  nil,
		"a\nb":                              {"a", "b"},
		"a\r\nb\r\n":                        {"a", "b"},
		"a\r\r\nb\r":                        {"a", "b"},
		"\na\n \t\r\n\nb\n\n":               {"a", "b"},
		"\xef\xbb\xbfa\nb\n":                {"a", "b"},
		"\xff\xfea\x00\r\x00\n\x00b\x00":    {"a", "b"},
		" a \n\xe9\n":                       {" a ", "\xe9"},
		"a\nb\rc\n":                         {"a", errLoneCR.Error()},
		strings.Repeat("a line\r", 100_000): {errLoneCR.Error()},
	} {
		for _, reader := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.DataErrReader} {
			var got []string
			new(lineInput).read(reader(strings.NewReader(saved)), func(line []byte, err error) bool {
				if err != nil {
					line = []byte(err.Error())
				}
				got = append(got, string(line))
				return true
			})
			if !slices.Equal(got, want) {
				t.Errorf("%.40q gives %q", saved, got)
			}
		}
	}
}

// A sender that is told how many lines are saved goes on after those, so the count must be of the input's lines.
func TestTheCountOfSavedLinesIncludesBlankOnes(t *testing.T) {
	var input lineInput
	input.read(strings.NewReader("\na\nb\n\n\nc\nd\n"), func([]byte, error) bool { return true })
	for messages, want := range []int{1, 2, 5, 6, 7} {
		if got := input.linesThrough(messages); got != want {
			t.Errorf("%d messages are in the first %d lines, and not %d", messages, want, got)
		}
	}
}

func TestAnInterruptionIsNotTheEndOfTheLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		turns := newLineTurns(ctx, func(yield func([]byte, error) bool) {
			for yield([]byte("order"), nil) {
			}
		})
		cancel()
		synctest.Wait()
		var last error
		for _, last = range turns.turn(ctx, func() bool { return false }) {
		}
		if turns.ended || last == nil {
			t.Errorf("the turn ends with %v, and the input counts as ended: %v", last, turns.ended)
		}
	})
}

func TestASignalThatEndsTheWriterIsNotTheEndOfTheLines(t *testing.T) {
	for _, text := range []string{"", "order\n"} {
		input := lineInput{end: make(inputEnd, 1)}
		input.end <- os.Interrupt
		var last error
		input.read(strings.NewReader(text), func(_ []byte, err error) bool { last = err; return true })
		if !errors.Is(last, errInputCut) {
			t.Errorf("%q ends with %v", text, last)
		}
	}
}

func TestHalfALineIsNoMessage(t *testing.T) {
	const text = "pay 1000\npay 30"
	piped := func(t *testing.T) *os.File {
		r, w, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		w.WriteString(text)
		w.Close()
		return r
	}
	saved := func(t *testing.T) *os.File {
		path := filepath.Join(t.TempDir(), "orders")
		os.WriteFile(path, []byte(text), 0o600)
		file, _ := os.Open(path)
		return file
	}
	buffered := func(t *testing.T) *os.File {
		file := saved(t)
		os.WriteFile(file.Name(), []byte(strings.Repeat("\n", 4096-len(text))+text), 0o600)
		return file
	}
	for name, c := range map[string]struct {
		open                func(*testing.T) *os.File
		unterminated, grows bool
		want                error
	}{
		"Pipe":         {open: piped, want: errUnterminated},
		"PipeWithFlag": {open: piped, unterminated: true},
		"File":         {open: saved},
		"PausedFile":   {open: buffered, want: errMidBuffer},
		"GrowingFile":  {open: saved, grows: true, want: client.ErrFileChanged},
	} {
		t.Run(name, func(t *testing.T) {
			file, input := c.open(t), lineInput{unterminated: c.unterminated}
			defer file.Close()
			var got []string
			var failure error
			input.read(file, func(line []byte, err error) bool {
				if failure = err; err == nil {
					got = append(got, string(line))
				}
				if c.grows {
					os.WriteFile(file.Name(), []byte(text+"0"), 0o600)
				}
				return true
			})
			want := strings.Split(text, "\n")
			if c.want != nil {
				want = want[:1]
			}
			if !slices.Equal(got, want) || !errors.Is(failure, c.want) {
				t.Errorf("the lines are %q, and end with %v", got, failure)
			}
		})
	}
}
