package main

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"os"
	"path/filepath"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
)

// lookForWaiters is how often a command that has nothing to send looks whether another wants its state.
const lookForWaiters = 100 * time.Millisecond

// waiters is a file in a client's directory. Each command that waits for the directory holds a shared lock on it.
type waiters string

func waitersIn(dir string) waiters { return waiters(filepath.Join(dir, "waiters")) }

// invite makes the file. Without it, other commands only wait longer.
func (w waiters) invite() {
	_ = os.WriteFile(string(w), nil, 0o600)
	rawio.Inherit(string(w))
}

// join does nothing if the file is missing, since then no command looks at it.
func (w waiters) join() (leave func()) {
	file, err := os.Open(string(w))
	if err != nil {
		return func() {}
	}
	_ = rawio.TryLock(file, rawio.Shared) // the next try joins again
	return func() { _ = file.Close() }
}

// any reports whether a command waits.
func (w waiters) any() bool {
	file, err := os.Open(string(w))
	if err != nil {
		return false
	}
	defer file.Close()
	return errors.Is(rawio.TryLock(file, rawio.Exclusive), rawio.ErrLocked)
}

// sendInTurns sends the lines of an input that may be silent for days. It closes c, and any client that it opens.
func (s *sendRun) sendInTurns(
	ctx context.Context, c *client.Client, to client.Identity, payloads iter.Seq2[[]byte, error],
) error {
	waiting := waitersIn(s.stateDir)
	waiting.invite()
	s.turns = newLineTurns(ctx, payloads)
	for {
		err := s.finish(c, s.sendAll(ctx, c, to, s.turns.turn(ctx, waiting.any), (*sendResult).write))
		if err != nil || s.turns.ended {
			return err
		}
		if err = s.turns.awaitTurn(ctx); s.turns.ended {
			return nil
		}
		if err == nil {
			c, err = s.ready(ctx)
		}
		if err != nil {
			return someLinesSaved(exitFailure, err, s.input.linesThrough(s.taken))
		}
	}
}

// inputLine is a message of `send --lines`, or why the input has ended.
type inputLine struct {
	payload []byte
	err     error
}

// lineTurns divides an input into turns, between which other commands can use the client's state.
// A turn ends when no line is ready and another command waits.
type lineTurns struct {
	lines chan inputLine // is closed only at the input's own end
	first *inputLine     // of the next turn
	ended bool           // the input has been read to its end
}

func newLineTurns(ctx context.Context, payloads iter.Seq2[[]byte, error]) *lineTurns {
	t := &lineTurns{lines: make(chan inputLine, 16)}
	go func() {
		for payload, err := range payloads {
			select {
			case t.lines <- inputLine{bytes.Clone(payload), err}:
			case <-ctx.Done():
				return
			}
		}
		close(t.lines)
	}()
	return t
}

// turn returns the lines of one turn.
func (t *lineTurns) turn(ctx context.Context, wanted func() bool) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if t.first != nil && !yield(t.first.payload, t.first.err) {
			return
		}
		look := time.NewTicker(lookForWaiters)
		defer look.Stop()
		for {
			select {
			case next, more := <-t.lines:
				if t.ended = !more; t.ended || !yield(next.payload, next.err) {
					return
				}
			case <-ctx.Done():
				yield(nil, context.Cause(ctx))
				return
			case <-look.C:
				if len(t.lines) == 0 && wanted() {
					return
				}
			}
		}
	}
}

// awaitTurn returns once there is a line for another turn, or the input or ctx has ended.
func (t *lineTurns) awaitTurn(ctx context.Context) error {
	select {
	case next, more := <-t.lines:
		t.first, t.ended = &next, !more
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
