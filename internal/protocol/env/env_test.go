package env

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

func newEnv() *Env { return &Env{Now: time.Unix(1e9, 0), Self: node(0).Contact} }

func node(name byte) chain.Node {
	return chain.Node{Contact: chain.Contact{Key: quorum.PublicKey{name}}}
}

// nonces lists the pings of a frame.
func nonces(t *testing.T, f Frame) (list []uint64) {
	t.Helper()
	messages, err := peer.Decode(f.Data)
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range messages {
		list = append(list, m.(*peer.Ping).Nonce)
	}
	return list
}

func TestTimersRunByTimeAndThenAsSet(t *testing.T) {
	e, timers := newEnv(), make([]Timer, 5)
	var ran []int
	for i, seconds := range []time.Duration{3, 2, 2, 1, 9} {
		e.Set(&timers[i], seconds*time.Second, func() { ran = append(ran, i) })
	}
	e.Stop(&timers[3])
	e.Set(&timers[0], time.Second, func() { ran = append(ran, 0) })
	start := e.Now
	if e.Due() || e.WakeAt() != start.Add(time.Second) {
		t.Errorf("the first wake-up is after %v", e.WakeAt().Sub(start))
	}
	e.Now = start.Add(5 * time.Second)
	e.RunTimers(func() {})
	if !slices.Equal(ran, []int{0, 1, 2}) || timers[0].Running() || !timers[4].Running() || e.WakeAt() != start.Add(9*time.Second) {
		t.Errorf("%v ran", ran)
	}
}

func TestPromisesNeverShareAFrameWithWhatLeavesAtOnce(t *testing.T) {
	e, to := newEnv(), node(1).Contact
	e.Send(to, &peer.Ping{Nonce: 1})
	e.Promise(to, &peer.Ping{Nonce: 2})
	e.Send(to, &peer.Ping{Nonce: 3})
	if e.Queued(to.Key) != 3*len(peer.Encode(&peer.Ping{Nonce: 1})) {
		t.Errorf("%d bytes are queued", e.Queued(to.Key))
	}
	frames := e.Frames(e.Now)
	if len(frames) != 2 || frames[0].Durable || !slices.Equal(nonces(t, frames[0]), []uint64{1, 3}) ||
		!frames[1].Durable || !slices.Equal(nonces(t, frames[1]), []uint64{2}) {
		t.Errorf("the frames are %v", frames)
	}
	if e.Queued(to.Key) != 0 || len(e.Frames(e.Now)) != 0 {
		t.Error("the turn has not ended")
	}
}

func TestFramesThatShareAMessageDoNotShareWhatFollows(t *testing.T) {
	e := newEnv()
	e.SendAll([]chain.Node{node(0), node(1), node(2)}, &peer.Ping{})
	e.Send(node(1).Contact, &peer.Ping{Nonce: 1})
	e.Send(node(2).Contact, &peer.Ping{Nonce: 2})
	frames := e.Frames(e.Now)
	for _, f := range frames {
		if got := nonces(t, f); len(frames) != 2 || !slices.Equal(got, []uint64{0, uint64(f.To.Key[0])}) {
			t.Errorf("node %d gets %v, in one of %d frames", f.To.Key[0], got, len(frames))
		}
	}
}

func TestAMentionRidesAlongOrLeavesInTime(t *testing.T) {
	e := newEnv()
	e.Mention([]chain.Node{node(1), node(2)}, &peer.Ping{Nonce: 1})
	e.Mention([]chain.Node{node(2)}, &peer.Ping{Nonce: 2})
	e.Send(node(1).Contact, &peer.Ping{Nonce: 3})
	if frames := e.Frames(e.Now); len(frames) != 1 || !slices.Equal(nonces(t, frames[0]), []uint64{1, 3}) {
		t.Errorf("at once: %v", frames)
	}
	if e.WakeAt() != e.Now.Add(Unhurried) {
		t.Errorf("the wake-up is at %v", e.WakeAt())
	}
	if frames := e.Frames(e.WakeAt()); len(frames) != 1 || !slices.Equal(nonces(t, frames[0]), []uint64{1, 2}) || !e.WakeAt().IsZero() {
		t.Errorf("later: %v", frames)
	}
}

func TestAFloodDisplacesOnlyItsOwnWaiters(t *testing.T) {
	e := newEnv()
	var list Waitlist
	resumed := map[byte]int{}
	wait := func(name byte, size int) {
		e.Cause = Cause{Peer: node(name).Key, Bytes: size, Since: e.Now}
		e.Wait(&list, func() { resumed[e.Cause.Peer[0]] += size })
	}
	wait(1, 100)
	for range 50 {
		for flooder := range byte(5) {
			wait(2+flooder, 1<<20)
		}
	}
	e.Resume(&list)
	total := 0
	for _, size := range resumed {
		total += size
	}
	if resumed[1] != 100 || total > waitBytes || total < waitBytes/2 || list.Len() != 0 {
		t.Errorf("bytes resumed, by peer: %v", resumed)
	}
}

func TestWaitingAgainDoesNotRenewTheTimeAllowed(t *testing.T) {
	e := newEnv()
	var list Waitlist
	var again func()
	runs := 0
	again = func() {
		runs++
		e.Wait(&list, again)
	}
	e.Wait(&list, again)
	for range 10 {
		e.Now = e.Now.Add((waitTimeouts * time.Second) / 3)
		e.Resume(&list)
	}
	if runs != 3 || list.Len() != 0 {
		t.Errorf("it ran %d times", runs)
	}
}
