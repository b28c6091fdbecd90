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
