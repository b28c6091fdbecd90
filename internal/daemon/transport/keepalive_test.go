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

func connOf(from, to *party) *conn {
	from.mu.Lock()
	defer from.mu.Unlock()
	return from.peers[to.contact.Key].conn
}

// waits is zero if a party neither expects nor owes anything.
func waits(from, to *party) int32 {
	c := connOf(from, to)
	return c.unanswered.ticks.Load() + c.owing.ticks.Load()
}

func TestOnlyASmallAnswerAfterAQuietTimeIsOwedNoKeepalive(t *testing.T) {
	for name, c := range map[string]struct {
		quietTicks, bytes int
		asked, owed       bool
	}{
		"the answer to a probe": {silentTicks, 200, true, false},
		"a large answer":        {silentTicks, recordBytes, true, true},
		"after another write":   {silentTicks - 1, 200, true, true},
		"no answer":             {silentTicks, 200, false, true},
	} {
		byHand := func(l *limits) { l.tick = time.Hour }
		a, b := newParty(t, byHand), newParty(t, byHand)
		exchange(t, a, b, []byte("earlier"))
		exchange(t, b, a, []byte("earlier"))
		a.sendKeepalive(connOf(a, b))
		eventually(t, "the keepalive", func() bool { return waits(b, a) == 0 })
		for range c.quietTicks {
			connOf(b, a).quiet.tick()
		}
		if c.asked {
			exchange(t, a, b, []byte("a probe"))
			if waits(a, b) == 0 {
				t.Errorf("%s: the asker would not notice a loss", name)
			}
		}
		exchange(t, b, a, make([]byte, c.bytes))
		if owes, expects := waits(a, b) > 0, waits(b, a) > 0; owes != c.owed || expects != c.owed {
			t.Errorf("%s: a keepalive is owed: %v, and expected: %v", name, owes, expects)
		}
	}
}

func TestAKeepaliveAnswersAFrameAndNeedsNoAnswer(t *testing.T) {
	a, b := newParty(t, func(l *limits) { l.tick = time.Hour }), newParty(t, quickTicks)
	exchange(t, a, b, []byte("one way"))
	eventually(t, "an end of both sides' waits", func() bool { return waits(a, b)+waits(b, a) == 0 })
	exchange(t, b, a, []byte("the first frame that is delivered"))
}
