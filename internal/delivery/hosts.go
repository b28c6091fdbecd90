package delivery

import (
	"fmt"
	"time"

	"github.com/lanternet/lanternet/internal/env"
	"github.com/lanternet/lanternet/internal/quota"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
)

const (
	// A stream's head stays on disk for good, so opening streams is rationed: for each
	// remote host, and for all clients together. Remote hosts share half of the latter.
	hostStreamsPerSecond, hostStreamBurst = 5, 100
	streamsPerSecond, streamBurst         = 500, 10_000

	// Mail that is handed back has a ration of calls, which is less than a client's.
	resendEvery, resendBurst, resenders = time.Second, 64, 16

	// An acknowledgement that has overtaken its mail waits earlyFor, and earlyBytes of them may.
	earlyFor   = time.Second
	earlyBytes = 8 << 20

	// usefulCall is given back for a call that brings new mail, or lets mail go. How much
	// of that a section takes is for the entrance to say, and a busy host may fill it.
	usefulCall = 2 * quota.Call
)

// hosts is what the entrance knows of where its mail comes from.
type hosts struct {
	streams    *quota.Meter[quota.Host]
	allStreams *quota.Meter[struct{}]
	delayed    *quota.Pool[quota.Host]
	resends    *quota.Meter[asker]
}

func newHosts() hosts {
	return hosts{
		streams:    quota.NewMeter[quota.Host](time.Second/hostStreamsPerSecond, hostStreamBurst, streamsPerSecond/hostStreamsPerSecond/2),
		allStreams: quota.NewMeter[struct{}](time.Second/streamsPerSecond, streamBurst, 1),
		delayed:    quota.NewPool[quota.Host](earlyBytes, earlyBytes, 0),
		resends:    quota.NewMeter[asker](resendEvery, resendBurst, resenders),
	}
}

func sizeOf(messages []mail.Message) (size int) {
	for i := range messages {
		size += stream.Size(&messages[i])
	}
	return size
}

// open counts a new stream against a host, or says why it cannot open one now.
func (h *hosts) open(now time.Time, host quota.Host) error {
	switch {
	case h.streams.Wait(now, host) > 0:
		return fmt.Errorf("%w: too many streams are being opened from this address", mail.ErrOverloaded)
	case h.allStreams.Wait(now, struct{}{}) > 0:
		return fmt.Errorf("%w: too many streams are being opened", mail.ErrOverloaded)
	}
	h.allStreams.Charge(now, struct{}{}, 1)
	if !host.Local() {
		h.streams.Charge(now, host, 1)
	}
	return nil
}

// delay keeps the call being handled for earlyFor, and then runs due; or evicted, if its
// room is needed first. It returns a function that cancels both, or nil if there is no room.
func (d *Desk) delay(size int, due, evicted func()) (cancel func()) {
	host, timer, hold := d.Env.Cause.Host, new(env.Timer), new(quota.Hold)
	cancel = func() {
		d.Env.Stop(timer)
		d.hosts.delayed.Release(hold)
	}
	hold.Evicted = func() {
		cancel()
		evicted()
	}
	if !d.hosts.delayed.Take(host, hold, size) {
		return nil
	}
	d.Env.Set(timer, earlyFor, func() {
		cancel()
		d.Env.Cause.Host = host
		due()
	})
	return cancel
}
