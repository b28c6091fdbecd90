package chain_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/internal/kv"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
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
	v.Rewind(b.Now, challenge, b.Checkpoint(challenge.Ref(b.Network)))
	if _, err := v.Key(v.Clock(b.Now), far.Ref); err != nil {
		t.Errorf("with the right clock and the anchors' answer, a key that is 41 minutes old: %v", err)
	}
}

// The attacker sets a new client's clock a month back, and replays the anchors' checkpoint of that day. It holds that key's quorum.
func TestAReplayedCheckpointConvincesNoClientWhoseClockIsSetBack(t *testing.T) {
	b := chaintest.New(chaintest.Config{})
	b.Advance(24 * time.Hour)
	old, then := b.Renew(b.Genesis()), b.Now
	replay := b.Start(old)
	b.Advance(30 * 24 * time.Hour)
	b.RenewAll()
	counts := func(clock time.Time) bool {
		v, _ := chain.NewVerifier(b.Network, kv.NewMemory())
		v.Follow(address.Address{}, chain.Home)
		_ = v.Offer(clock, replay)
		_, err := v.Key(v.Clock(clock), old.Ref)
		return err == nil
	}
	if counts(b.Now) {
		t.Fatal("the replay convinces a client whose clock is right")
	}
	var failure error
	if counts(then) {
		failure = errors.New("a key that expired a month ago counts")
	}
	knownbug.Expect(t, "K9", "expired a month ago counts", failure)
}
