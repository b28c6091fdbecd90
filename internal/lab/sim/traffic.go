package sim

import (
	"reflect"
	"time"

	"github.com/lanternet/lanternet/internal/peer"
)

// Handshake is counted beside the kinds of frame.
const Handshake = "handshake"

// traffic counts frames by kind, second by second. A nil one counts nothing.
type traffic struct {
	since   time.Duration
	seconds []map[string]int
}

func (t *traffic) count(now time.Duration, kind string) {
	if t == nil {
		return
	}
	second := int((now - t.since) / time.Second)
	for len(t.seconds) <= second {
		t.seconds = append(t.seconds, map[string]int{})
	}
	t.seconds[second][kind]++
}

// frame counts a frame under its last message, since those before may only have waited for a ride.
func (t *traffic) frame(now time.Duration, data []byte) {
	if t == nil {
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
	t.count(now, kind)
}
