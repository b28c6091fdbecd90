package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/mail"
)

// datedWriter returns a writer whose stream begins now. Only such a stream can be resumed.
func (w *network) datedWriter(serial byte) writer {
	s := w.writer(0)
	s.stream.Nonce = mail.Dated([8]byte{7: serial}, mail.EpochAt(w.Network, w.now))
	return s
}

// granting counts the members that let a restarted client go on in a stream, where its records end.
func (w *network) granting(members []*node, s *writer) (count int) {
	q := call.Question{Streams: []mail.Stream{s.stream}, Reached: []call.Number{call.Number(s.at.Number)}, Claims: true}
	for _, n := range members {
		request := w.marks(n, s.secret, q)
		id := w.call(n, request)
		w.run(time.Second)
		word, ok := w.wordOf(n, id, request)
		if !ok || len(word.Heads) == 0 || word.Heads[0] != q.Reached[0] {
			w.Fatalf("a member's stream has not come so far: %+v", word)
		}
		if !word.Past.Own && len(word.Pending) == 0 {
			count++
		}
	}
	return count
}

// deliverNext has a stream's next message delivered.
func (w *network) deliverNext(s *writer) {
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	if w.run(time.Minute); w.outcome(id) != nil {
		w.Fatal(w.outcome(id))
	}
}

// backUpDisks returns what gives some nodes, once they have stopped, the disks that they have now.
func backUpDisks(nodes []*node) (restore func()) {
	var backups []*kv.Memory
	for _, n := range nodes {
		backups = append(backups, n.store.Clone())
	}
	return func() {
		for i, n := range nodes {
			n.store = backups[i]
		}
	}
}

// forgetTheSixth has seven of nine certify a stream's sixth message, which no inbox records. The other two were cut off
// after the second. All keys expire, and four of the seven come back with disks of that time. It returns a copy of the
// sender from after the fifth receipt.
func forgetTheSixth(t *testing.T) (*network, *writer) {
	w := restoringNetwork(t, 1, 9)
	home, s := w.nodes[:9], w.datedWriter(0)
	w.run(10 * time.Second)
	restore := backUpDisks(home[3:7])
	w.run(2 * time.Minute)
	stop(w.nodes)
	restore()
	messages := s.write(5, 1)
	w.record(w.nodes[9:], &s, messages)
	old := s
	messages = append(messages, s.write(1, 1)...)
	for _, n := range home[:3] {
		w.keep(n, s, messages, 5, 0, 6)
	}
	for _, n := range home[3:] {
		w.keep(n, s, messages, 0, 0, 2)
	}
	w.run(7 * time.Hour)
	w.revive()
	for range 3 {
		w.run(3 * time.Minute)
		w.reviveAll()
	}
	w.call(home[0], call.Send{Messages: messages[4:5]}) // its receipt brings the outbox forward again
	w.run(time.Minute)
	return w, &old
}

// A reader may have had the message that a section has forgotten. It would never take another with that number.
func TestResuming(t *testing.T) {
	t.Parallel()
	t.Run("AfterAHandover", func(t *testing.T) {
		t.Parallel()
		w := newNetwork(t, 1).warm()
		s, home := w.datedWriter(0), w.nodes[:seats]
		w.deliverNext(&s)
		before := w.status(home[0]).Ref
		if w.run(2 * w.Params.Renewal); w.status(home[0]).Ref == before {
			t.Fatal("there was no handover")
		}
		if got := w.granting(home, &s); got != seats {
			t.Errorf("only %d members let the client go on", got)
		}
	})
	t.Run("AfterARollback", func(t *testing.T) {
		t.Parallel()
		w := newNetwork(t, 1).warm()
		s, home := w.datedWriter(0), w.nodes[:seats]
		w.deliverNext(&s)
		restore, old := backUpDisks(w.nodes), s
		w.deliverNext(&s)
		stop(w.nodes)
		restore()
		w.revive()
		w.run(time.Minute)
		if got := w.granting(home, &old); got > 0 {
			t.Errorf("%d members grant a number that has been used", got)
		}
		next := w.datedWriter(1)
		w.deliverNext(&next)
		if got := w.granting(home, &next); got != seats {
			t.Errorf("only %d members let the client go on in its new stream", got)
		}
	})
	t.Run("AfterARevival", func(t *testing.T) {
		t.Parallel()
		w, old := forgetTheSixth(t)
		if got := w.granting(w.nodes[:9], old); got > 0 {
			t.Errorf("%d members grant a number that has been used", got)
		}
	})
}

// A clone of a running sender asks for no grant. A reader may have had the sixth message on its certificate.
func TestTheAckOfAForgottenMessageDropsNoRivalOfIt(t *testing.T) {
	t.Parallel()
	w, clone := forgetTheSixth(t)
	read := *clone
	read.write(1, 1)
	id := w.call(w.nodes[0], call.Send{Messages: clone.write(1, 2)})
	w.run(time.Minute)
	w.answeredAt(id, clone.at)
	ack := mail.NewAck(w.Network, application("recipient", 3), read.stream, read.at)
	w.call(w.nodes[9], call.Acknowledge{Acks: []mail.Ack{ack}})
	w.run(time.Minute)
	if letters, complete := w.drain(w.nodes[9]); letters != 6 || !complete {
		t.Errorf("a reader is served %d letters (and is told that those are all: %v)", letters, complete)
	}
}
