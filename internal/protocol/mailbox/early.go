package mailbox

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/quota"
)

const (
	// An acknowledgement that has overtaken its mail waits earlyFor, and earlyBytes of them may.
	earlyFor   = time.Second
	earlyBytes = 8 << 20
)

// delay keeps the call being handled for earlyFor, and then runs due; or evicted, if its
// room is needed first. It returns a function that cancels both, or nil if there is no room.
func (mb *Mailbox) delay(size int, due, evicted func()) (cancel func()) {
	host, timer, hold := mb.Env.Cause.Host, new(env.Timer), new(quota.Hold)
	cancel = func() {
		mb.Env.Stop(timer)
		mb.delayed.Release(hold)
	}
	hold.Evicted = func() {
		cancel()
		evicted()
	}
	if !mb.delayed.Take(host, hold, size) {
		return nil
	}
	mb.Env.Set(timer, earlyFor, func() {
		cancel()
		mb.Env.Cause.Host = host
		due()
	})
	return cancel
}
