package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// reviveWithout ends an outage of seven hours, at which the far section makes its root without a holder's report.
func (w *network) reviveWithout(holder *node, evicted bool) {
	w.run(7 * time.Hour)
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return unheard(holder)(from, to, m) && (to != holder.Key || !is[*peer.Recertified](m))
	}
	for _, n := range w.nodes {
		w.start(n)
	}
	w.run(2 * time.Minute)
	if w.reviveAll(); evicted {
		holder.machine = nil
	}
}

// The holder has a further message, which the source has certified and still holds, and which cannot be delivered across the gap.
func TestMailComesBackAlthoughItsHolderHasMoreThatHadNoReceipt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ evicted, forked bool }{"it stays": {}, "it is evicted": {evicted: true}, "it is evicted, and the sender has forked": {true, true}, "it stays, and the sender has forked": {forked: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			home, far := w.nodes[:seats], w.nodes[seats:]
			w.run(10 * time.Second)
			stop(w.nodes)
			s := w.heldByOne(home, far[0])
			receipted, rival := s, s
			more := s.write(1, 1)
			w.record(far[:1], &s, more)
			update := stream.Update{Stream: s.stream, Messages: more}
			for _, n := range home {
				_, _ = stream.Open(w.Network, n.store).Apply(&update, mail.Position{})
			}
			if fork := (stream.Evidence{Rivals: mail.Headers(more[0], rival.write(1, 2)[0])}); c.forked {
				for _, n := range home {
					_, _ = stream.Open(w.Network, n.store).Apply(&stream.Update{Stream: s.stream, Evidence: fork}, mail.Position{})
				}
			}
			w.reviveWithout(far[0], c.evicted)
			w.run(5 * time.Minute)
			if w.pass = nil; c.evicted {
				w.startUnder(far[0], s.stream.Owner(mail.Outbox).Prefix(1))
			}
			w.run(20 * time.Minute)
			if c.forked {
				s = receipted
			}
			if count, stage := w.recordedAt(far[1:], &s), w.status(far[0]).Stage; count < seats-1 || stage != call.Member {
				t.Errorf("%d members hold the mail, and its holder is %v", count, stage)
			}
			if got := w.salvaged(far[0]); c.forked && got != 3 {
				t.Errorf("a salvage at the holder reads %d messages of 3", got)
			}
		})
	}
}

// Its operator has the holder leave before the source has answered.
func TestAMemberThatLeavesHandsOnMailThatTheRootLacks(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	home, far := w.nodes[:seats], w.nodes[seats:]
	w.run(10 * time.Second)
	stop(w.nodes)
	s := w.heldByOne(home, far[0])
	w.reviveWithout(far[0], false)
	if count := w.recordedAt(far[1:], &s); count > 0 {
		t.Fatalf("%d others have the mail already", count)
	}
	w.pass = losing[*peer.Recertified]
	w.turn(far[0], core.Leave{})
	w.run(time.Minute)
	w.pass = nil
	if w.run(10 * time.Minute); w.recordedAt(far[1:], &s) < seats-1 || w.status(far[0]).Stage != call.Left {
		t.Errorf("the holder is %v, and %d members hold the mail", w.status(far[0]).Stage, w.recordedAt(far[1:], &s))
	}
}

// A founder that is only a reserve holds the first root and follows the mail, but no section takes the offer of one that never sat.
func TestAFoundingReserveThatIsEvictedWithMailJoinsAgain(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, chain.DefaultParams().MaxSeats+1)
	i := slices.IndexFunc(w.nodes, func(n *node) bool { return w.status(n).Stage == call.Reserve })
	reserve, s := w.nodes[i:i+1], w.writer(0)
	stop(reserve)
	w.record(reserve, &s, s.write(1, 1))
	before := w.status(w.nodes[0]).Ref
	w.turn(w.nodes[1], core.Leave{})
	for w.run(time.Minute); w.status(w.nodes[0]).Ref == before || w.status(w.nodes[0]).Key.Roster.Has(reserve[0].Key); {
		w.run(10 * time.Second)
	}
	w.start(reserve[0])
	if w.run(time.Minute); len(w.status(reserve[0]).Awaited) > 0 {
		t.Errorf("it is %v, and waits for members that ignore it", w.status(reserve[0]).Stage)
	}
}

// The holder's section merges before the source has answered, and there is no seat for the holder. Nobody copies from a reserve.
func TestAMemberThatBecomesAReserveHandsOnMailThatTheRootLacks(t *testing.T) {
	t.Parallel()
	for name, evicted := range map[string]bool{"it stays": false, "it is then evicted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			home, far := w.nodes[:seats], w.nodes[seats:]
			holder := far[1]
			w.run(10 * time.Second)
			stop(w.nodes)
			s := w.heldByOne(home, holder)
			w.reviveWithout(holder, false)
			w.pass = losing[*peer.Recertified]
			w.turn(far[2], core.Leave{})
			w.turn(far[3], core.Leave{})
			if w.run(5 * time.Minute); w.status(holder).Stage != call.Reserve || w.recordedAt(home, &s) > 0 {
				t.Fatalf("the holder is %v, and %d members have the mail already", w.status(holder).Stage, w.recordedAt(home, &s))
			}
			if evicted {
				holder.machine = nil
				w.run(5 * time.Minute)
				w.start(holder)
			}
			w.pass = nil
			if w.run(10 * time.Minute); w.recordedAt(home, &s) < seats || w.status(holder).Stage != call.Reserve {
				t.Errorf("%d members hold the mail, and its holder is %v", w.recordedAt(home, &s), w.status(holder).Stage)
			}
		})
	}
}

// salvaged returns how many of a stream's messages a salvage reads at a node, from the first on.
func (w *network) salvaged(n *node) (count uint64) {
	pass := mail.NewPass(w.Network, application("recipient", 3), mail.SalvageAt(w.Network, n.API), w.now)
	id := w.call(n, call.Read{Pass: pass, Salvage: true})
	for range 10 {
		w.run(time.Second)
		w.turn(n, core.Call{ID: id, Request: call.More{}})
	}
	for _, event := range w.events[id] {
		if m, ok := event.(call.Mail); ok {
			for _, run := range m.Runs {
				for _, message := range run.Messages {
					if message.Number() == count+1 {
						count++
					}
				}
			}
		}
	}
	return count
}

// The source cannot sign for the holder's head, for one reason or another. The holder must be free to go, with the mail still on its disk.
func TestMailThatNoSourceCanCertifyHoldsNoNodeBack(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		held, receipts int // of the holder's two messages, and one more
		leaves, away   bool
		taken          uint64
	}{
		"the source has forgotten the stream":  {taken: 2},
		"it has forgotten the last message":    {held: 1, taken: 2},
		"it has gone on, and knows no hash":    {receipts: 3},
		"and the holder's operator has it go":  {receipts: 3, leaves: true},
		"and the holder was away all the time": {receipts: 3, away: true},
		"control, the source has the messages": {held: 2, taken: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			home, far, s := w.nodes[:seats], w.nodes[seats:], w.writer(0)
			w.run(10 * time.Second)
			stop(w.nodes)
			messages := s.write(2, 1)
			w.record(far[:1], &s, messages)
			s.write(1, 1)
			for _, n := range home {
				ledger := stream.Open(w.Network, n.store)
				if _, _ = ledger.Apply(&stream.Update{Stream: s.stream, Messages: messages[:c.held]}, mail.Position{}); c.receipts > 0 {
					_, _ = ledger.Apply(&stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}}, s.at)
				}
			}
			all := w.nodes
			if c.away { // so that the mail is still in its box
				w.nodes = slices.Concat(home, far[1:])
			}
			w.reviveWithout(far[0], !c.leaves)
			w.run(5 * time.Minute)
			w.nodes = all
			want := call.Member
			if w.pass = nil; c.leaves {
				want = call.Left
				w.turn(far[0], core.Leave{})
			} else {
				w.startUnder(far[0], s.stream.Owner(mail.Outbox).Prefix(1))
			}
			if w.run(20 * time.Minute); w.status(far[0]).Stage != want || w.box(far[1], mail.Inbox, &s).Head.Number != c.taken {
				t.Fatalf("the holder is %v, and its section has %d messages", w.status(far[0]).Stage, w.box(far[1], mail.Inbox, &s).Head.Number)
			}
			w.startUnder(far[0], s.stream.Owner(mail.Outbox).Prefix(1))
			w.run(10 * time.Minute)
			if got := w.salvaged(far[0]); got != 2-c.taken {
				t.Errorf("a salvage at the holder reads %d messages", got)
			}
		})
	}
}

// The source can certify the mail, but its answers are lost. A third of its members deny that, and a third of the holder's old section say that they have left it.
func TestNoThirdHasMailGivenUpThatItsSourceCanCertify(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	home, far := w.nodes[:seats], w.nodes[seats:]
	w.run(10 * time.Second)
	stop(w.nodes)
	s := w.heldByOne(home, far[0])
	w.reviveWithout(far[0], true)
	w.run(5 * time.Minute)
	lie := &peer.Disowned{Key: w.status(home[0]).Ref, Stream: s.stream, Position: s.at}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if offer, ok := m.(*peer.Bequest); ok && !offer.Taken && to == far[1].Key {
			w.send(to, from.Key, &peer.Bequest{Sat: offer.Sat, Heir: offer.Heir, Root: offer.Root, Taken: true, Left: []stream.Slot{stream.SlotOf(mail.Inbox, s.stream)}})
		}
		if is[*peer.Fetch](m) {
			w.send(home[0].Key, from.Key, lie)
			w.send(home[1].Key, from.Key, lie)
		}
		return !is[*peer.Recertified](m)
	}
	w.startUnder(far[0], s.stream.Owner(mail.Outbox).Prefix(1))
	w.run(5 * time.Minute)
	w.pass = nil
	if w.run(5 * time.Minute); w.recordedAt(far[1:], &s) < seats-1 {
		t.Errorf("%d members hold the mail", w.recordedAt(far[1:], &s))
	}
}

// Mail that has come back to its inbox is an orphan too until the node next looks at those.
func TestASalvageServesNoMessageTwice(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	home, far := w.nodes[:seats], w.nodes[seats:]
	w.run(10 * time.Second)
	stop(w.nodes)
	w.heldByOne(home, far[0])
	w.reviveWithout(far[0], false)
	w.pass = nil
	for range 40 {
		pass := mail.NewPass(w.Network, application("recipient", 3), mail.SalvageAt(w.Network, far[0].API), w.now)
		id, served := w.call(far[0], call.Read{Pass: pass, Salvage: true}), 0
		for range 5 {
			w.run(time.Second)
			w.turn(far[0], core.Call{ID: id, Request: call.More{}})
		}
		for _, event := range w.events[id] {
			if m, ok := event.(call.Mail); ok {
				for _, run := range m.Runs {
					served += len(run.Messages)
				}
			}
		}
		if served != 2 {
			t.Fatalf("a salvage is served %d messages of 2", served)
		}
	}
}
