package transport

import (
	"encoding/binary"
	"io"
	"testing"
	"time"
)

func quickTicks(l *limits) { l.tick = 20 * time.Millisecond }

func TestAConnectionThatOnlyAKernelAnswersIsLost(t *testing.T) {
	a, b := newParty(t, quickTicks), newParty(t, func(l *limits) { l.tick = time.Hour })
	exchange(t, a, b, []byte("never answered"))
	if next(t, a.lost) != b.contact.Key {
		t.Error("another peer was lost")
	}
	a.Send(b.contact, [][]byte{nil})
	eventually(t, "a new connection", func() bool { return a.Stats().Handshakes == 2 })
}

func TestEachPartOfASlowFrameGetsAKeepalive(t *testing.T) {
	c := rogue(t, newParty(t, quickTicks))
	must(t, c.tls.SetDeadline(time.Now().Add(patience)))
	for _, part := range [][]byte{binary.BigEndian.AppendUint32(nil, 100), {1}, {2}} {
		_, err := c.tls.Write(part)
		must(t, err)
		answer := make([]byte, 2*headerBytes) // with its timestamp
		_, err = io.ReadFull(c.tls, answer)
		must(t, err)
		if binary.BigEndian.Uint32(answer[headerBytes:]) != keepalive.flag {
			t.Fatalf("the answer is %x", answer)
		}
	}
}

func TestAKeepaliveAnswersAFrameAndNeedsNoAnswer(t *testing.T) {
	a, b := newParty(t, func(l *limits) { l.tick = time.Hour }), newParty(t, quickTicks)
	exchange(t, a, b, []byte("one way"))
	waits := func(from, to *party) int32 {
		from.mu.Lock()
		defer from.mu.Unlock()
		c := from.peers[to.contact.Key].conn
		return c.unanswered.ticks.Load() + c.owing.ticks.Load()
	}
	eventually(t, "an end of both sides' waits", func() bool { return waits(a, b)+waits(b, a) == 0 })
	exchange(t, b, a, []byte("the first frame that is delivered"))
}
