package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// heldByOne leaves the disks as DX1 does: the sender's section has a receipt for a message that only one node holds. None of them may be running.
func (w *network) heldByOne(home []*node, holder *node) writer {
	s := w.writer(0)
	w.record([]*node{holder}, &s, s.write(2, 1))
	for _, n := range home {
		_, _ = stream.Open(w.Network, n.store).Apply(&stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}}, s.at)
	}
	return s
}

// unheard loses all by which a node's fellows could copy from it.
func unheard(holder *node) func(*node, quorum.PublicKey, peer.Message) bool {
	return func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from != holder || !is[*peer.Contents](m) && !is[*peer.Report](m) && !is[*peer.Prepare](m) && !is[*peer.Level](m)
	}
}

// The section is revived without the holder's report, and the holder keeps its seat. The new key admits no certificate from before the outage.
func TestAMemberThatKeepsItsSeatKeepsMailThatTheRootLacks(t *testing.T) {
	t.Parallel()
	t.Run("it stays", func(t *testing.T) { keepASeat(t, false) })
	t.Run("it is evicted before the source answers", func(t *testing.T) { keepASeat(t, true) })
}

func keepASeat(t *testing.T, evicted bool) {
	t.Parallel()
	w := newNetwork(t, 1)
	home, far := w.nodes[:seats], w.nodes[seats:]
	w.run(10 * time.Second)
	stop(w.nodes)
	s := w.heldByOne(home, far[0])
	w.run(7 * time.Hour)
	w.pass = unheard(far[0])
	for _, n := range w.nodes {
		w.start(n)
	}
	w.run(2 * time.Minute)
	w.reviveAll()
	if count, stage := w.recordedAt(far[1:], &s), w.status(far[0]).Stage; count > 0 || stage != call.Member {
		t.Fatalf("the holder is %v, and %d others have the mail already", stage, count)
	}
	stop(home) // for long enough to have swept, and to have restarted
	if w.run(10 * time.Minute); evicted {
		stop(far[:1])
	}
	w.run(10 * time.Minute)
	w.pass = nil
	for _, n := range home {
		w.start(n)
	}
	w.startUnder(far[0], s.stream.Owner(mail.Outbox).Prefix(1))
	if w.run(20 * time.Minute); w.recordedAt(far, &s) < seats-1 {
		t.Errorf("%d members hold the mail", w.recordedAt(far, &s))
	}
}

// The section splits without the holder's report, and the holder goes to the half that the mail is not for.
func TestAMemberHandsMailThatTheRootLacksToTheOtherHalfOfASplit(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	home, far, recipient := w.nodes[:seats], w.nodes[seats:], w.writer(0).stream.Recipient
	holder := far[slices.IndexFunc(far, func(n *node) bool { return !recipient.Prefix(2).Contains(n.Address) })]
	w.run(10 * time.Second)
	stop(w.nodes)
	s := w.heldByOne(home, holder)
	w.pass = unheard(holder)
	for _, n := range w.nodes {
		w.start(n)
	}
	for i := 0; w.status(holder).Key.Prefix.Len() < 2; i++ {
		w.startUnder(w.add(address.Address{}), address.Address{byte(2+i%2) << 6}.Prefix(2))
		w.run(15 * time.Second)
	}
	w.run(5 * time.Minute)
	heirs := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !w.status(n).Key.Prefix.Contains(recipient) })
	if count := w.recordedAt(heirs, &s); count < seats-1 {
		t.Errorf("%d nodes of the recipient's half hold the mail", count)
	}
	if w.box(holder, mail.Inbox, &s).Held() > 0 {
		t.Error("the holder has not let go of it")
	}
}

// As before, but the other half takes nothing until the holder has been evicted from its own, or until the two have merged again.
func TestAMemberKeepsTheOtherHalfsMailThroughFurtherHandovers(t *testing.T) {
	t.Parallel()
	for name, merges := range map[string]bool{"it is evicted": false, "the halves merge": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			home, far, recipient := w.nodes[:seats], w.nodes[seats:], w.writer(0).stream.Recipient
			holder := far[slices.IndexFunc(far, func(n *node) bool { return !recipient.Prefix(2).Contains(n.Address) })]
			heirs := func() []*node {
				return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool {
					return n.machine == nil || w.status(n).Stage != call.Member || !w.status(n).Key.Prefix.Contains(recipient)
				})
			}
			w.run(10 * time.Second)
			stop(w.nodes)
			s := w.heldByOne(home, holder)
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				offer, ok := m.(*peer.Bequest)
				return unheard(holder)(from, to, m) && (!ok || !offer.Heir.Prefix.Contains(recipient))
			}
			w.revive()
			for i := 0; w.status(holder).Key.Prefix.Len() < 2; i++ {
				w.startUnder(w.add(address.Address{}), address.Address{byte(2+i%2) << 6}.Prefix(2))
				w.run(15 * time.Second)
			}
			if w.run(2 * time.Minute); merges {
				for _, n := range heirs()[2:] {
					w.turn(n, core.Leave{})
				}
				if w.run(5 * time.Minute); w.status(holder).Key.Prefix.Len() != 1 {
					t.Fatal("there was no merge")
				}
			} else {
				holder.machine = nil
				w.run(5 * time.Minute)
				w.startUnder(holder, s.stream.Owner(mail.Outbox).Prefix(1))
				w.run(5 * time.Minute)
			}
			w.pass = nil
			if w.run(10 * time.Minute); w.recordedAt(heirs(), &s) < seats-1 {
				t.Errorf("%d members hold the mail", w.recordedAt(heirs(), &s))
			}
		})
	}
}

// The one member that remembers an accepted message is evicted while it is away, and comes back when its certificate has expired.
func TestAnEvictedMemberHandsBackAcceptedMail(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	holder, s := w.nodes[1], w.writer(0)
	w.run(10 * time.Second)
	holder.machine = nil
	ledger := stream.Open(w.Network, holder.store)
	_, _ = ledger.Apply(&stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, mail.Position{})
	ledger.Certify(w.attest(mail.Outbox, &s))
	if w.run(5 * time.Minute); w.status(w.nodes[0]).Key.Roster.Has(holder.Key) {
		t.Fatal("it has not been evicted")
	}
	for range 2 {
		stop(w.nodes)
		w.run(4 * time.Hour)
		for _, n := range slices.Concat(w.nodes[:1], w.nodes[2:]) {
			w.start(n)
		}
		w.run(5 * time.Minute)
	}
	w.startUnder(holder, s.stream.Recipient.Prefix(1)) // or it might take the message back to its old section
	if w.run(2 * time.Minute); w.recordedAt(w.nodes[seats:], &s) < seats-1 {
		t.Error("the accepted message is not delivered")
	}
}

// Anyone can ask for a certificate, so a section gives none for a hash that it does not know, or for a message that its sender has signed and not sent.
func TestOnlyWhatASectionHasTakenIsCertifiedAgain(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s, asker := w.writer(0), w.nodes[seats]
	w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	first := s.at
	w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	second := s.at
	w.run(20 * time.Second)
	w.pass = losing[*peer.Certified]
	w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	w.run(5 * time.Second)
	third := s.at
	s.write(1, 1)
	var certified []mail.Position
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if answer, ok := m.(*peer.Recertified); ok {
			certified = append(certified, answer.Attestation.Position)
		}
		return !is[*peer.Certified](m)
	}
	for i, position := range []mail.Position{first, second, third, s.at, {Number: 1}, {Number: 3}} {
		m := &peer.Recertify{From: asker.Contact, Stream: s.stream, Position: position}
		w.send(asker.Key, w.nodes[0].Key, &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(m)}, To: s.stream.Owner(mail.Outbox), Salt: uint64(i), Hops: 1})
		w.run(2 * time.Second)
	}
	if !slices.Equal(certified, []mail.Position{first, second, third}) {
		t.Errorf("it certified %v", certified)
	}
}

func TestTheOtherHalfOfASplitIsShedThoughKeysChangeOften(t *testing.T) {
	t.Parallel()
	w := newAlteredNetwork(t, 1, func(config *genesis.Config) { config.Params.Renewal = 20 * time.Second })
	s := w.writer(0)
	holder := w.nodes[seats+slices.IndexFunc(w.nodes[seats:], func(n *node) bool { return !s.stream.Recipient.Prefix(2).Contains(n.Address) })]
	w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	if w.run(10 * time.Second); w.box(holder, mail.Inbox, &s).Held() == 0 {
		t.Fatal("the mail has not come")
	}
	for i := 0; w.status(holder).Key.Prefix.Len() < 2; i++ {
		w.startUnder(w.add(address.Address{}), address.Address{byte(2+i%2) << 6}.Prefix(2))
		w.run(15 * time.Second)
	}
	if w.run(3 * time.Minute); w.box(holder, mail.Inbox, &s).Held() > 0 {
		t.Error("it still holds the other half's mail")
	}
}

// An heir's word holds only under its present key. Among several whose keys change often, one has a new key at every tick.
func TestTheOtherHalfIsShedAsSoonAsItsHeirHasTakenIt(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s := w.writer(0)
	holder := w.nodes[seats+slices.IndexFunc(w.nodes[seats:], func(n *node) bool { return !s.stream.Recipient.Prefix(2).Contains(n.Address) })]
	w.run(10 * time.Second)
	stop(w.nodes)
	s = w.heldByOne(w.nodes[:seats], holder)
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return unheard(holder)(from, to, m) && !is[*peer.Bequest](m)
	}
	w.revive()
	for i := 0; w.status(holder).Key.Prefix.Len() < 2; i++ {
		w.startUnder(w.add(address.Address{}), address.Address{byte(2+i%2) << 6}.Prefix(2))
		w.run(15 * time.Second)
	}
	if w.run(2 * time.Minute); w.box(holder, mail.Inbox, &s).Held() == 0 {
		t.Fatal("it has dropped mail that no heir has taken")
	}
	offered := false
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		offered = offered || from == holder && is[*peer.Bequest](m)
		return true
	}
	for end := w.now.Add(time.Minute); !offered && w.now.Before(end); {
		w.run(time.Second)
	}
	if w.run(2 * time.Second); w.box(holder, mail.Inbox, &s).Held() > 0 {
		t.Error("it waits for its next tick, by when the heir's word may no longer hold")
	}
	heirs := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !w.status(n).Key.Prefix.Contains(s.stream.Recipient) })
	if count := w.recordedAt(heirs, &s); count < seats-1 {
		t.Errorf("%d nodes of the recipient's half hold the mail", count)
	}
}
