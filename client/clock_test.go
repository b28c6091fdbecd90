package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
)

// Every world starts at the same time, with the same keys. So to a client's
// directory the second looks like the first, with the clock set back.
func TestAClockSetBackAcrossARestartRevivesNoExpiredKey(t *testing.T) {
	t.Parallel()
	config := client.Config{Secret: alice(), Dir: t.TempDir()}
	inTurn := func(name string, test func(w *world)) {
		t.Run(name, func(t *testing.T) { t.Run("", func(t *testing.T) { inWorld(t, test) }) })
	}
	inTurn("the first keys expire", func(w *world) {
		c := w.open(config)
		w.delivered(w.send(c, "hello"), time.Minute)
		time.Sleep(w.chain.Network.Params.Lifetime + time.Hour)
		w.grow(func(b *chaintest.Builder) { b.Renew(b.Head(c.Identity().Address())) })
		if _, err := c.Section(w.within(time.Minute), c.Identity().Address()); err != nil {
			w.Fatal(err)
		}
	})
	inTurn("their holders sign again", func(w *world) {
		c := w.open(config)
		if key, err := c.Section(w.within(time.Minute), client.IdentityOf(bob()).Address()); err == nil {
			w.Errorf("the expired key %v counts", key.Ref)
		}
	})
}
