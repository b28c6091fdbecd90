package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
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

// afterAJump runs a test with a client whose clock was 1,000 hours fast for 30 s, and is right again.
func afterAJump(t *testing.T, known bool, test func(w *world, c *client.Client)) {
	config := client.Config{Secret: alice(), Dir: t.TempDir()}
	inTurn := func(name string, test func(w *world)) {
		t.Run(name, func(t *testing.T) { t.Run("", func(t *testing.T) { inWorld(t, test) }) })
	}
	look := func(w *world) error {
		c := w.open(config)
		defer c.Close()
		_, err := c.Section(w.within(30*time.Second), c.Identity().Address())
		return err
	}
	inTurn("fast", func(w *world) {
		if known && look(w) != nil {
			w.Fatal("the client did not find its section")
		}
		time.Sleep(1000 * time.Hour)
		if look(w) == nil {
			w.Fatal("an expired key counts")
		}
	})
	inTurn("right", func(w *world) {
		time.Sleep(time.Minute)
		test(w, w.open(config))
	})
}

func TestAClientRecoversFromAClockThatWasFarAhead(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ known, renewed bool }{
		"with the live key": {true, false}, "with an earlier key": {true, true}, "with the first key": {},
	} {
		t.Run(name, func(t *testing.T) {
			afterAJump(t, test.known, func(w *world, c *client.Client) {
				if test.renewed {
					w.grow((*chaintest.Builder).RenewAll)
				}
				w.delivered(w.send(c, "hello"), 3*time.Second)
			})
		})
	}
}

// The client cannot tell this from its key's real expiry, and a clock that was then set back.
func TestAKeysHoldersCannotSetAClientsTimeBackWithoutACheckpoint(t *testing.T) {
	t.Parallel()
	afterAJump(t, true, func(w *world, c *client.Client) {
		forge := altering(func(page call.Proved) call.Event {
			key := w.chain.Head(c.Identity().Address())
			sign := func(ref chain.Ref) *chain.Checkpoint {
				signed := w.chain.Certify(key.Roster, key.Roster.Quorum(), chain.CheckpointDigest(w.chain.Network, ref))
				return &chain.Checkpoint{For: ref, Under: w.chain.Network.LatestID(), Certificate: signed}
			}
			if page.Proof.Checkpoint = sign(key.Ref); page.Answer != nil {
				page.Answer = sign(page.Answer.For)
			}
			return page
		})
		members := w.members(alice())
		w.do(func() {
			for _, anchor := range w.chain.Network.Latest().Anchors {
				members = append(members, w.node(anchor.API))
			}
			for _, n := range members {
				n.conduct = forge
			}
		})
		if key, err := c.Section(w.within(time.Minute), c.Identity().Address()); err == nil {
			w.Errorf("the expired key %v counts", key.Ref)
		}
	})
}
