package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/node"
)

// missedEvery is how often a reader that waits for mail asks whether another has taken some.
const missedEvery = time.Minute

// missedMail warns of mail that has left the mailbox without coming here, whenever there is more of that than the user has been told.
type missedMail struct {
	client *client.Client
	path   string // of the total at the last check
	out    io.Writer

	mu    sync.Mutex
	told  uint64
	noted uint64 // by this run's letters
}

func newMissedMail(c *client.Client, dir string, out io.Writer) *missedMail {
	m := &missedMail{client: c, path: filepath.Join(dir, "missed"), out: out}
	text, _ := os.ReadFile(m.path) // without it the user is told again
	m.told, _ = strconv.ParseUint(string(text), 10, 64)
	return m
}

// note counts what a letter has told of. If that is all that was ever missed, no more need be said.
func (m *missedMail) note(missed uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.noted += missed
}

func (m *missedMail) check(ctx context.Context) error {
	total, err := m.client.Missed(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	if err != nil || total <= m.told {
		return err
	}
	if total > m.noted {
		fmt.Fprintf(m.out, "warning: another reader has taken or discarded mail that never came here, %s in all; to share an identity, give each reader its --device\n", count(int(total), "message"))
	}
	m.told = total
	_ = node.ReplaceFile(m.path, strconv.AppendUint(nil, total, 10))
	return nil
}

// finish checks once more. After a drain that is worth a wait, since a quorum has just answered.
func (m *missedMail) finish(ctx context.Context, drained bool) {
	limit := flushTime
	if drained {
		limit = missedEvery
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	if err := m.check(ctx); err != nil {
		fmt.Fprintf(m.out, "warning: it is not known whether another reader has taken mail: %v\n", err)
	}
}

// watch checks now and then, until stop.
func (m *missedMail) watch(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			turn, over := context.WithTimeout(ctx, missedEvery)
			_ = m.check(turn) // the next turn tries again
			<-turn.Done()
			over()
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}
