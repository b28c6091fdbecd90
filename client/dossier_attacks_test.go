package client_test

import (
	"bytes"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// padding answers each request for the whole chain, after a pause, with a page that proves nothing and is not invalid.
// It takes no secret: a link with an unknown parent is skipped, and so is a base without a warrant.
func padding(size int, pause time.Duration, pages *atomic.Int64, most int64) conduct {
	return func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
		r, ok := request.(call.Prove)
		if !ok || !r.Checkpoint || r.Start || pages.Add(1) > most {
			honest(request, emit)
			return
		}
		time.Sleep(pause)
		proof := chain.Proof{Links: []chain.Link{{Statement: chain.Statement{Parent: quorum.Hash{1}}}}}
		for range size >> 19 { // half a MiB each
			base := chain.Base{Key: chain.Key{Roster: quorum.Roster{{1}}}, Warrant: chain.ByRoot}
			for range 64 {
				base.Path = append(base.Path, make([]byte, 8<<10))
			}
			proof.Bases = append(proof.Bases, base)
		}
		emit(call.Proved{Proof: proof})
	}
}

// The nearest member pads 100 pages. It could pad 2,048, which would be 14 GiB.
func TestOneMemberCannotFillTheMemoryOfAClientThatSavesAReceipt(t *testing.T) {
	inWorld(t, func(w *world) {
		members := w.members(alice())
		c := w.connected(client.Config{Secret: alice()})
		delivery := w.delivered(w.send(c, "hello"), time.Minute)
		var pages atomic.Int64
		w.do(func() { members[0].conduct = padding(7<<20, 0, &pages, 100) })
		d := &client.Dossier{Receipt: &delivery.Receipt}
		if err := c.Complete(w.within(time.Minute), d); err != nil {
			w.Fatal(err)
		}
		held := 0
		for _, page := range d.Pages {
			for _, base := range page.Bases {
				for _, node := range base.Path {
					held += len(node)
				}
			}
		}
		runtime.KeepAlive(d)
		if pages.Load() == 0 {
			w.Fatal("the hostile member was not asked")
		}
		if held > 1<<20 {
			w.Errorf("the client took %d pages from one member, and holds %d MiB of padding in a receipt that it calls good", len(d.Pages), held>>20)
		}
	})
}

func TestOneSlowMemberCannotKeepAClientFromItsReceiptFile(t *testing.T) {
	t.Parallel()
	for name, hostile := range map[string]bool{"all are honest": false, "the nearest trickles": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				members := w.members(alice())
				c := w.connected(client.Config{Secret: alice()})
				delivery := w.delivered(w.send(c, "hello"), time.Minute)
				var pages atomic.Int64
				if hostile {
					w.do(func() { members[0].conduct = padding(0, 7*time.Second, &pages, 1<<20) })
				}
				if err := c.Complete(w.within(time.Hour), &client.Dossier{Receipt: &delivery.Receipt}); err != nil {
					w.Errorf("no receipt file in an hour, after %d pages from one member: %v", pages.Load(), err)
				}
			})
		})
	}
}

// Whoever kept an old key forks it long afterwards, so the key that has forked is far behind the head.
func TestEvidenceAndReceiptsOfOldKeysCanBeSaved(t *testing.T) {
	t.Parallel()
	for name, since := range map[string]int{"1,000 links later": 1000, "1,200 links later": 1200} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				c := w.connected(client.Config{Secret: alice()})
				delivery, old := w.delivered(w.send(c, "hello"), time.Minute), w.chain.At("11")
				rival := w.chain.Branch()
				w.changeOn(rival, old)
				w.grow(func(b *chaintest.Builder) {
					for range since {
						b.Renew(b.At("11"))
					}
				})
				successor, _ := w.prover.Successor(old.Ref.ID)
				fork := &chain.Fork{Key: *old.Key, Links: [2]chain.Link{*successor, rival.Last()}}
				if err := c.Complete(w.within(10*time.Second), &client.Dossier{Fork: fork}); err != nil {
					w.Errorf("the evidence of a real fork: %v", err)
				}
				if err := c.Complete(w.within(10*time.Second), &client.Dossier{Receipt: &delivery.Receipt}); err != nil {
					w.Errorf("a real receipt: %v", err)
				}
				if err := w.open(client.Config{Secret: secretIn("01")}).Complete(w.within(10*time.Second), &client.Dossier{Receipt: &delivery.Receipt}); err != nil {
					w.Errorf("a real receipt, at a client that does not know its key: %v", err)
				}
			})
		})
	}
}

// The sender knows the key stream, so it can make the ciphertext hold any text that it likes.
func TestAReceiptShowsOnlyWhatTheRecipientReads(t *testing.T) {
	inWorld(t, func(w *world) {
		to, notice := client.IdentityOf(bob()), []byte("%PDF-1.7 Notice: your lease ends on the first of March.")
		c := w.open(client.Config{Secret: alice(), Raw: true})
		first := w.send(c, "hello")
		w.delivered(first, time.Minute)

		stream, after, seed := first.Message.Stream, first.Position, quorum.Hash{1}
		const header = 4 + 32
		blank := client.SealWithSeed(w.chain.Network, seed, to, stream, after, make([]byte, len(notice)))
		noise := make([]byte, len(notice))
		for i := range noise {
			noise[i] = notice[i] ^ blank[header+i]
		}
		file := client.SealWithSeed(w.chain.Network, seed, to, stream, after, noise)
		if !bytes.Contains(file, notice) {
			w.Fatal("the file does not hold the notice")
		}
		sending, err := c.Send(w.Context(), to, file)
		if err != nil {
			w.Fatal(err)
		}
		delivery := w.delivered(sending, time.Minute)
		d, err := client.ParseDossier(w.dossier(c, &client.Dossier{Receipt: &delivery.Receipt, Opening: &client.Opening{After: after}}))
		if err != nil {
			w.Fatal(err)
		}
		if _, err := d.Verify(w.chain.Network); err != nil {
			w.Fatal(err)
		}

		var read []byte
		for letter, err := range w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)) {
			if err != nil {
				w.Fatal(err)
			}
			read = letter.Payload
		}
		if d.Shows(w.chain.Network, to, file) == nil && !bytes.Equal(read, file) {
			w.Errorf("the receipt shows a file that says %q, and the recipient is given %x", notice, read)
		}
	})
}

// The nearest member gives the same first page of real links each time, just within the time for a page.
// The gateway allows 30 s for a receipt file, and its caller asks again.
func TestOneMemberCannotWithholdAReceiptFile(t *testing.T) {
	for name, hostile := range map[string]bool{"control": false, "it repeats a page": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				members, c := w.members(alice()), w.connected(client.Config{Secret: alice()})
				delivery := w.delivered(w.send(c, "hello"), time.Minute)
				w.do(func() {
					members[0].conduct = func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
						if prove, ok := request.(call.Prove); ok && prove.Checkpoint && hostile {
							time.Sleep(7 * time.Second)
							request = call.Prove{Address: prove.Address, Known: chain.Known{}}
						}
						honest(request, emit)
					}
				})
				var err error
				for range 20 {
					if err = c.Complete(w.within(30*time.Second), &client.Dossier{Receipt: &delivery.Receipt}); err == nil {
						return
					}
				}
				w.Errorf("twenty tries of 30 s have made no receipt file: %v", err)
			})
		})
	}
}

// Each pause outlasts the time for which the other is passed over.
func TestTwoSlowMembersCannotTakeTurnsWithAReceiptFile(t *testing.T) {
	inWorld(t, func(w *world) {
		members := w.members(alice())
		for _, m := range members[2:] {
			m.roundTrip = 200 * time.Millisecond
		}
		c := w.connected(client.Config{Secret: alice()})
		delivery := w.delivered(w.send(c, "hello"), time.Minute)
		w.do(func() {
			for _, m := range members[:2] {
				m.conduct = altering(func(call.Proved) call.Event {
					time.Sleep(7 * time.Second)
					return call.Refused{Reason: mail.ErrUnavailable}
				})
			}
		})
		w.dossier(c, &client.Dossier{Receipt: &delivery.Receipt})
	})
}

// The nearest member gives a checkpoint of the retired anchors, and keeps back the revision that the client has had from others.
func TestAMemberCannotSpoilADossierWithRetiredAnchors(t *testing.T) {
	inWorld(t, func(w *world) {
		members, c := w.members(alice()), w.open(client.Config{Secret: alice()})
		delivery, retired := w.delivered(w.send(c, "hello"), time.Minute), w.chain.Checkpoint(w.chain.At("11").Ref)
		w.grow(func(b *chaintest.Builder) {
			b.Revise(b.NewAnchors, func(t *chain.Terms) { t.Retires = chain.Millis(b.Now) })
		})
		revised := w.chain.Network
		for _, n := range members {
			w.do(func() {
				n.conduct = altering(func(e call.Proved) call.Event {
					if n == members[0] && e.Proof.Checkpoint != nil {
						e.Proof.Checkpoint = retired
					} else {
						e.Revisions = revised.Revisions()
					}
					return e
				})
			})
		}
		time.Sleep(2 * time.Minute)
		d := &client.Dossier{Receipt: &delivery.Receipt}
		w.dossier(c, d)
		if finding, err := d.Verify(revised); err != nil || !finding.Expiry.After(time.Now()) {
			w.Errorf("under the revised file it is proof until %v: %v", finding.Expiry, err)
		}
	})
}
