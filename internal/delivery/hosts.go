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

	// When the entrance is closed, a remote host may still have modestStreams under way, each
	// of modestMessages or modestBytes. It is closed to all if over modestHosts have mail under way,
	// since then no few are to blame. What gets in so is within what voters allow a member beyond the entrance's limit.
	modestStreams, modestHosts  = 2, 16
	modestMessages, modestBytes = 64, 256 << 10

	// usefulCall is given back for a call that brings new mail, or lets mail go. How much
	// of that a section takes is for the entrance to say, and a busy host may fill it.
	usefulCall = 2 * quota.Call
)

// hosts is what the entrance knows of where its mail comes from.
type hosts struct {
	underWay   map[quota.Host]int // errands, by the remote host that brought them
	streams    *quota.Meter[quota.Host]
	allStreams *quota.Meter[struct{}]
	delayed    *quota.Pool[quota.Host]
}

func newHosts() hosts {
	return hosts{
		underWay:   map[quota.Host]int{},
		streams:    quota.NewMeter[quota.Host](time.Second/hostStreamsPerSecond, hostStreamBurst, streamsPerSecond/hostStreamsPerSecond/2),
		allStreams: quota.NewMeter[struct{}](time.Second/streamsPerSecond, streamBurst, 1),
		delayed:    quota.NewPool[quota.Host](earlyBytes, earlyBytes, 0),
	}
}

// attribute counts an errand against a host, in place of any other.
func (h *hosts) attribute(e *errand, host quota.Host) {
	if !e.host.Local() {
		h.underWay[e.host]--
	}
	if h.underWay[e.host] == 0 {
		delete(h.underWay, e.host)
	}
	e.host = host
	if !host.Local() {
		h.underWay[host]++
	}
}

// modest reports whether some messages are so little, from a host that has so little under way, that a flood must not keep them out.
func (d *Desk) modest(host quota.Host, messages []mail.Message) bool {
	if host.Local() || len(d.hosts.underWay) > modestHosts {
		return false
	}
	entry, others := d.Ledger.Get(mail.Outbox, messages[0].Stream), d.hosts.underWay[host]
	if e, ok := d.errands[entry.Slot()]; ok && e.host == host {
		others--
	}
	return others < modestStreams && entry.Held()+len(messages) <= modestMessages && int(entry.Bytes)+sizeOf(messages) <= modestBytes
}

func sizeOf(messages []mail.Message) (size int) {
	for i := range messages {
		size += stream.Size(&messages[i])
	}
	return size
}

// mayOpen says why a host cannot open a stream now, if it cannot.
func (h *hosts) mayOpen(now time.Time, host quota.Host) error {
	switch {
	case h.streams.Wait(now, host) > 0:
		return fmt.Errorf("%w: too many streams are being opened from this address", mail.ErrOverloaded)
	case h.allStreams.Wait(now, struct{}{}) > 0:
		return fmt.Errorf("%w: too many streams are being opened", mail.ErrOverloaded)
	}
	return nil
}

func (h *hosts) opened(now time.Time, host quota.Host) {
	h.allStreams.Charge(now, struct{}{}, 1)
	if !host.Local() {
		h.streams.Charge(now, host, 1)
	}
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
