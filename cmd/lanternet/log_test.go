package main

import (
	"errors"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestNothingWaitsForTheReaderOfALog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, stderr := io.Pipe()
		a, began := &app{stderr: stderr}, time.Now()
		log := slog.New(a.logHandler(queuedLog{a}, slog.LevelInfo))
		a.progress("first")
		a.progress("second")
		for range 300 {
			log.Info(strings.Repeat("x", 10_000))
		}
		if waited := time.Since(began); waited != orderTime {
			t.Errorf("the writer has waited for %v", waited)
		}
		go func() {
			a.lastWords(errors.New("the end"))
			stderr.Close()
		}()
		time.Sleep(time.Hour)
		read, _ := io.ReadAll(reader)
		text := string(read)
		if !strings.HasPrefix(text, "first\nsecond\n") || !strings.HasSuffix(text, "lines=195\nlanternet: the end\n") {
			t.Errorf("the reader gets %.20q to %q", text, text[max(len(text)-100, 0):])
		}
	})
}

// unread is output whose writes wait until it is closed.
type unread chan struct{}

func (u unread) Write([]byte) (int, error) {
	<-u
	return 0, io.ErrClosedPipe
}

func TestAServiceExitsThoughNobodyReadsItsLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stderr := make(unread)
		defer close(stderr)
		a := &app{stderr: stderr, service: true}
		a.progress("first")
		if code := a.lastWords(errors.New("the disk failed")); code != exitFailure {
			t.Errorf("it exits with %d", code)
		}
	})
}
