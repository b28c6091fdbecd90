package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// readAt has the recipient acknowledge a position at nodes that are not running.
func (w *network) readAt(nodes []*node, s *writer, position mail.Position) {
	ack := mail.NewAck(w.Network, application("recipient", 3), s.stream, position)
	for _, n := range nodes {
		e, err := stream.Open(w.Network, n.store).Apply(&stream.Update{Box: mail.Inbox, Stream: s.stream, Evidence: stream.Evidence{Ack: &ack}}, mail.Position{})
		if err != nil || e.Released != position {
			w.Fatalf("the acknowledgement was not taken: %v", err)
		}
	}
}

// reviveAfterReading revives a network whose disks have all but forgotten the last four of six messages. Only two members of the recipient's
// nine have them, and an acknowledgement of some. The outboxes have a receipt for the second message, and hold the stream up to a head.
func reviveAfterReading(t *testing.T, read, head int) (*network, *writer) {
	w := restoringNetwork(t, 1, 9)
	home, far, s := w.nodes[:9], w.nodes[9:], w.writer(0)
	w.run(10 * time.Second)
	stop(w.nodes)
	messages := s.write(2, 1)
	w.record(far, &s, messages)
	messages = append(messages, s.write(4, 1)...)
	w.record(far[:2], &s, messages)
	w.readAt(far[:2], &s, messages[read-1].Position(w.Network))
	for _, n := range home {
		w.keep(n, s, messages, 2, 0, head)
	}
	w.run(7 * time.Hour)
	w.revive()
	for range 3 {
		w.run(3 * time.Minute)
		w.reviveAll()
	}
	return w, &s
}

func TestAStreamGoesOnThoughFewRememberTheMailThatWasRead(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ read, head, unread int }{
		"all was read":                        {6, 2, 1},
		"all was read, and some is held":      {6, 3, 1},
		"a part was read":                     {4, 2, 3},
		"a part was read, and some is held":   {4, 3, 3},
		"control, nothing forgotten was read": {2, 2, 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, s := reviveAfterReading(t, c.read, c.head)
			next := call.Send{Messages: s.write(1, 1)}
			id := w.call(w.nodes[0], next)
			// Unread mail has to be handed back first, and its holders look at it about once a minute.
			for tries := 0; c.unread > 1 && tries < 5; tries++ {
				w.run(time.Minute)
				id = w.call(w.nodes[0], next)
			}
			if w.run(time.Minute); w.outcome(id) != nil {
				t.Fatalf("the next message is refused: %v", w.outcome(id))
			}
			if letters, complete := w.drain(w.nodes[17]); letters != c.unread || !complete {
				t.Errorf("a reader gets %d letters (and is told that those are all: %v)", letters, complete)
			}
		})
	}
}

// An old copy of the sender signs other messages for numbers that were read, and that the recipient's section has only unverified.
func TestARivalOfReadMailThatFewRememberIsNotAccepted(t *testing.T) {
	t.Parallel()
	for name, rivals := range map[string]int{"one rival": 1, "a longer chain": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, s := reviveAfterReading(t, 6, 2)
			rival := w.writer(0)
			rival.write(2, 1)
			id := w.call(w.nodes[0], call.Send{Messages: rival.write(rivals, 2)})
			if w.run(time.Minute); w.promised(id) {
				t.Error("the rival is accepted")
			}
			next := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
			if w.run(time.Minute); w.outcome(next) != nil || w.box(w.nodes[17], mail.Inbox, s).Head != s.at {
				t.Errorf("the true stream does not go on: %v", w.outcome(next))
			}
		})
	}
}

// inventedAck revives a network in which a liar has reported an inbox at an invented position, with a certificate under
// the source's expired key. The recipient has acknowledged that position, as a client would that discards mail
// without checking headers. The source has accepted a third message.
func inventedAck(t *testing.T) (*network, *writer) {
	w := restoringNetwork(t, 1, 9)
	home, far, s := w.nodes[:9], w.nodes[9:], w.writer(0)
	w.run(10 * time.Second)
	stop(w.nodes)
	messages := s.write(2, 1)
	w.record(far, &s, messages)
	messages = append(messages, s.write(1, 1)...)
	later := s
	messages = append(messages, later.write(1, 1)...)
	for _, n := range home {
		w.keep(n, s, messages, 2, 3, 3)
	}
	invented := s
	invented.at = mail.Position{Number: 100, Hash: [32]byte{1}}
	update := stream.Update{Box: mail.Inbox, Stream: s.stream}
	update.Attestation = w.attest(mail.Outbox, &invented)
	update.Ack = new(mail.NewAck(w.Network, application("recipient", 3), s.stream, invented.at))
	_, err := stream.Open(w.Network, far[0].store).Apply(&update, invented.at)
	w.must("the liar's inbox", err)
	w.run(7 * time.Hour)
	w.revive()
	for range 3 {
		w.run(3 * time.Minute)
		w.reviveAll()
	}
	return w, &s
}

func TestAnInventedAckGetsNoReceipt(t *testing.T) {
	t.Parallel()
	w, s := inventedAck(t)
	for _, n := range w.nodes[:9] {
		if e := w.box(n, mail.Outbox, s); e.Head != s.at {
			t.Errorf("a member of the source has dropped accepted mail, for a receipt of message %d", e.Released.Number)
		}
	}
	stuck := w.box(w.nodes[0], mail.Outbox, s).Held() > 0
	knownbug.Expect(t, "RV4", "has no receipt", knownbug.If(stuck, "the accepted message has no receipt"))
}

// The member has messages 3 to 6 as unverified, and the recipient has acknowledged the fourth.
func TestOfHearsayAMemberSignsOnlyForWhatWasAcknowledged(t *testing.T) {
	t.Parallel()
	w, _ := reviveAfterReading(t, 4, 2)
	victim, s, rival := w.nodes[17], w.writer(0), w.writer(0)
	messages := s.write(6, 1)
	if e := w.box(victim, mail.Inbox, &s); !e.Unverified || e.Head != s.at {
		t.Fatalf("its inbox is %+v", e.Summary)
	}
	rival.write(4, 2)
	for _, position := range []mail.Position{messages[4].After, messages[5].After, s.at, rival.at} {
		item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream}, Position: position, Full: true}
		answers := w.tell(victim, w.nodes[9].Key, &peer.Propose{Key: w.status(victim).Ref, Items: []peer.Item{item}, Voters: 1<<9 - 1})
		if signs := len(only[*peer.Vote](answers)) > 0; signs != (position == messages[4].After) {
			t.Errorf("for message %d it signs a receipt: %v", position.Number, signs)
		}
	}
}
