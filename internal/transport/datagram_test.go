package transport

import (
	"bytes"
	"testing"
)

func TestABusyPairUsesDatagramsAndOutlivesTheirLoss(t *testing.T) {
	a, b := newParty(t, nil), newParty(t, nil)
	if a.udp.socket == nil || b.udp.socket == nil {
		t.Skip("another program has the UDP port")
	}
	waiting := func(p *party) bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return len(p.udp.waiting) > 0
	}
	eventually(t, "both send datagrams", func() bool {
		exchange(t, a, b, random(100))
		exchange(t, b, a, random(100))
		return waiting(a) && waiting(b)
	})
	exchange(t, a, b, nil)
	must(t, b.udp.socket.Close())
	frame := random(100)
	a.Send(b.contact, [][]byte{frame})
	if got := next(t, b.frames); !bytes.Equal(got.frame, frame) {
		t.Errorf("got %d other bytes", len(got.frame))
	}
	exchange(t, a, b, random(100))
}
