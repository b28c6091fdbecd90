package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Five members of seven have signed for some mail, and the network stops until all its keys have expired. Three of the five
// come back with old disks, and with the two that never had the mail they are a quorum. The reports of the other two are slow.
func TestOldDisksLoseNoMailUnderAnExpiredKey(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		box      mail.Box
		receipts int  // how many of the holders have a receipt for the first two messages
		gap      bool // the old disks hold a message that is further back
		unmarked bool // nobody has kept a mark that shows the disks to be old
	}{
		"an inbox":                     {mail.Inbox, 0, false, false},
		"an inbox, unnoticed":          {mail.Inbox, 0, false, true},
		"an outbox":                    {mail.Outbox, 0, false, false},
		"an outbox behind a receipt":   {mail.Outbox, 2, false, false},
		"behind a receipt, unnoticed":  {mail.Outbox, 2, false, true},
		"behind a gap, unnoticed":      {mail.Outbox, 2, true, true},
		"only one holder has the same": {mail.Outbox, 1, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 1, 7)
			tried, other := w.nodes[7:], w.nodes[:7]
			if c.box == mail.Outbox {
				tried, other = other, tried
				stop(other)
			}
			absent, forgetful, holders := tried[:2], tried[2:5], tried[5:]
			w.run(10 * time.Second)
			var backups []*kv.Memory
			for _, n := range forgetful {
				backups = append(backups, n.store.Clone())
			}
			w.run(2 * time.Minute)
			w.part(absent)
			s := w.writer(0)
			messages := s.write(2, 1)
			receipt, first := w.attest(mail.Inbox, &s), stream.Update{Box: mail.Inbox, Stream: s.stream, Messages: messages}
			first.Attestation = w.attest(mail.Outbox, &s)
			id := w.call(w.nodes[6], call.Send{Messages: append(messages, s.write(1, 1)...)})
			if w.run(8 * time.Second); w.outcome(id) != nil && !w.promised(id) {
				t.Fatalf("not accepted: %v", w.events[id])
			}
			for _, n := range holders[:c.receipts] {
				w.tell(n, forgetful[0].Key, &peer.Release{Update: stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: receipt}}})
			}
			stop(w.nodes)
			if c.receipts > 0 {
				for _, n := range other {
					_, _ = stream.Open(w.Network, n.store).Apply(&first, receipt.Position)
				}
			}
			w.run(7 * time.Hour)
			for i, n := range forgetful {
				if n.store = backups[i]; c.gap {
					_, _ = stream.Open(w.Network, n.store).Apply(&stream.Update{Stream: s.stream, Messages: messages[:1]}, mail.Position{})
				}
			}
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
				if contents, ok := m.(*peer.Contents); ok && c.unmarked {
					contents.Mark = nil
				} else if is[*peer.Marked](m) && c.unmarked {
					return false
				}
				return !slices.Contains(holders, from) || !is[*peer.Report](m) && !is[*peer.Prepare](m)
			}
			for _, n := range tried {
				w.start(n)
			}
			w.run(2 * time.Minute)
			w.pass = nil
			for _, n := range other {
				w.start(n)
			}
			w.run(2 * time.Minute)
			w.reviveAll()
			w.run(2 * time.Minute)
			if count := w.recordedAt(w.nodes[7:], &s); count < 5 || w.status(tried[0]).Stage != call.Member {
				t.Errorf("the section is %v, and %d inboxes hold the mail", w.status(tried[0]).Stage, count)
			}
		})
	}
}

// A member catches up under an expired key, and the first that it hears has forged a receipt for the second of three messages.
// Two others hold that message behind a genuine receipt, which has expired too.
func TestAMemberBelievesNoExpiredReceiptThatErasesAFellowsMail(t *testing.T) {
	t.Parallel()
	t.Run("old disk", func(t *testing.T) { hearTheForgerFirst(t, true) })
	t.Run("own disk", func(t *testing.T) { hearTheForgerFirst(t, false) })
}

func hearTheForgerFirst(t *testing.T, restored bool) {
	w := restoringNetwork(t, 1, 7)
	home := w.nodes[:7]
	victim, hostile, holders := home[1], home[2], home[5:]
	w.run(10 * time.Second)
	backup := victim.store.Clone()
	w.run(2 * time.Minute)
	stop(w.nodes)
	l := &lapse{network: w, writer: w.writer(0), positions: []mail.Position{{}}}
	for range 3 {
		l.messages = append(l.messages, l.write(1, 1)...)
		l.positions = append(l.positions, l.at)
	}
	l.hold(holders, 3, l.positions[1])
	l.hold([]*node{hostile}, 3, l.positions[2])
	for _, n := range append([]*node{hostile}, holders...) {
		stream.Open(w.Network, n.store).Certify(w.attest(mail.Outbox, &l.writer))
	}
	if w.run(7 * time.Hour); restored {
		victim.store = backup
	}
	back := w.now
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Contents](m) && to == victim.Key && slices.Contains(holders, from) {
			return w.now.Sub(back) > 20*time.Second
		}
		return !is[*peer.Prepare](m) // so that only copying brings it the mail
	}
	for _, n := range home {
		w.start(n)
	}
	w.run(time.Minute)
	if e := stream.Open(w.Network, victim.store).Get(mail.Outbox, l.stream); e.Released != l.positions[1] || e.Head != l.at {
		t.Errorf("it holds the messages after %d up to %d", e.Released.Number, e.Head.Number)
	}
}

// After an outage, a member that has another section's expired key shows each of its fellows a different receipt, with a message after it.
func TestOneMemberCannotStopARevivalWithExpiredReceipts(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 1, 7)
	home, hostile := w.nodes[:6], w.nodes[6]
	w.run(10 * time.Second)
	stop(w.nodes)
	w.run(7 * time.Hour)
	facades := map[quorum.PublicKey]*attack.Facade{}
	for i, n := range home {
		s := w.writer(0)
		s.at = mail.Position{Number: uint64(1000 * (i + 1))}
		receipt := w.attest(mail.Inbox, &s)
		shown := stream.Update{Messages: s.write(1, 1), Evidence: stream.Evidence{Attestation: receipt}}
		facades[n.Key] = attack.NewFacade(kv.NewMemory())
		facades[n.Key].Add(&stream.Record{Summary: stream.Summary{Stream: s.stream, Head: s.at, Released: receipt.Position}}, shown)
	}
	w.pass = func(from *node, to quorum.PublicKey, message peer.Message) bool {
		if to != hostile.Key {
			return true
		}
		switch m := message.(type) {
		case *peer.Compare:
			w.send(to, from.Key, &peer.Contents{Session: m.Session, Root: facades[from.Key].Over(quorum.Hash{}), Condition: peer.Condition{Unsure: true}})
		case *peer.Fetch:
			w.send(to, from.Key, facades[from.Key].Answer(m))
		}
		return false
	}
	lies := w.pass
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool { // so that none can catch up without it
		return (!is[*peer.Contents](m) || from != home[5]) && lies(from, to, m)
	}
	for _, n := range home {
		w.start(n)
	}
	w.run(2 * time.Minute)
	w.pass, w.nodes = lies, home
	w.run(time.Minute)
	if w.reviveAll(); w.status(home[0]).Stage != call.Member {
		t.Errorf("the section is %v", w.status(home[0]).Stage)
	}
}

// The recipient's section is captured, and does not renew its key. Just before that expires, it gives over a third of the members of
// the sender's section a receipt each, all different and for mail that nobody has. The others hold a message.
func TestACapturedSectionCannotStopAnotherWithReceiptsThatExpire(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		given         int
		dead, givenUp bool
		holding       bool // a sender helps, and gives them a message after each receipt
	}{
		"a third with messages, and one is dead":     {given: 2, dead: true, holding: true},
		"the same, and the operators give up on one": {given: 2, dead: true, holding: true, givenUp: true},
		"control, a third":                           {given: 2},
		"over a third":                               {given: 3},
		"over a third, and one is dead":              {given: 3, dead: true},
		"a third, and one is dead":                   {given: 2, dead: true},
		"a third, and the operators give up on one":  {given: 2, dead: true, givenUp: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 1, 7)
			home, expiry := w.nodes[:7], w.genesis.Sections[1].Key.Expiry(w.Network)
			stop(w.nodes[7:])
			w.run(expiry.Add(-time.Minute).Sub(w.now))
			s := w.writer(0)
			w.call(home[0], call.Send{Messages: s.write(1, 1)})
			for w.run(10 * time.Second); w.genesis.Sections[1].Key.Live(w.Network, w.now.Add(time.Second)); {
				w.run(time.Second)
			}
			w.pass = losing[*peer.Compare] // for the last second
			for i, n := range home[7-c.given:] {
				s.at = mail.Position{Number: uint64(1000 + i)}
				w.tell(n, home[0].Key, &peer.Release{Update: stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}}})
				if stream.Open(w.Network, n.store).Get(mail.Outbox, s.stream).Released != s.at {
					t.Fatal("the receipt was not taken")
				}
				if c.holding {
					item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
					w.tell(n, home[0].Key, &peer.Propose{Key: w.status(n).Ref, Items: []peer.Item{item}})
				}
			}
			w.run(2 * time.Second)
			w.pass = nil
			before := w.status(home[0]).Ref
			if c.dead {
				stop(home[2:3])
			}
			for _, n := range home {
				if c.givenUp && n.machine != nil {
					w.startWith(n, core.Config{Without: w.without(home[2])})
					w.run(5 * time.Second)
				}
			}
			w.turn(home[1], core.Leave{})
			w.run(10 * time.Minute)
			var err error
			if status := w.status(home[0]); status.Ref == before {
				err = fmt.Errorf("after ten minutes the section is %v, and waits for %d", status.Stage, len(status.Awaited))
			}
			if c.holding && !c.givenUp {
				knownbug.Expect(t, "EX2", "the section is sealed, and waits for 1", err)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
}
