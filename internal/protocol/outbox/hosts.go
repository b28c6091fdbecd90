package outbox

import (
	"fmt"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/mail"
)

const (
	// A stream's head stays on disk for good, so opening streams is rationed: for each
	// remote host, and for all clients together. Remote hosts share half of the latter.
	hostStreamsPerSecond, hostStreamBurst = 5, 100
	streamsPerSecond, streamBurst         = 500, 10_000

	// Mail that is handed back has a ration of calls, which is less than a client's.
	resendEvery, resendBurst, resenders = time.Second, 64, 16
)

// hosts is what the outbox knows of where its mail comes from.
type hosts struct {
	streams    *quota.Meter[quota.Host]
	allStreams *quota.Meter[struct{}]
	resends    *quota.Meter[asker]
}

func newHosts() hosts {
	return hosts{
		streams:    quota.NewMeter[quota.Host](time.Second/hostStreamsPerSecond, hostStreamBurst, streamsPerSecond/hostStreamsPerSecond/2),
		allStreams: quota.NewMeter[struct{}](time.Second/streamsPerSecond, streamBurst, 1),
		resends:    quota.NewMeter[asker](resendEvery, resendBurst, resenders),
	}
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
