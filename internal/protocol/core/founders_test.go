package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// formerly returns the network as programs before wire format 3 saw it.
func (w *network) formerly() *chain.Network {
	former := *w.genesis.Network
	former.Unproven = nil
	return &former
}

// restartUnder cuts the power of all nodes, and starts them again.
func (w *network) restartUnder(rules *chain.Network) {
	w.Network, w.flying = rules, nil
	for _, n := range w.nodes {
		w.start(n)
	}
}

// The power fails after each step of a delivery in turn, and all nodes come back upgraded.
func TestMailUnderFoundersSumsOutlastsTheUpgrade(t *testing.T) {
	t.Parallel()
	for depth := range 2 {
		for steps, whole := 0, false; !whole; steps++ {
			passed := t.Run(fmt.Sprint(1<<depth, " sections, ", steps, " steps"), func(t *testing.T) {
				whole = upgradeAfter(newNetwork(t, depth), steps)
			})
			if !passed {
				return
			}
		}
	}
}

// upgradeAfter reports whether the delivery had ended before the upgrade.
func upgradeAfter(w *network, steps int) (whole bool) {
	w.restartUnder(w.formerly())
	w.run(5 * time.Second)
	s, sender, reader := w.warm().writer(0), w.nodes[0], w.nodes[len(w.nodes)-1]
	w.pass = func(*node, quorum.PublicKey, peer.Message) bool {
		steps--
		return steps >= 0
	}
	send := call.Send{Messages: s.write(1, 1)}
	w.call(sender, send)
	w.run(100 * time.Millisecond)
	whole, w.pass = steps >= 0, nil

	w.restartUnder(w.genesis.Network)
	w.run(5 * time.Second)
	id := w.call(sender, send)
	w.run(25 * time.Second)
	if err := w.outcome(id); err != nil {
		w.Fatal(err)
	}
	status := w.status(reader)
	key := chain.Trusted{Key: &status.Key, Ref: status.Ref}
	for _, event := range w.events[id] {
		if receipt, ok := event.(call.Delivered); ok && receipt.Attestation.Check(w.Network, key, key.Roster.Quorum()) != nil {
			w.Error("the sender is given a receipt that it must refuse")
		}
	}
	for _, wait := range []time.Duration{0, w.Params.Renewal} {
		w.run(wait)
		if letters, complete := w.drain(reader); letters != 4 || !complete {
			w.Errorf("after %v a drain has %d of 4 letters, and is complete: %v", wait, letters, complete)
		}
	}
	if w.status(reader).Ref == key.Ref {
		w.Error("the section cannot hand over")
	}
	return whole
}

// acceptUndelivered has a message accepted, and keeps it from its destination until w.pass is cleared.
func (w *network) acceptUndelivered(s *writer) {
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		return !is[*peer.Packet](m) && !is[*peer.Parcel](m) && !is[*peer.Certified](m)
	}
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	w.run(20 * time.Second)
	if !has[call.Accepted](w, id) || w.outcome(id) == nil {
		w.Fatal("the message should be accepted, and no more")
	}
}

func TestMailAcceptedOnAFoundersSumArrivesAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	w.restartUnder(w.formerly())
	w.run(5 * time.Second)
	w.acceptUndelivered(new(w.warm().writer(0)))
	w.pass = nil
	w.restartUnder(w.genesis.Network)
	w.run(30 * time.Second)
	if letters, _ := w.drain(w.nodes[len(w.nodes)-1]); letters != 4 {
		t.Errorf("%d letters have arrived, want 4", letters)
	}
}

func TestMailAcceptedOnAFoundersSumLeavesWithoutAQuorum(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	w.restartUnder(w.formerly())
	w.run(5 * time.Second)
	s := w.warm().writer(0)
	w.acceptUndelivered(&s)
	w.restartUnder(w.genesis.Network)
	stop(w.nodes[2:seats])
	w.pass = nil
	w.run(time.Minute)
	late := w.recordedAt(w.nodes[seats:], &s) == 0
	knownbug.Expect(t, "HG86", "has not arrived", knownbug.If(late, "the accepted letter has not arrived"))
	w.revive()
	if w.run(30 * time.Second); w.recordedAt(w.nodes[seats:], &s) < seats {
		t.Error("the letter does not arrive once the quorum is back")
	}
}

// A member's disk has a founder's sum as the receipt for accepted mail that has never arrived. All others copy from it.
func TestAForgedFoundersSumReleasesNoMail(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s, forger := w.writer(0), w.nodes[1]
	w.acceptUndelivered(&s)
	forged := w.attest(mail.Inbox, &s)
	secrets := w.genesis.Secrets(w.genesis.Section(s.stream.Recipient).Key)
	forged.Certificate = w.formerly().Summed().CertifyFor(secrets, forged.Digest(w.Network))
	release := stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: forged}}
	for _, n := range w.nodes[:seats] {
		w.tell(n, forger.Key, &peer.Release{Update: release})
	}
	if _, err := stream.Open(w.Network, forger.store).Apply(&release, forged.Position); err != nil {
		t.Fatal(err)
	}
	w.restartUnder(w.Network)
	w.run(w.Params.Renewal + time.Minute)
	w.pass = nil
	w.run(30 * time.Second)
	if letters, _ := w.drain(w.nodes[len(w.nodes)-1]); letters != 1 {
		t.Errorf("%d letters have arrived, want 1", letters)
	}
}

func TestAStoredFoundersSumIsSignedAgainForAClient(t *testing.T) {
	t.Parallel()
	for depth := range 3 {
		w := newNetwork(t, depth)
		w.restartUnder(w.formerly())
		w.run(5 * time.Second)
		s := w.warm().writer(255)
		w.restartUnder(w.genesis.Network)
		w.run(5 * time.Second)
		status := w.status(w.nodes[len(w.nodes)-1])
		key := chain.Trusted{Key: &status.Key, Ref: status.Ref}
		for _, n := range w.nodes[:seats] {
			id := w.call(n, call.Receipt{Stream: s.stream, Number: 3, Pass: mail.NewPass(w.Network, s.secret, n.Key, w.now)})
			w.run(5 * time.Second)
			w.must("the receipt", w.outcome(id))
			receipt := w.events[id][0].(call.Delivered).Attestation
			w.must("its signature", receipt.Check(w.Network, key, key.Roster.Quorum()))
		}
	}
}
