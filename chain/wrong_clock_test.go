package chain_test

import (
	"testing"
	"time"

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
