package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// The client has been away for 400 links. For its first five seconds it reaches only one member, which gives it one real link at a time.
func TestOneSlowMemberCannotHoldTheSearchForASection(t *testing.T) {
	for name, hostile := range map[string]bool{"control": false, "it gives a link at a time": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				config, members := client.Config{Secret: alice(), Dir: w.TempDir()}, w.members(alice())
				_ = w.connected(config).Close()
				const links, every = 400, 2 * time.Minute
				time.Sleep(links * every)
				w.grow(func(b *chaintest.Builder) {
					b.Advance(-links * every)
					for range links {
						b.Advance(every)
						b.RenewAll()
					}
				})
				cutOff := func(dead bool) {
					w.do(func() {
						for _, anchor := range w.chain.Network.Latest().Anchors {
							w.node(anchor.API).dead = dead
						}
						for _, m := range members {
							m.dead = dead
						}
						members[0].dead = dead && !hostile
					})
				}
				if cutOff(true); hostile {
					members[0].conduct = altering(func(e call.Proved) call.Event {
						time.Sleep(7 * time.Second)
						e.Proof.Links, e.Proof.Checkpoint = slices.Clone(e.Proof.Links[:min(1, len(e.Proof.Links))]), nil
						return e
					})
				}
				time.AfterFunc(5*time.Second, func() { cutOff(false) })
				began := time.Now()
				if w.delivered(w.send(w.open(config), "hello"), 2*time.Hour); time.Since(began) > 35*time.Second {
					w.Errorf("the network was back after 5 s, and the receipt came after %v", time.Since(began).Round(time.Second))
				}
			})
		})
	}
}

// The member sends the real chain, one link every 7 s. `chain`, `trace` and `doctor` all wait for this call.
func TestOneSlowMemberCannotKeepAClientFromAnotherSectionsKey(t *testing.T) {
	inWorld(t, func(w *world) {
		w.grow(func(b *chaintest.Builder) {
			for range 400 {
				b.Renew(b.At("11"))
			}
		})
		members := w.members(alice())
		c := w.connected(client.Config{Secret: alice()})
		w.do(func() {
			members[0].conduct = altering(func(page call.Proved) call.Event {
				time.Sleep(7 * time.Second)
				page.Proof = chain.Proof{Links: page.Proof.Links[:min(len(page.Proof.Links), 1)]}
				return page
			})
		})
		start := time.Now()
		if _, err := c.Section(w.within(2*time.Hour), client.IdentityOf(bob()).Address()); err != nil || time.Since(start) > time.Minute {
			w.Errorf("it took %v: %v", time.Since(start).Round(time.Second), err)
		}
	})
}
