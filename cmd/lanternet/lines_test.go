package main

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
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
