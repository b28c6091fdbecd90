package sim

import (
	"reflect"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// Handshake is counted beside the kinds of frame.
const Handshake = "handshake"

// traffic counts frames by kind, second by second.
type traffic struct {
	since   time.Duration
	seconds []map[string]int
}

// count counts something beside the frames.
func (l *lane) count(kind string) {
	if t := l.w.traffic; t != nil {
		l.observe(func() { t.count(l.w.now, kind) })
	}
}

func (t *traffic) count(now time.Duration, kind string) {
	second := int((now - t.since) / time.Second)
	for len(t.seconds) <= second {
		t.seconds = append(t.seconds, map[string]int{})
	}
	t.seconds[second][kind]++
}

// countFrame counts a frame under its last message, since those before may only have waited for a ride.
func (l *lane) countFrame(data []byte) {
	if l.w.traffic == nil {
		return
	}
	kind := "nonsense"
	if messages, _ := peer.Decode(data); len(messages) > 0 {
		last := messages[len(messages)-1]
		kind = reflect.TypeOf(last).Elem().Name()
		if packet, ok := last.(*peer.Packet); ok && packet.Attempt > 0 {
			kind = "WidePacket"
		}
	}
	l.count(kind)
}
