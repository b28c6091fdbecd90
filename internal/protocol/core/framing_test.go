package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// release is the receipt for all that a writer has written, as a member passes it on.
func (w *network) release(s *writer) *peer.Release {
	return &peer.Release{Update: stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, s)}}}
}

// A third have a message delivered without the leader's knowledge, and have the members try it with the next. They fill
// the gap just before it would give up, and keep back their votes on that round alone.
func TestAThirdThatHidesAMessageFromAnHonestLeaderDoesNotDeposeIt(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 0, 1)
	leader, hostile, honest := w.nodes[0], w.nodes[1:9], w.nodes[9:]
	w.delays = func(*node, quorum.PublicKey) []time.Duration { return []time.Duration{20 * time.Millisecond} }
	for i := range 8 {
		w.pass = nil
		w.burst(leader, 1, 0)
		w.run(timeout)
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			return to != leader.Key || !slices.Contains(hostile, from) || !is[*peer.Vote](m)
		}
		s := w.between(application("accomplice", 0), application("recipient", 0), i)
		s.write(1, 1)
		hidden, next := w.release(s), s.write(1, 1)
		for _, n := range honest {
			w.send(hostile[0].Key, n.Key, hidden, &peer.Forward{Messages: next, Purpose: peer.Trial})
		}
		w.run(timeout * 4 / 10)
		w.send(hostile[0].Key, leader.Key, hidden)
		w.run(2 * timeout)
	}
	if count := w.passedOver(honest); count > 0 {
		t.Errorf("the leader was passed over %d times", count)
	}
}

// offer has a node offer a certified message to a member. It ignores the leader's greeting, and returns how to answer the member's own.
func (w *network) offer(from *node, s *writer, member *node) (answer func()) {
	run := s.write(1, 1)
	w.calls++
	token := 1<<32 + uint64(w.calls)
	parcel := &peer.Parcel{From: from.Contact, Token: token, Stream: s.stream, Number: s.at.Number}
	w.send(from.Key, member.Key, &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(parcel)}, To: s.stream.Recipient, Salt: token, Hops: 1})
	return func() {
		w.send(from.Key, member.Key, &peer.Certified{Token: token, Attestation: *w.attest(mail.Outbox, s), Messages: run})
	}
}

// Mail comes from each of the three other sections every 6 s, and the leader records it at once. Two of them have a hostile member.
func TestTwoNodesOfOtherSectionsDeposeNoLeaderThatRecordsTheirSectionsMail(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	members := w.nodes[3*seats:]
	for i := range 60 {
		from := i % 3
		w.callFrom(i, w.nodes[from*seats], w.between(application("sender", byte(from)), application("recipient", 3), i).write(1, 1))
		w.run(timeout / 10)
		var answers []func()
		for j, member := range members {
			from := 1 + (i+j)%2
			s := w.between(application("accomplice", byte(from)), application("recipient", 3), i*seats+j)
			if w.status(member).Leader != member.Key {
				answers = append(answers, w.offer(w.nodes[from*seats+1], s, member))
			}
		}
		w.run(timeout * 16 / 10)
		for _, answer := range answers {
			answer()
		}
		w.run(timeout * 3 / 10)
	}
	if count := w.passedOver(members); count > 0 {
		t.Errorf("honest leaders were passed over %d times", count)
	}
}
