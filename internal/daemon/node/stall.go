package node

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/mail"
)

// A node whose sync does not end can sign nothing. If it went on answering probes, its section would count on it for
// ever. So it acts as if it were down, but for saying so in its status.

// stallAfter is how long a sync may take, beyond twice the time of the one before. A disk that is always slow still works.
const stallAfter = 15 * time.Second

// syncWatch times the sync that is under way.
type syncWatch struct {
	mu    sync.Mutex
	began time.Time // zero between syncs
	last  time.Duration
}

func (w *syncWatch) time(sync func() error) error {
	w.mu.Lock()
	w.began = time.Now()
	w.mu.Unlock()
	err := sync()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.began, w.last = time.Time{}, time.Since(w.began)
	return err
}

// lasted returns how long the sync has taken so far, or zero.
func (w *syncWatch) lasted() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.began.IsZero() {
		return 0
	}
	return time.Since(w.began)
}

// stalled returns how long the sync has taken so far if that is too long, and otherwise zero.
func (w *syncWatch) stalled() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.began.IsZero() || time.Since(w.began) < stallAfter+2*w.last {
		return 0
	}
	return time.Since(w.began)
}

// sync returns once the turns so far are on the disk.
func (d *driver) sync() error {
	if d.disk.Synced() {
		return d.disk.Err()
	}
	return d.watch.time(d.disk.Sync)
}

// watchedTurn is turn. While the disk is stalled it refuses new calls, and drops the frames that wait for no sync.
func (d *driver) watchedTurn(inputs []core.Input) core.Effects {
	stalled := d.watch.stalled()
	if stalled == 0 {
		return d.turn(inputs)
	}
	refusal := call.Refused{Reason: fmt.Errorf("%w: its disk has stalled", mail.ErrUnavailable)}
	var taken []core.Input
	for _, in := range inputs {
		if c, ok := in.(core.Call); ok && !servedWhileStalled(c.Request) {
			d.calls.reply([]call.Reply{{Call: c.ID, Event: refusal, Last: true}})
		} else {
			taken = append(taken, in)
		}
	}
	effects := d.turn(taken)
	effects.Sends = slices.DeleteFunc(effects.Sends, func(s core.Send) bool { return !s.Durable && s.To.Key != d.self })
	for i, reply := range effects.Replies {
		if status, ok := reply.Event.(call.Status); ok {
			status.Stalled = stalled
			effects.Replies[i].Event = status
		}
	}
	return effects
}

func servedWhileStalled(request call.Request) bool {
	switch request.(type) {
	case call.Inspect, call.More, call.Hangup:
		return true
	}
	return false
}
