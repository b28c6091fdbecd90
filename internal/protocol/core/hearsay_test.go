package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// record puts some messages in the inboxes of nodes that are not running, with a certificate under the first key of their source.
func (w *network) record(nodes []*node, s *writer, messages []mail.Message) {
	update := stream.Update{Box: mail.Inbox, Stream: s.stream, Messages: messages, Evidence: stream.Evidence{Attestation: w.attest(mail.Outbox, s)}}
	for _, n := range nodes {
		if _, err := stream.Open(w.Network, n.store).Apply(&update, s.at); err != nil {
			w.Fatal(err)
		}
	}
}

func (w *network) box(n *node, box mail.Box, s *writer) *stream.Entry {
	return stream.Open(w.Network, n.store).Get(box, s.stream)
}

// outlive has some nodes renew their key just before the first key of another section expires, and runs them until it has.
func (w *network) outlive(nodes []*node, other int) {
	for _, left := range []time.Duration{90 * time.Minute, 2 * time.Minute} {
		stop(w.nodes)
		w.run(w.genesis.Sections[other].Key.Expiry(w.Network).Add(-left).Sub(w.now))
		for _, n := range nodes {
			w.start(n)
		}
		w.run(reportedWithin)
		w.rescueUnconfirmed(nodes)
		w.run(min(left+time.Minute, 10*time.Minute) - reportedWithin)
	}
}

// Three honest members of seven and the hostile two have signed a receipt. After an outage the hostile show a rival under the expired
// key, and the two honest members that missed the message copy that as they catch up. Two of the three holders' reports are slow.
func TestMembersThatCopyARivalAreNoWitnessesToIt(t *testing.T) {
	t.Parallel()
	for name, vote := range map[string]bool{"the hostile vote": true, "they fall silent": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reviveBesideARival(t, vote, false)
		})
	}
}

// The operator of the holder whose report comes has once given up one of the other two, which has since come back.
func TestAMemberThatHasComeBackIsNoLongerGivenUp(t *testing.T) {
	t.Parallel()
	reviveBesideARival(t, true, true)
}

func reviveBesideARival(t *testing.T, vote, givenUp bool) {
	w := restoringNetwork(t, 1, 7)
	holders, absent, hostile := w.nodes[7:10], w.nodes[10:12], w.nodes[12:]
	w.run(10 * time.Second)
	stop(w.nodes)
	s, rival := w.writer(0), w.writer(0)
	w.record(holders, &s, s.write(1, 1))
	w.record(hostile, &rival, rival.write(2, 2))
	w.run(7 * time.Hour)
	back, copied := w.now, false
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		switch since := w.now.Sub(back); {
		case slices.Contains(holders, from) && among(absent, to) && is[*peer.Contents](m):
			return since > 5*time.Second
		case slices.Contains(absent, from) && is[*peer.Ready](m):
			copied = copied || w.box(from, mail.Inbox, &s).Head == rival.at
		case slices.Contains(holders, from) && is[*peer.Ready](m) && w.box(from, mail.Inbox, &s).Head != s.at:
			t.Fatal("a member has caught up on the rival of a message that it has signed for")
		case slices.Contains(holders[1:], from) && is[*peer.Report](m):
			return since > time.Minute
		case givenUp && (is[*peer.Resend](m) || is[*peer.Recertify](m) || is[*peer.Bequest](m)): // or the mail would come back by way of its source
			return false
		}
		return vote || !slices.Contains(hostile, from) || !is[*peer.Report](m) && !is[*peer.Ballot](m)
	}
	for _, n := range w.nodes {
		w.start(n)
	}
	if givenUp {
		w.startWith(holders[0], core.Config{Without: w.without(holders[1:2]...)})
	}
	w.run(5 * time.Minute)
	w.reviveAll()
	if count, stage := w.recordedAt(w.nodes[7:12], &s), w.status(holders[0]).Stage; !copied || count < 5 || stage != call.Member {
		t.Errorf("the section is %v, and %d members hold the message with the receipt (the rival was copied: %v)", stage, count, copied)
	}
}

// The source's key has expired, and the member's own has not. It restarts, copies mail that a fellow has forged, and is asked to sign for it.
func TestAMemberSignsForNoHearsay(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, hostile, s := w.nodes[seats], w.nodes[seats+1], w.writer(0)
	w.outlive(w.nodes[seats:], 0)
	stop(w.nodes[seats+1 : seats+2])
	w.record([]*node{hostile}, &s, s.write(1, 1))
	w.start(hostile)
	w.run(10 * time.Second)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool { // so that it catches up with the forger
		return from != w.nodes[seats+2] || !is[*peer.Contents](m)
	}
	w.start(victim)
	if w.run(10 * time.Second); w.box(victim, mail.Inbox, &s).Head != s.at || w.status(victim).Stage != call.Member {
		t.Fatalf("it is %v, and has not copied the mail", w.status(victim).Stage)
	}
	item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream}, Position: s.at}
	if answers := w.tell(victim, hostile.Key, &peer.Propose{Key: w.status(victim).Ref, Items: []peer.Item{item}, Voters: 1<<seats - 1}); len(only[*peer.Decline](answers)) == 0 {
		t.Error("it signs a receipt on the word of an expired key")
	}
}

// A message is accepted, and the network stops before it is delivered. Its sender has signed a rival, which one member of the
// recipient's section certifies with the expired key. No report holds anything against that.
func TestAHandoverPlantsNoMailUnderAnExpiredKey(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	home, far := w.nodes[:seats], w.nodes[seats:]
	s, rival := w.writer(0), w.writer(0)
	stop(far)
	id := w.call(home[0], call.Send{Messages: s.write(1, 1)})
	if w.run(20 * time.Second); !w.promised(id) {
		t.Fatalf("not accepted: %v", w.events[id])
	}
	stop(w.nodes)
	w.run(7 * time.Hour)
	w.record(far[seats-1:], &rival, rival.write(2, 2))
	for _, n := range w.nodes {
		w.start(n)
	}
	w.run(2 * time.Minute)
	w.reviveAll()
	w.run(2 * time.Minute)
	if w.recordedAt(far, &s) == 0 && w.box(home[0], mail.Outbox, &s).Held() == 0 {
		t.Error("a message that is in no inbox has a receipt")
	}
	if w.recordedAt(far[:seats-1], &rival) > 0 {
		t.Error("mail that no section accepted is recorded")
	}
	if w.recordedAt(far[:seats-1], &s) < seats-1 {
		t.Error("the accepted message is not delivered")
	}
}

// The far key has expired, and the section's own has not. Two members of seven hold an accepted message behind a receipt, and one more
// holds it without its certificate. Three had signed for it, and restart with disks that hold the first message alone, which nobody notices.
func TestOldDisksLoseNoMailBehindAGapUnderALiveKey(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 1, 7)
	home, forgetful, holders := w.nodes[:7], w.nodes[2:5], w.nodes[5:7]
	w.outlive(home, 1)
	before := w.status(home[0])
	stop(home)
	l := &lapse{network: w, writer: w.writer(0), positions: []mail.Position{{}}}
	for range 4 {
		l.messages = append(l.messages, l.write(1, 1)...)
		l.positions = append(l.positions, l.at)
	}
	l.hold(forgetful, 1, l.positions[0])
	l.hold(home[1:2], 4, l.positions[2])
	l.hold(holders, 4, l.positions[3])
	certificate := &mail.Attestation{Claim: mail.Claim{Stream: l.stream, Position: l.at}, Key: before.Ref}
	certificate.Certificate = w.certify(w.genesis.Secrets(&before.Key), certificate.Digest(w.Network))
	for _, n := range holders {
		stream.Open(w.Network, n.store).Certify(certificate)
	}
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return !slices.Contains(holders, from) || !is[*peer.Report](m) && !is[*peer.Prepare](m) && !is[*peer.Propose](m) || w.status(home[0]).Ref != before.Ref
	}
	for _, n := range home {
		w.start(n)
	}
	w.run(10 * time.Second)
	w.turn(home[1], core.Leave{})
	w.run(5 * time.Second)
	w.rescueUnconfirmed(home)
	w.run(115 * time.Second)
	if e := w.box(home[0], mail.Outbox, &l.writer); w.status(home[0]).Ref == before.Ref || e.Certified != l.at {
		t.Errorf("under key %v, a member holds the messages after %d up to %d", w.status(home[0]).Ref, e.Released.Number, e.Head.Number)
	}
}

// The source is captured, and certifies two chains under its live key. The member holds the longer.
func TestAMemberSignsNoReceiptForTheRivalOfWhatItHolds(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, s, rival := w.nodes[seats], w.writer(0), w.writer(0)
	stop(w.nodes[seats : seats+1])
	w.record([]*node{victim}, &rival, rival.write(2, 2))
	w.start(victim)
	w.run(10 * time.Second)
	messages := s.write(1, 1)
	for _, c := range []*writer{&rival, &s} {
		update := stream.Update{Box: mail.Inbox, Stream: c.stream, Messages: messages, Evidence: stream.Evidence{Attestation: w.attest(mail.Outbox, c)}}
		m := &peer.Propose{Key: w.status(victim).Ref, Items: []peer.Item{{Update: update, Position: c.at}}, Voters: 1<<seats - 1}
		if signs := len(only[*peer.Vote](w.tell(victim, w.nodes[seats+1].Key, m))) > 0; signs != (c == &rival) {
			t.Errorf("for message %d it signs a receipt: %v", c.at.Number, signs)
		}
	}
}
