package core

import "github.com/lanternet/lanternet/internal/peer"

// Direct reports whether a frame may go as a datagram where there is no connection, and whether it may
// be the first to an address. A driver takes no other kind of frame from a datagram, whose source may be forged.
// These are the three that follow a parcel. They cost next to nothing without its token, and may be repeated.
func Direct(frame []byte) (allowed, opens bool) {
	messages, _ := peer.Decode(frame)
	opens = len(messages) > 0
	for _, m := range messages {
		switch m := m.(type) {
		case *peer.Greeting:
			if len(m.Padding) == 0 { // it asks for messages, which need a connection anyway
				return false, false
			}
		case *peer.Certified, *peer.Receipt:
			opens = false
		default:
			return false, false
		}
	}
	return len(messages) > 0, opens
}
