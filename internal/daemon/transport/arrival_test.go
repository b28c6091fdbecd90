package transport

import (
	"testing"
	"time"
)

func TestAFrameDoesNotWaitWhileItsPeerIsHeld(t *testing.T) {
	a, b := newParty(t, nil), newParty(t, nil)
	a.Send(b.contact, [][]byte{{1}, {2}}) // in one write, so both have arrived before either is taken
	eventually(t, "the frames are read", func() bool { return b.Stats().Received > 0 })
	held := time.Now()
	next(t, b.frames)
	if second := next(t, b.frames); second.arrived.Before(held) {
		t.Errorf("%v behind a frame that was held count as waiting", held.Sub(second.arrived))
	}
}

func TestAFrameDoesNotWaitWhileItsPeerIsPaused(t *testing.T) {
	a, b := newParty(t, nil), newParty(t, nil)
	exchange(t, a, b, nil)
	b.Pause(a.contact.Key, time.Hour)
	before := b.Stats().Received
	a.Send(b.contact, [][]byte{random(32 << 10)})
	eventually(t, "its start is read", func() bool { return b.Stats().Received > before })
	resumed := time.Now()
	b.Pause(a.contact.Key, 0)
	if got := next(t, b.frames); got.arrived.Before(resumed) {
		t.Errorf("%v of the pause count as waiting", resumed.Sub(got.arrived))
	}
}
