package core_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// marks signs a question for a member, under its present key.
func (w *network) marks(n *node, asker *quorum.Secret, q call.Question) call.Marks {
	q.Asker, q.Key = asker.Public(), w.status(n).Ref
	return call.Marks{Question: q, Signature: w.Sign(asker, q.Digest(w.Network))}
}

// wordOf returns what one member has signed in the answer to a call.
func (w *network) wordOf(n *node, id call.ID, request call.Marks) (word call.Word, ok bool) {
	for _, event := range w.events[id] {
		for _, a := range event.(call.Marked).Answers {
			if slices.ContainsFunc(a.Signers, func(s call.Signer) bool {
				return s.Key == n.Key && w.Signed(n.Key, a.Digest(w.Network, request.Asked(w.Network)), s.Signature)
			}) {
				return a.Word, true
			}
		}
	}
	return word, false
}

// If the hostile members are silent, a new stream has its rank only once all the honest ones have the receipts.
func TestAMemberThatMissedAStreamSoonAgreesOnThePast(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	last, s, next := w.nodes[seats-1], w.writer(0), w.writer(1)
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		return to != last.Key || !is[*peer.Propose](m) && !is[*peer.Release](m)
	}
	w.call(w.nodes[0], w.ranked(&s, 2))
	w.run(5 * time.Second)
	w.pass = nil
	past := func(n *node) call.Past {
		request := w.marks(n, s.secret, call.Question{Streams: []mail.Stream{next.stream}, Again: true})
		id := w.call(n, request)
		w.run(0)
		word, _ := w.wordOf(n, id, request)
		return word.Past
	}
	behind, want := past(last), past(w.nodes[0])
	if want.Top.Rank != 2 || behind == want {
		t.Fatalf("the others have the rank %d, and it has missed nothing", want.Top.Rank)
	}
	if w.run(2 * time.Second); past(last) != want {
		t.Error("it still lacks the stream")
	}
}

func TestAnAcknowledgementIsConfirmedOnlyAfterASync(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s, recipient, member := w.writer(0), application("recipient", 3), w.nodes[seats]
	w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	w.run(time.Minute)
	request := w.marks(member, recipient, call.Question{
		Box: mail.Inbox, Streams: []mail.Stream{s.stream}, Acks: []mail.Ack{mail.NewAck(w.Network, recipient, s.stream, s.at)},
	})
	const id = 1000
	// Each member's word, the gatherer's too, leaves by way of its disk.
	promised := func(n *node, in core.Input) {
		words := 0
		for _, send := range w.turn(n, in).Sends {
			messages, _ := peer.Decode(send.Data)
			if slices.ContainsFunc(messages, is[*peer.TellMarks]) && send.Durable {
				words++
			}
		}
		if words != 1 || len(w.events[id]) > 0 {
			t.Fatalf("it answered %v without waiting for the disk", w.events[id])
		}
	}
	promised(member, core.Call{ID: id, Request: request})
	promised(w.nodes[seats+1], core.Frame{From: member.Key, Data: peer.Encode(&peer.AskMarks{Questions: append([]byte{1}, wire.Encode(&request)...)})})
	w.run(0)
	if word, _ := w.wordOf(w.nodes[seats+1], id, request); !slices.Equal(word.Acknowledged, []call.Number{1}) {
		t.Errorf("it answered %v", w.events[id])
	}
}

func TestOnlyAStreamsOwnerIsToldItsMarks(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	s, n := w.writer(0), w.nodes[0]
	w.call(n, w.ranked(&s, 1))
	w.run(10 * time.Second)
	next := s.stream
	next.Nonce[0]++
	question := call.Question{Streams: []mail.Stream{next}}
	forged := w.marks(n, s.secret, question)
	forged.Nonce++
	for name, request := range map[string]call.Marks{"a stranger": w.marks(n, application("stranger", 0), question), "a forger": forged} {
		if id := w.call(n, request); !errors.Is(w.outcome(id), mail.ErrSignature) {
			t.Errorf("%s is told %v", name, w.events[id])
		}
	}
	// A handover ends the use of a question.
	request := w.marks(w.nodes[1], s.secret, question)
	for _, want := range []uint64{1, 0} {
		id := w.call(n, request)
		w.run(time.Second)
		if answer, signed := w.wordOf(n, id, request); answer.Past.Top.Rank != want || !signed {
			t.Errorf("the answer is %+v, and should have the rank %d", answer, want)
		}
		w.turn(w.nodes[3], core.Leave{})
		w.run(15 * time.Second)
	}
}

// Anyone can put boxes beside a sender's, by writing to its address.
func TestTheMarksOfAStreamCostTheSameAmongManyBoxes(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	n, s := w.nodes[0], w.writer(0)
	for nonce := range byte(60) {
		other := w.writer(1 + nonce)
		w.call(n, call.Send{Messages: other.write(1, 1)})
		w.run(time.Second)
	}
	store := &scanCounter{Store: n.store}
	ledger := stream.Open(w.Network, store)
	store.visited = 0
	if past := ledger.Past(&s.stream); past.Count != 60 || len(ledger.Totals.Pending(&s.stream)) > 0 || store.visited > 0 {
		t.Errorf("it counts %d streams, and has looked through %d records", past.Count, store.visited)
	}
}

type scanCounter struct {
	kv.Store
	visited int
}

func (s *scanCounter) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	s.Store.Scan(lo, hi, func(key, value []byte) bool {
		s.visited++
		return visit(key, value)
	})
}

func TestAnUnrankedMessageOnlyAsksForItsReceipt(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s := w.writer(0)
	ranked := s.write(2, 1)
	unranked := slices.Clone(ranked)
	ranked[0].SetRank(w.Network, s.secret, 5)
	unranked[0].SetRank(w.Network, s.secret, mail.Unranked)
	if _, err := unranked[0].Check(w.Network); err == nil {
		t.Error("a box or a reader would take it")
	}
	id := w.call(w.nodes[1], call.Send{Messages: unranked})
	if w.run(5 * time.Second); !errors.Is(w.outcome(id), mail.ErrGap) {
		t.Fatalf("before it was ranked, its sender is told %v", w.events[id])
	}
	w.call(w.nodes[0], call.Send{Messages: ranked[:1]})
	w.run(7 * time.Hour) // so that only a fresh receipt will do
	for count := 1; count <= 2; count++ {
		id := w.call(w.nodes[count], call.Send{Messages: unranked[:count]})
		w.run(10 * time.Second)
		events := w.events[id]
		if receipt, ok := events[len(events)-1].(call.Delivered); !ok || receipt.Attestation.Position.Number != uint64(count) || receipt.Attestation.Key != w.status(w.nodes[seats]).Ref {
			t.Errorf("for %d messages its sender is told %v", count, events)
		}
	}
}

func TestAListingIsGivenOnlyAfterASync(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[seats]
	request := call.List{Pass: mail.NewPass(w.Network, application("recipient", 3), member.Key, w.now)}
	if replies := w.turn(member, core.Call{ID: 1000, Request: request}).Replies; !has[call.Listed](w, 1000) || !replies[0].Durable {
		t.Errorf("it answered %v without waiting for the disk", replies)
	}
}

func TestAWordTellsOfTheMessageAfterTheNumberAskedAbout(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	s, n := w.writer(0), w.nodes[0]
	w.call(n, call.Send{Messages: s.write(2, 1)})
	w.run(10 * time.Second)
	for reached, head := range []call.Number{0, 1, 2, 2} {
		request := w.marks(n, s.secret, call.Question{Streams: []mail.Stream{s.stream}, Reached: []call.Number{call.Number(reached)}})
		id := w.call(n, request)
		w.run(time.Second)
		if word, _ := w.wordOf(n, id, request); len(word.Heads) != 1 || word.Heads[0] != head || word.Past != (call.Past{Own: reached < 2}) {
			t.Errorf("after %d of 2 messages the word is %+v", reached, word)
		}
	}
}

func TestACheckOfARankTellsOnlyOfHigherOnesToItsRecipient(t *testing.T) {
	t.Parallel()
	for _, receipted := range []bool{true, false} {
		w := newNetwork(t, 1).warm()
		member, s, next := w.nodes[0], w.writer(0), w.writer(1).stream
		if !receipted { // a member may not have heard of a receipt that the other client has
			stop(w.nodes[seats:])
		}
		w.call(member, w.ranked(&s, 100))
		w.run(5 * time.Second)
		above := func(stream mail.Stream, floor uint64) uint64 {
			request := w.marks(member, s.secret, call.Question{Streams: []mail.Stream{stream}, Floor: floor})
			id := w.call(member, request)
			w.run(time.Second)
			word, _ := w.wordOf(member, id, request)
			return word.Past.Top.Rank
		}
		elsewhere := next
		elsewhere.Recipient[31]++
		if got := [3]uint64{above(next, 99), above(next, 100), above(elsewhere, 99)}; got != [3]uint64{100} {
			t.Errorf("with a receipt: %v. The member names the ranks %v", receipted, got)
		}
	}
}

// A restarted sender must find all its accepted messages cleared, or its next would wait for their receipts.
func TestACheckOfARankNamesTheLastHeldMessageOfThatRank(t *testing.T) {
	t.Parallel()
	for _, receipted := range []int{0, 10} {
		w := newNetwork(t, 1).warm()
		member, s := w.nodes[0], w.writer(0)
		for sent := range 20 {
			if sent == receipted {
				stop(w.nodes[seats:])
			}
			w.call(member, w.ranked(&s, 101))
			w.run(time.Second)
			request := w.marks(member, s.secret, call.Question{Streams: []mail.Stream{s.stream}, Floor: 93})
			id := w.call(member, request)
			w.run(time.Second)
			word, _ := w.wordOf(member, id, request)
			namesLast := word.Past.Top.Hash == s.at.Hash && word.Past.Top.SignedBy(w.Network, s.stream.Sender)
			if sent >= receipted && !namesLast {
				t.Errorf("after %d receipts the member does not name message %d, its last", receipted, s.at.Number)
			}
		}
	}
}
