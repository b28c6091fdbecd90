package chain_test

import (
	"testing"
	"time"
	"unsafe"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/quorum"
)

// The client's clock is five and a half hours fast for a moment, which leaves its own key live.
func TestAClientTakesGoodKeysOnceAJumpOfItsClockIsUndone(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	b.SplitTo(1)
	b.Advance(40 * time.Minute)
	own, far := b.Renew(b.At("0")), b.At("1")
	v := b.Verifier(address.Address{}, chain.Home)
	if _, err := v.Key(v.Clock(b.Now), far.Ref); err != nil {
		t.Fatal(err)
	}
	v.Clock(b.Now.Add(5*time.Hour + 30*time.Minute))
	b.Advance(time.Minute)
	if err := v.Offer(b.Now, &chain.Proof{Checkpoint: b.Checkpoint(own.Ref)}); err != nil || !v.Ahead(b.Now) {
		t.Fatalf("a checkpoint, which may be a replay, has set the time back: %v", err)
	}
	challenge := v.Challenge(b.Now, quorum.Hash{1})
	v.Rewind(b.Now, challenge, b.Checkpoint(challenge.Ref(b.Network)), nil)
	if _, err := v.Key(v.Clock(b.Now), far.Ref); err != nil {
		t.Errorf("with the right clock and the anchors' answer, a key that is 41 minutes old: %v", err)
	}
}

// reading returns what time.Now would after some time, if the wall clock had moved by another.
func reading(t *testing.T, start time.Time, passed, moved time.Duration) time.Time {
	t.Helper()
	now := start.Add(moved)
	(*[2]int64)(unsafe.Pointer(&now))[1] += int64(passed - moved) //nolint:gosec // Package time cannot make such a time.
	if now.Sub(start) != passed || now.Round(0).Sub(start) != moved {
		t.Fatal("a time no longer keeps its monotonic reading there")
	}
	return now
}

func TestAClockThatIsHeldStillKeepsNoKeyAlive(t *testing.T) {
	start := time.Now()
	b := chaintest.New(chaintest.Config{Founded: chain.Millis(start)})
	v, lifetime := b.Verifier(address.Address{}, chain.Home), b.Network.Params.Lifetime
	for _, passed := range []time.Duration{0, lifetime - time.Minute, lifetime + time.Hour} {
		_, err := v.Key(v.Clock(reading(t, start, passed, 0)), b.Genesis().Ref)
		if (err == nil) != (passed < lifetime) {
			t.Errorf("after %v the verdict on the key is %v", passed, err)
		}
	}
}

func TestARewindAddsTheTimeThatItsAnswerTook(t *testing.T) {
	start := time.Now()
	b := chaintest.New(chaintest.Config{Founded: chain.Millis(start)})
	for took, rewinds := range map[time.Duration]bool{time.Second: true, 7 * time.Hour: false} {
		v := b.Verifier(address.Address{}, chain.Home)
		v.Clock(reading(t, start, 0, 1000*time.Hour))
		challenge, now := v.Challenge(start, quorum.Hash{1}), reading(t, start, took, 0)
		if v.Rewind(now, challenge, b.Checkpoint(challenge.Ref(b.Network)), nil) != rewinds || v.Ahead(now) == rewinds {
			t.Errorf("after an answer that took %v the time is %v", took, v.Clock(now))
		}
		if v.Clock(now).Before(challenge.Time.Add(took)) {
			t.Errorf("the %v that the answer took are lost", took)
		}
	}
}
