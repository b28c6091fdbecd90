package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func doubtIf(unconfirmed bool) stream.Doubt {
	if unconfirmed {
		return stream.Unconfirmed
	}
	return stream.Sure
}

// attestProvisionally is attest for an outbox that is in doubt.
func (w *network) attestProvisionally(s *writer) *mail.Attestation {
	a := w.attest(mail.Outbox, s)
	a.Provisional = true
	a.Certificate = w.certify(w.genesis.Secrets(w.genesis.Section(s.stream.Owner(mail.Outbox)).Key), a.Digest(w.Network))
	return a
}

// Two of nine remember the receipt for five messages. No mail has reached the destination since the revival, or
// only earlier messages have.
func TestASourceThatHasForgottenAcceptsNoRival(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		held     int
		answered bool
	}{
		"the others hold nothing":      {},
		"they hold two":                {held: 2},
		"those have had their receipt": {held: 2, answered: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 1, 9)
			if !c.answered {
				w.pass = losing[*peer.Certified]
			}
			_, s := w.reviveRemembering(2, c.held)
			w.pass = losing[*peer.Certified]
			rival := w.writer(0)
			rival.write(c.held, 1)
			id := w.call(w.nodes[0], call.Send{Messages: rival.write(1, 2)})
			if w.run(time.Minute); w.promised(id) {
				t.Fatal("the rival is accepted")
			}
			w.pass = nil
			w.run(time.Minute)
			next := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
			if w.run(time.Minute); w.outcome(next) != nil || w.box(w.nodes[9], mail.Inbox, s).Head != s.at {
				t.Errorf("the true stream does not go on: %v", w.outcome(next))
			}
		})
	}
}

// Half of the members are in doubt, so a coordinator may be sure while too many of its voters are not.
func TestAnOutboxInDoubtDeliversButAcceptsNothingBeforeAReceipt(t *testing.T) {
	t.Parallel()
	for first := range seats {
		t.Run(fmt.Sprint("from seat ", first), func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1).warm()
			s, home, member := w.writer(1), w.nodes[:seats], w.nodes[seats]
			for _, n := range []*node{home[first], home[(first+1)%seats]} {
				core.Suspect(n.machine, s.stream)
			}
			pass := mail.NewPass(w.Network, application("recipient", 3), member.Key, w.now)
			reading := w.call(member, call.Read{Pass: pass, Seen: call.Seen{call.CursorAt(w.writer(255).stream, 3)}})
			w.pass = losing[*peer.Certified]
			id := w.call(home[0], call.Send{Messages: s.write(1, 1)})
			if w.run(20 * time.Second); w.promised(id) {
				t.Fatal("a message is accepted in doubt")
			}
			w.pass = nil
			if w.run(10 * time.Second); !has[call.Delivered](w, id) {
				t.Fatalf("it is not delivered: %v", w.events[id])
			}
			w.expectGenuineMail(reading)
			w.pass = losing[*peer.Certified]
			id = w.call(home[0], call.Send{Messages: s.write(1, 1)})
			if w.run(20 * time.Second); !w.promised(id) {
				t.Error("the receipt has not ended the doubt")
			}
		})
	}
}

// A hostile coordinator needs no certificate to have a message called accepted that has had its receipt.
func TestAMemberInDoubtCallsNothingAccepted(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	s, voter, liar := w.writer(1), w.nodes[0], w.nodes[1]
	w.call(voter, call.Send{Messages: s.write(1, 1)})
	w.run(5 * time.Second)
	item := peer.Item{Update: stream.Update{Stream: s.stream}, Position: s.at, Kept: true}
	if !w.votesFor(voter, liar, item) {
		t.Fatal("it does not vote even when it is sure")
	}
	core.Suspect(voter.machine, s.stream)
	for _, item.Provisional = range []bool{false, true} {
		if w.votesFor(voter, liar, item) {
			t.Errorf("it votes in doubt, for a claim with provisional=%v", item.Provisional)
		}
	}
}

// expectGenuineMail checks that a reader has been served, and with nothing that it would refuse.
func (w *network) expectGenuineMail(reading call.ID) {
	w.Helper()
	runs := 0
	for _, event := range w.events[reading] {
		served, _ := event.(call.Mail)
		for _, run := range served.Runs {
			if runs++; run.Attestation.VerifyGenuine(w.Network, w.reopen(w.nodes[seats]).Verifier, w.now) != nil {
				w.Error("a reader is served mail that it must refuse")
			}
		}
	}
	if runs == 0 {
		w.Error("the reader gets nothing")
	}
}

// The inbox has kept only the last hash of what was acknowledged, and a hostile member proposes an earlier position.
func TestAnInboxSignsForNoProvisionalRivalOfAcknowledgedMail(t *testing.T) {
	t.Parallel()
	for name, provisional := range map[string]bool{"control, it is certified": false, "it is provisional": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1).warm()
			s, earlier, voter, liar := w.writer(1), w.writer(1), w.nodes[seats], w.nodes[seats+1]
			w.call(w.nodes[0], call.Send{Messages: s.write(2, 1)})
			w.run(5 * time.Second)
			ack := mail.NewAck(w.Network, application("recipient", 3), s.stream, s.at)
			read := stream.Update{Box: mail.Inbox, Stream: s.stream, Evidence: stream.Evidence{Ack: &ack}}
			w.tell(voter, liar.Key, &peer.Release{Update: read})
			item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream}}
			if provisional {
				item.Messages = earlier.write(1, 2)
				item.Attestation = w.attestProvisionally(&earlier)
			} else {
				item.Messages = earlier.write(1, 1)
				item.Attestation = w.attest(mail.Outbox, &earlier)
			}
			item.Position = earlier.at
			if votes := w.votesFor(voter, liar, item); votes == provisional {
				t.Errorf("it votes: %v", votes)
			}
		})
	}
}

// votesFor reports whether a member signs an item that a fellow proposes.
func (w *network) votesFor(voter, coordinator *node, item peer.Item) (votes bool) {
	proposal, _ := w.attempt(w.status(voter).Ref, seats, item)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		votes = votes || from == voter && is[*peer.Vote](m)
		return true
	}
	w.send(coordinator.Key, voter.Key, proposal)
	w.run(time.Second)
	return votes
}

// A source in doubt would take such a receipt to mean that it has forgotten nothing.
func TestAReceiptForLessThanTheRootHasIsNotFinal(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	s, earlier, voter, liar := w.writer(1), w.writer(1), w.nodes[seats], w.nodes[seats+1]
	w.call(w.nodes[0], call.Send{Messages: s.write(2, 1)})
	w.run(5 * time.Second)
	(&quarantine{network: w, far: w.nodes[seats:]}).renew()
	earlier.write(1, 1)
	for _, full := range []bool{true, false} {
		item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream}, Position: earlier.at, Full: full}
		if votes := w.votesFor(voter, liar, item); votes != full {
			t.Errorf("for a claim with full=%v it votes: %v", full, votes)
		}
	}
}

// One member has a longer rival of mail with a receipt, under a live key. It shows that in syncs and in its report.
func TestProvisionalMailTakesThePlaceOfNoneWithAReceipt(t *testing.T) {
	t.Parallel()
	w := &quarantine{network: newNetwork(t, 1).warm()}
	w.far, w.honest = w.nodes[seats:], w.nodes[seats:2*seats-1]
	stop(w.far)
	s, rival := w.writer(1), w.writer(1)
	w.record(w.honest, &s, s.write(2, 1))
	update := stream.Update{Box: mail.Inbox, Stream: s.stream, Messages: rival.write(3, 2)}
	update.Attestation = w.attestProvisionally(&rival)
	if _, err := stream.Open(w.Network, w.far[seats-1].store).Apply(&update, rival.at); err != nil {
		t.Fatal(err)
	}
	w.revive()
	if w.run(10 * time.Minute); w.recordedAt(w.honest, &s) < len(w.honest) {
		t.Fatal("a sync has replaced the mail")
	}
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool { // so that the leader needs the rival's report
		return from != w.far[0] || !is[*peer.Report](m)
	}
	w.renew()
	if w.run(5 * time.Minute); w.recordedAt(w.far, &s) < seats {
		t.Error("after a handover some member lacks the mail")
	}
}
