package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

func TestALongAncestryIsFetchedWhole(t *testing.T) {
	inWorld(t, func(w *world) {
		home := client.IdentityOf(bob()).Address()
		w.grow(func(b *chaintest.Builder) {
			for range 1300 {
				b.Renew(b.Head(home))
			}
		})
		time.Sleep(7 * time.Hour) // so that those keys have expired, and a walk holds them only as candidates
		w.grow((*chaintest.Builder).RenewAll)
		c, liar := w.connected(client.Config{Secret: bob(), Walk: true}), w.members(bob())[0]
		w.do(func() { liar.conduct = answering[call.History](call.Steps{}) })
		head, err := c.Section(w.within(time.Minute), home)
		if err != nil {
			w.Fatal(err)
		}
		lacks := func() (found bool) {
			c.Verifier(func(v *chain.Verifier) { _, found = v.Gap(head.Ref) })
			return found
		}
		if !lacks() {
			w.Fatal("the walk has kept every link, so this shows nothing")
		}
		if err := c.Ancestry(w.within(time.Minute), head.Ref); err != nil || lacks() {
			w.Errorf("links are still missing: %v", err)
		}
	})
}
