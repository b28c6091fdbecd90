package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// reviveRemembering has some of nine release five messages on a receipt, while the rest hold only the first two, as after a cut or from
// an old disk. The network is then down until the receipt's key has expired, and its operator signs every renewal that is agreed.
func reviveRemembering(t *testing.T, remembering int) (*network, *writer) {
	return restoringNetwork(t, 1, 9).reviveRemembering(remembering, 2)
}

// reviveRemembering is that for a network that the caller has made, in which the rest hold so many messages.
func (w *network) reviveRemembering(remembering, held int) (*network, *writer) {
	home, far, s := w.nodes[:9], w.nodes[9:], w.writer(0)
	w.run(10 * time.Second)
	stop(w.nodes)
	messages := s.write(5, 1)
	w.record(far, &s, messages)
	for i, n := range home {
		update, to := &stream.Update{Stream: s.stream, Messages: messages[:held]}, mail.Position{}
		if i < remembering {
			update, to = &stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}}, s.at
		}
		if _, err := stream.Open(w.Network, n.store).Apply(update, to); err != nil {
			w.Fatal(err)
		}
	}
	w.run(7 * time.Hour)
	w.revive()
	for range 3 {
		w.run(3 * time.Minute)
		w.reviveAll()
	}
	return w, &s
}

// Seven had the receipt, and four of those have come back from older disks.
func TestASectionIsRevivedThoughAThirdOrFewerRememberAReceipt(t *testing.T) {
	t.Parallel()
	if w, _ := reviveRemembering(t, 7); w.status(w.nodes[0]).Stage != call.Member {
		t.Fatal("the section is not revived even with its own disks")
	}
	if w, _ := reviveRemembering(t, 3); w.status(w.nodes[0]).Stage != call.Member {
		t.Error("all nine are up, and agree on no renewal")
	}
}

func TestAStreamGoesOnThoughItsSectionHasAllButForgottenAReceipt(t *testing.T) {
	t.Parallel()
	w, s := reviveRemembering(t, 2)
	if w.status(w.nodes[0]).Stage != call.Member {
		t.Fatal("the section is not revived")
	}
	w.run(5 * time.Minute)
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	if w.run(time.Minute); w.outcome(id) != nil {
		t.Errorf("the next message is refused: %v", w.outcome(id))
	}
}

// The revived section has forgotten three messages, and an old copy of their sender signs others for those numbers.
func TestARivalOfAForgottenMessageIsNeitherAcceptedNorDelivered(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rivals     int
		read, down bool
	}{
		"one rival":               {rivals: 1},
		"a longer chain":          {rivals: 4},
		"the mail has been read":  {rivals: 1, read: true},
		"the destination is down": {rivals: 1, down: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, s := reviveRemembering(t, 2)
			far, rival := w.nodes[9:], w.writer(0)
			if c.read {
				ack := mail.NewAck(w.Network, application("recipient", 3), s.stream, s.at)
				for _, n := range far {
					w.tell(n, far[0].Key, &peer.Release{Update: stream.Update{Box: mail.Inbox, Stream: s.stream, Evidence: stream.Evidence{Ack: &ack}}})
				}
				if w.box(far[1], mail.Inbox, s).Held() > 0 {
					t.Fatal("the acknowledgement was not taken")
				}
			}
			if c.down {
				stop(far)
			}
			rival.write(2, 1)
			id := w.call(w.nodes[0], call.Send{Messages: rival.write(c.rivals, 2)})
			w.run(time.Minute)
			if c.down {
				if w.promised(id) {
					t.Fatal("the rival is accepted while the destination is down")
				}
				for _, n := range far {
					w.start(n)
				}
				w.run(time.Minute)
			}
			for _, event := range w.events[id] {
				if delivered, ok := event.(call.Delivered); ok && delivered.Attestation.Position != s.at {
					t.Error("the rival has a receipt")
				}
			}
			if w.promised(id) {
				t.Error("the rival is accepted")
			}
			next := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
			if w.run(time.Minute); w.outcome(next) != nil || w.box(far[0], mail.Inbox, s).Head != s.at {
				t.Errorf("the true stream does not go on: %v", w.outcome(next))
			}
		})
	}
}

// keep gives a stopped node's outbox a stream's messages up to a head, with a receipt and a certificate for two numbers, which may be zero.
func (w *network) keep(n *node, s writer, messages []mail.Message, released, certified, head int) {
	ledger, update := stream.Open(w.Network, n.store), &stream.Update{Stream: s.stream, Messages: messages[released:head]}
	if s.at = messages[released].After; released > 0 {
		update.Attestation = w.attest(mail.Inbox, &s)
	}
	if _, err := ledger.Apply(update, s.at); err != nil {
		w.Fatal(err)
	}
	if s.at = messages[certified].After; certified > released {
		ledger.Certify(w.attest(mail.Outbox, &s))
	}
}

// A bare quorum has the latest of some streams, and the others were cut off at earlier points. After the outage the largest minority
// comes back with old or empty disks. Accepted mail must arrive by itself, and each sender go on from what it has been promised.
func TestAllStreamsGoOnAfterAnOutageWithAMinorityOfOldDisks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		size := 6 + int(seed)
		t.Run(fmt.Sprint("seed ", seed, ", of ", size), func(t *testing.T) {
			t.Parallel()
			reviveDrawn(t, rand.New(rand.NewPCG(seed, 0)), size)
		})
	}
}

func reviveDrawn(t *testing.T, draw *rand.Rand, size int) {
	const streams, delivered, written = 8, 5, 9
	w := restoringNetwork(t, 1, size)
	home, far := w.nodes[:size], w.nodes[size:]
	current := make(quorum.Roster, size).Quorum() - (size-1)/2
	restored := home[current:][:(size-1)/2]
	w.run(10 * time.Second)
	var backups []*kv.Memory
	for _, n := range restored {
		backups = append(backups, n.store.Clone())
	}
	w.run(2 * time.Minute)
	stop(w.nodes)
	for i, n := range restored {
		n.store = backups[i]
	}
	var writers [streams]writer
	var unpromised [streams][]mail.Message
	for i := range streams {
		s := w.writer(byte(i))
		messages := s.write(delivered, 1)
		w.record(far, &s, messages)
		messages = append(messages, s.write(written-delivered, 1)...)
		accepted := delivered + draw.IntN(2)
		for _, n := range home[:current] {
			w.keep(n, s, messages, delivered-draw.IntN(2), accepted*(accepted-delivered), accepted+draw.IntN(3))
		}
		for _, n := range home[current:] {
			head := draw.IntN(delivered + 1)
			w.keep(n, s, messages, draw.IntN(head+1), draw.IntN(head+1), head)
		}
		writers[i], unpromised[i] = s, messages[accepted:]
	}
	w.run(7 * time.Hour)
	for _, n := range restored {
		if draw.IntN(2) == 0 {
			w.wipe(n)
		}
	}
	w.revive()
	w.run(2 * time.Minute)
	w.operate(home[0], far[0])
	w.run(2 * time.Minute)
	if stage := w.status(home[0]).Stage; stage != call.Member {
		t.Fatalf("the section is %v", stage)
	}
	for i, s := range writers {
		if head := w.box(far[0], mail.Inbox, &s).Head; head.Number < unpromised[i][0].After.Number {
			t.Errorf("stream %d has lost accepted mail, after message %d", i, head.Number)
		}
		id := w.call(home[i%size], call.Send{Messages: unpromised[i]})
		if w.run(10 * time.Second); w.outcome(id) != nil {
			t.Errorf("stream %d does not go on: %v", i, w.outcome(id))
		}
	}
}

// Two members hold the sixth message behind an expired receipt. Two others show rival receipts from further
// back, so a member with an old disk can believe none. It may do without that message only if nobody has its certificate.
func TestAMemberThatHasForgottenPassesOverNoCertifiedMail(t *testing.T) {
	t.Parallel()
	for name, certified := range map[string]int{"control, it was promised to nobody": 0, "it is certified": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 1, 7)
			victim, holders, behind := w.nodes[1], w.nodes[2:4], w.nodes[5:7]
			w.run(10 * time.Second)
			backup := victim.store.Clone()
			w.run(2 * time.Minute)
			stop(w.nodes)
			s, rival := w.writer(0), w.writer(0)
			messages := s.write(7, 1)
			for _, n := range holders {
				w.keep(n, s, messages, 5, certified, 6)
			}
			w.keep(behind[0], s, messages, 2, 0, 3)
			w.keep(behind[1], rival, rival.write(4, 2), 2, 0, 3)
			w.run(7 * time.Hour)
			victim.store = backup
			w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool { // so that each shows what it had
				return to == victim.Key || !is[*peer.Contents](m)
			}
			w.revive()
			w.run(2 * time.Minute)
			if waits := slices.Contains(w.status(victim).Awaited, holders[0].Key); waits != (certified > 0) {
				t.Errorf("it waits for the mail: %v", waits)
			}
		})
	}
}
