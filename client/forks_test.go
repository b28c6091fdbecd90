package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// offerBases has every node answer with a base where a real one would.
func (w *world) offerBases() {
	w.editAnswers(func(request call.Request, event call.Event) call.Event {
		r, asked := request.(call.Prove)
		proved, answered := event.(call.Proved)
		if !asked || !answered || !r.Start || !r.Checkpoint {
			return event
		}
		w.do(func() {
			if _, near := w.prover.Bases(proved.Key, r.Known, chain.OnePage, nil); !near {
				proved.Proof, _ = w.prover.StartFrom(time.Now(), w.chain.Checkpoint(proved.Key), proved.Key)
			}
		})
		return proved
	})
}

// showBranch gives a client so many false links from the key of its section that a builder has.
func (w *world) showBranch(c *client.Client, former *chaintest.Builder, links int) {
	start, home := len(former.Links), c.Identity().Address()
	former.Now = time.Now()
	for range links {
		w.do(func() { former.Change(former.Head(home)) }) // All branches share the secrets, which the nodes read.
	}
	c.Verifier(func(v *chain.Verifier) {
		for page := range slices.Chunk(former.Links[start:], chain.PageLinks) {
			_, _ = v.Add(time.Now(), &chain.Proof{Links: page})
		}
	})
}

// mislead has a client take so many false links from its live key, and the census at their end.
func (w *world) mislead(c *client.Client, links int) {
	former := w.chain.Branch()
	w.showBranch(c, former, links)
	fake := former.Head(c.Identity().Address())
	w.editAnswers(func(_ call.Request, event call.Event) call.Event {
		if _, proved := event.(call.Proved); proved {
			return call.Proved{Key: fake.Ref, Census: former.Census(fake)}
		}
		return event
	})
	_, err := c.Section(w.Context(), c.Identity().Address())
	w.check(err)
}

// cutOff keeps all calls from the nodes while something happens.
func (w *world) cutOff(meanwhile func()) {
	freeze := func(dead bool) {
		for _, n := range w.nodes {
			n.dead = dead
		}
	}
	w.do(func() {
		for _, anchor := range w.chain.Network.Latest().Anchors {
			w.node(anchor.API)
		}
		freeze(true)
	})
	meanwhile()
	w.do(func() { freeze(false) })
	w.offerBases()
}

// renewHome gives every section a new key, and the section of Alice so many.
func (w *world) renewHome(links int) {
	w.grow(func(b *chaintest.Builder) {
		b.RenewAll()
		for range links - 1 {
			b.Renew(b.Head(client.IdentityOf(alice()).Address()))
		}
	})
}

// The client holds a key of a lost or false branch, and hears of the real branch while that key is still live.
func TestARunningClientLeavesARivalBranchOnceItHasExpired(t *testing.T) {
	for _, links := range []int{1, 20} {
		t.Run(fmt.Sprint(links, " false links"), func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.members(alice())
				c, lifetime := w.connected(client.Config{Secret: alice()}), w.chain.Network.Params.Lifetime
				w.mislead(c, links)
				w.cutOff(func() {
					time.Sleep(lifetime - time.Minute)
					start := len(w.chain.Links)
					w.renewHome(3)
					genuine := &chain.Proof{Links: w.chain.Links[start:]}
					c.Verifier(func(v *chain.Verifier) { _, _ = v.Add(time.Now(), genuine) })
					time.Sleep(2 * time.Minute)
					w.renewHome(1)
				})
				w.delivered(w.send(c, "after"), 2*time.Minute)
			})
		})
	}
}

func TestAForkIsReportedHoweverStaleTheClientAndLongTheBranch(t *testing.T) {
	for _, behind := range []int{3, 140} {
		for _, links := range []int{1, 300, 1100} {
			t.Run(fmt.Sprint(behind, " behind, ", links, " false links"), func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.members(alice())
					c, former := w.connected(client.Config{Secret: alice()}), w.chain.Branch()
					w.cutOff(func() {
						time.Sleep(w.chain.Network.Params.Lifetime + time.Minute)
						w.showBranch(c, former, links)
						w.renewHome(behind)
					})
					w.delivered(w.send(c, "after"), 2*time.Minute)
					c.Verifier(func(v *chain.Verifier) {
						if v.CountForks() != 1 {
							t.Errorf("it has the evidence of %d forks", v.CountForks())
						}
					})
				})
			})
		}
	}
}
