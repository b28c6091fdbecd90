package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

const (
	// maxQueuedLog bounds the bytes that wait for a reader of standard error. Further lines are dropped, and counted.
	maxQueuedLog = 1 << 20
	// orderTime is how long a command waits for a line to be written, so that it comes before the results that follow.
	orderTime = 100 * time.Millisecond
)

// logQueue writes lines in order on a goroutine of its own, so that no mail waits for their reader.
type logQueue struct {
	mu      sync.Mutex
	lines   []byte
	dropped int
	emptied chan struct{} // is closed when the goroutine ends, and nil while there is none
}

// add queues a line. If nothing was queued before, it returns a channel that is closed once the queue is empty again.
func (q *logQueue) add(a *app, line []byte) (emptied <-chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.dropped > 0 || len(q.lines) > maxQueuedLog {
		q.dropped++
	} else {
		q.lines = append(q.lines, line...)
	}
	if q.emptied != nil {
		return nil
	}
	q.emptied = make(chan struct{})
	go q.write(a.stderr, a.logHandler(a.stderr, slog.LevelWarn))
	return q.emptied
}

func (q *logQueue) write(out io.Writer, direct slog.Handler) {
	for {
		lines, dropped := q.take()
		if len(lines) == 0 {
			return
		}
		for line := range bytes.Lines(lines) { // one write each, since other processes may share a pipe
			_, _ = out.Write(line) // there is nowhere to complain
		}
		if dropped > 0 {
			slog.New(direct).Warn("nobody read the log for a while, so lines were dropped", "lines", dropped)
		}
	}
}

func (q *logQueue) take() (lines []byte, dropped int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines, dropped, q.lines, q.dropped = q.lines, q.dropped, nil, 0
	if len(lines) == 0 {
		close(q.emptied)
		q.emptied = nil
	}
	return lines, dropped
}

// flush returns once all that was queued has been written.
func (q *logQueue) flush() error {
	q.mu.Lock()
	emptied := q.emptied
	q.mu.Unlock()
	if emptied != nil {
		<-emptied
	}
	return nil
}

// queuedLog is standard error for a service's log, and never waits.
type queuedLog struct{ *app }

func (l queuedLog) Write(line []byte) (int, error) {
	l.log.add(l.app, line)
	return len(line), nil
}

// queuedNotes is standard error for a command's progress. A reader that has stalled costs it orderTime, once.
type queuedNotes struct{ *app }

func (n queuedNotes) Write(line []byte) (int, error) {
	if emptied := n.log.add(n.app, line); emptied != nil {
		select {
		case <-emptied:
		case <-time.After(orderTime):
		}
	}
	return len(line), nil
}

// progress tells a waiting person what is going on.
func (a *app) progress(format string, args ...any) { fmt.Fprintf(queuedNotes{a}, format+"\n", args...) }

func (a *app) logHandler(out io.Writer, level slog.Level) slog.Handler {
	options := &slog.HandlerOptions{Level: level}
	if a.json {
		return slog.NewJSONHandler(out, options)
	}
	return slog.NewTextHandler(out, options)
}

// logger returns a service's log. From then on the process outlives the log's reader, and exits without it.
func (a *app) logger(level slog.Level) *slog.Logger {
	signal.Ignore(syscall.SIGPIPE)
	a.service = true
	return slog.New(a.logHandler(queuedLog{a}, level))
}

// outlastStderr keeps standard error from holding a command up once ctx has ended, unless
// that is after done. So a command that ends by itself waits for its last words to be read.
func (a *app) outlastStderr(ctx context.Context) (done func() bool) {
	ended, end := context.WithCancel(context.Background())
	a.stderr = hasty{a.stderr, ended}
	return context.AfterFunc(ctx, end)
}

// lastWords writes what is queued, and then the error, if there is one. It returns the exit code.
func (a *app) lastWords(err error) int {
	patient, last := context.Background(), &app{json: a.json, stderr: a.stderr}
	if h, ok := a.stderr.(hasty); ok {
		patient = h.ctx
	}
	if a.service {
		ended, end := context.WithCancel(patient)
		end()
		patient, last.stderr = ended, hasty{a.stderr, ended}
	}
	_ = unlessStuck(patient, a.log.flush) // there is nowhere to complain
	if err == nil {
		return 0
	}
	return last.report(err)
}
