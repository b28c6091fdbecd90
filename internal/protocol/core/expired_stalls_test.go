package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// All the members hold a message. Just before an outage, a hostile one gives its genuine receipt to one fellow, with as many
// messages after it as that will take. The receipt expires, and two members of seven take no part in the handover.
func TestAFullOutboxBehindAnExpiredReceiptDoesNotStopARevival(t *testing.T) {
	t.Parallel()
	for name, after := range map[string]int{"control, room for one more": stream.MaxRun - 1, "full": stream.MaxRun} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 1, 7)
			honest, victim, hostile := w.nodes[:5], w.nodes[4], w.nodes[6]
			w.run(10 * time.Second)
			s := w.writer(0)
			propose := func(to []*node, u stream.Update) {
				for _, n := range to {
					w.tell(n, hostile.Key, &peer.Propose{Key: w.status(n).Ref, Items: []peer.Item{{Update: u, Position: s.at}}})
				}
			}
			propose(honest, stream.Update{Stream: s.stream, Messages: s.write(1, 1)})
			receipt := w.attest(mail.Inbox, &s)
			propose([]*node{victim}, stream.Update{Stream: s.stream, Messages: s.write(after, 0), Evidence: stream.Evidence{Attestation: receipt}})
			if held := stream.Open(w.Network, victim.store).Get(mail.Outbox, s.stream).Held(); held != after {
				t.Fatalf("it took %d messages", held)
			}
			stop(w.nodes)
			w.run(7 * time.Hour)
			all := w.nodes
			w.nodes = all[:7]
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool { // they only help the others to catch up
				return slices.Contains(honest, from) || is[*peer.Contents](m) || is[*peer.Fetched](m) || is[*peer.Marked](m)
			}
			for _, n := range w.nodes {
				w.start(n)
			}
			w.run(2 * time.Minute)
			w.reviveAll()
			var err error
			for _, n := range honest {
				e := stream.Open(w.Network, n.store).Get(mail.Outbox, s.stream)
				if stage := w.status(n).Stage; stage != call.Member || e.Head != s.at {
					err = fmt.Errorf("a member is %v, and holds the messages after %d up to %d", stage, e.Released.Number, e.Head.Number)
				}
			}
			if err != nil {
				t.Fatal(err)
			}
			if after < stream.MaxRun {
				return
			}
			w.pass, w.nodes = nil, all
			for _, n := range all[7:] {
				w.start(n)
			}
			w.run(2 * time.Minute)
			w.reviveAll()
			if w.run(10 * time.Minute); w.recordedAt(all[7:], &s) < 5 {
				t.Error("the mail is not delivered")
			}
		})
	}
}

// Only a closing state may hold more than a run of an outbox, or the next could have too much to hold again.
func TestAMemberCopiesNoOverfullOutboxFromAFellow(t *testing.T) {
	t.Parallel()
	for count, want := range map[int]int{stream.MaxRun: stream.MaxRun, stream.MaxRun + 1: 0} {
		w := newNetwork(t, 1)
		victim, hostile, s := w.nodes[1], w.nodes[2], w.writer(0)
		facade, messages := attack.NewFacade(kv.NewMemory()), s.write(count, 0)
		facade.Add(&stream.Record{Summary: stream.Summary{Stream: s.stream, Head: s.at}}, stream.Update{Messages: messages})
		w.pass = func(_ *node, to quorum.PublicKey, message peer.Message) bool {
			if m, ok := message.(*peer.Compare); ok && to == hostile.Key {
				w.send(to, victim.Key, &peer.Contents{Session: m.Session, Root: facade.Over(quorum.Hash{})})
			} else if m, ok := message.(*peer.Fetch); ok && to == hostile.Key {
				answer := facade.Answer(m)
				for i := range answer.Pieces { // a page has no more than a run, latest first
					page := answer.Pieces[i].Messages[count-int(m.Boxes[i].End.Number):]
					answer.Pieces[i].Messages = page[:min(len(page), stream.MaxRun)]
				}
				w.send(to, victim.Key, answer)
			}
			return false
		}
		w.start(victim)
		w.run(5 * time.Second)
		if held := stream.Open(w.Network, victim.store).Get(mail.Outbox, s.stream).Held(); held != want {
			t.Errorf("of %d messages it has copied %d", count, held)
		}
	}
}

// After an outage three members of seven come back with old disks. One member, which has another section's expired key, shows
// each of them a different receipt with a message after it. Then it goes away, and the operators tell the rest to go on without it.
func TestOneMemberCannotStopARevivalThroughOldDisks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ lies, again bool }{
		"control": {}, "it lies": {lies: true}, "it lies, and the old disks are restored again": {lies: true, again: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 1, 7)
			anchor, forgetful, hostile := w.nodes[0], w.nodes[1:4], w.nodes[6]
			w.run(10 * time.Second)
			var backups []*kv.Memory
			for _, n := range forgetful {
				backups = append(backups, n.store.Clone())
			}
			w.run(2 * time.Minute)
			stop(w.nodes)
			w.run(7 * time.Hour)
			facades := map[quorum.PublicKey]*attack.Facade{}
			for i, n := range forgetful {
				s := w.writer(0)
				s.at = mail.Position{Number: uint64(1000 * (i + 1))}
				receipt := w.attest(mail.Inbox, &s)
				shown := stream.Update{Messages: s.write(1, 1), Evidence: stream.Evidence{Attestation: receipt}}
				if n.store, facades[n.Key] = backups[i].Clone(), attack.NewFacade(kv.NewMemory()); c.lies {
					facades[n.Key].Add(&stream.Record{Summary: stream.Summary{Stream: s.stream, Head: s.at, Released: receipt.Position}}, shown)
				}
			}
			back := w.now
			w.pass = func(from *node, to quorum.PublicKey, message peer.Message) bool {
				if m, ok := message.(*peer.Contents); ok && from == hostile && facades[to] != nil {
					m.Root = facades[to].Over(quorum.Hash{})
					return w.now.Sub(back) > 10*time.Second // by when they have seen the others' trees
				}
				if m, ok := message.(*peer.Fetch); ok && to == hostile.Key && facades[from.Key] != nil {
					w.send(to, from.Key, facades[from.Key].Answer(m))
					return false
				}
				return from != hostile || !is[*peer.Report](message) && !is[*peer.Prepare](message) && !is[*peer.Ballot](message)
			}
			w.nodes = w.nodes[:7]
			for _, n := range w.nodes {
				w.start(n)
			}
			w.run(time.Minute)
			w.pass, w.nodes = nil, w.nodes[:6]
			for i, n := range forgetful {
				if c.again {
					n.store = backups[i]
				}
				w.startWith(n, core.Config{Without: w.without(hostile)})
			}
			w.run(10 * time.Minute)
			w.reviveAll()
			if stage := w.status(anchor).Stage; stage != call.Member {
				t.Errorf("the section is %v", stage)
			}
		})
	}
}
