package main

import (
	"context"
	"errors"
	"io"
	"os"
	"testing"
	"time"
)

func TestOutputIsHandedOverOnlyOnceItIsRead(t *testing.T) {
	written := func() (r, w *os.File) {
		r, w, err := os.Pipe()
		if err == nil {
			_, err = w.WriteString("a letter")
		}
		if err != nil {
			t.Fatal(err)
		}
		return r, w
	}
	r, w := written()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := awaitReader(ctx, w, os.ModeNamedPipe); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with a reader that takes nothing: %v", err)
	}
	r.Close()
	if err := awaitReader(t.Context(), w, os.ModeNamedPipe); err == nil {
		t.Error("a reader that has ended passes for one that has read")
	}
	r, w = written()
	go io.Copy(io.Discard, r)
	if err := awaitReader(t.Context(), w, os.ModeNamedPipe); err != nil {
		t.Errorf("with a reader that takes all: %v", err)
	}
}
