package main

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// signalLag is how much later than its neighbour in a pipeline a process may get a signal that was sent to both.
const signalLag = 100 * time.Millisecond

var errInputCut = errors.New("a signal has cut the input short")

// inputEnd tells the end of a pipe from the death of its writer by Ctrl-C, whose signal may come here a moment later.
type inputEnd chan os.Signal

func watchInputEnd() inputEnd {
	signals := make(inputEnd, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	return signals
}

// confirm is called once the input has ended, and fails if a signal has come.
func (signals inputEnd) confirm() error {
	if signals == nil {
		return nil
	}
	time.Sleep(signalLag)
	signal.Stop(signals) // which waits until all signals so far have been passed on
	if len(signals) > 0 {
		return errInputCut
	}
	return nil
}

// guard returns a file's content. A pipe ends only if that is confirmed, and a silent writer does not outlast ctx.
func (signals inputEnd) guard(ctx context.Context, file *os.File) io.Reader {
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		return file
	}
	content, w := io.Pipe()
	context.AfterFunc(ctx, func() { w.CloseWithError(context.Cause(ctx)) })
	go func() {
		_, err := io.Copy(w, file)
		if err == nil {
			err = signals.confirm()
		}
		w.CloseWithError(err)
	}()
	return content
}
