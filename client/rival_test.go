package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// changeOn gives a key a successor on a branch. That takes the world's lock, since a branch shares the chain's maps.
func (w *world) changeOn(branch *chaintest.Builder, key chain.Trusted) (next chain.Trusted) {
	w.do(func() { next = branch.Change(key) })
	return next
}

// The liars hold the whole quorum of the very key that the client has last seen.
func TestAReceiptOnABranchFromAnExpiredKeyCostsOnlyTime(t *testing.T) {
	inWorld(t, func(w *world) {
		members, c := w.members(alice()), w.connected(client.Config{Secret: alice()})
		w.delivered(w.send(c, "catches up"), time.Minute)
		rival := w.chain.Branch()
		for range w.chain.Network.Params.Lifetime / time.Hour {
			time.Sleep(time.Hour)
			w.grow(func(b *chaintest.Builder) { b.RenewAll() })
		}
		time.Sleep(2 * time.Minute) // for it to follow its own section
		rival.Now = time.Now()
		fake, lies := w.changeOn(rival, rival.At("11")), 0
		lying := altering(func(e call.Delivered) call.Event {
			w.do(func() { e.Attestation, lies = w.attest(fake, seats, e.Attestation.Claim), lies+1 })
			e.Proof = chain.Proof{Links: []chain.Link{rival.Last()}}
			return e
		})
		w.do(func() { members[0].conduct, members[1].conduct = lying, lying })
		got := w.delivered(w.send(c, "first"), 12*time.Second)
		w.do(func() {
			if got.Key.Ref(rival.Network) != w.chain.At("11").Ref || lies == 0 {
				w.Errorf("after %d lies, the receipt is under key %v", lies, got.Key.Ref(rival.Network))
			}
		})
		w.delivered(w.send(c, "second"), 2*members[2].roundTrip+acceptTime+deliverTime+time.Millisecond)
	})
}
