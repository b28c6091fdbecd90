package core_test

import (
	"crypto/sha256"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// recount asks a member for one, and returns the position that it proves for the message's number.
func (w *network) recount(member *node, m mail.Message, known chain.Known) (mail.Position, error) {
	id := w.call(member, call.Send{Messages: []mail.Message{m}, Known: known, Recount: true})
	if w.run(5 * time.Second); w.outcome(id) != nil {
		return mail.Position{}, w.outcome(id)
	}
	answer := w.events[id][len(w.events[id])-1].(call.Delivered)
	receipt := mail.Receipt{Message: m.After.Next(w.Network, m.Stream, answer.Recounted[0]), Later: answer.Recounted[1:], Attestation: answer.Attestation}
	return receipt.Message, receipt.Connects(w.Network)
}

func TestARecountProvesWhatWasDeliveredAtANumber(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s := w.writer(0)
	w.must("the first message", w.try(s.write(1, 10)))
	old := s
	later, rival := s.write(200, 10), old.write(1, 11)[0]
	w.must("the later ones", w.try(later))
	newer := w.status(w.nodes[seats]).Ref // for which the receipt is signed again
	newer.Generation++
	for i, member := range w.nodes[:3] {
		for _, known := range []chain.Known{{}, {Heads: []chain.Ref{newer}}} {
			for _, m := range []mail.Message{later[0], rival} {
				if at, err := w.recount(member, m, known); err != nil || at != later[1].After {
					t.Errorf("member %d proves %v: %v", i, at, err)
				}
			}
		}
	}
}

// Each member is cut off for one message, and learns only its receipt. One of them then lies about the hashes.
func TestARecountJoinsTheMembersHashes(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s, home := w.writer(0), w.nodes[:seats]
	first := s.write(1, 10)
	want := s.at
	w.must("the first message", w.try(first))
	for i, absent := range home {
		w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool { return from != absent && to != absent.Key }
		id := w.call(home[(i+1)%seats], call.Send{Messages: s.write(2, 10)})
		w.run(10 * time.Second)
		w.must("a later message", w.outcome(id))
		w.pass = nil
		w.run(5 * time.Minute)
	}
	for i, member := range home {
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			told, lies := m.(*peer.Hashes)
			if lies = lies && from == home[(i+1)%seats] && len(told.Steps) > 0 && told.Steps[0].Content != (quorum.Hash{}); lies {
				for i := range told.Steps {
					told.Steps[i].Content, told.Steps[i].Position.Hash = quorum.Hash{}, quorum.Hash{1}
				}
				w.send(from.Key, to, told)
			}
			return !lies
		}
		if at, err := w.recount(member, first[0], chain.Known{}); err != nil || at != want {
			t.Errorf("member %d proves %v: %v", i, at, err)
		}
	}
}

func TestARecountWaitsForARivalThatHasNoReceiptYet(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s := w.writer(0)
	old := s
	w.pass = func(_ *node, to quorum.PublicKey, _ peer.Message) bool {
		for _, n := range w.nodes[seats:] {
			if n.Key == to {
				return false
			}
		}
		return true
	}
	w.call(w.nodes[0], call.Send{Messages: s.write(1, 10)})
	w.run(3 * time.Second)
	rival := old.write(1, 11)[0]
	if _, err := w.recount(w.nodes[1], rival, chain.Known{}); !errors.Is(err, mail.ErrPending) {
		t.Errorf("while the number is open: %v", err)
	}
	w.pass = func(*node, quorum.PublicKey, peer.Message) bool { return true }
	w.run(30 * time.Second)
	if at, err := w.recount(w.nodes[1], rival, chain.Known{}); err != nil || at != s.at {
		t.Errorf("it proves %v: %v", at, err)
	}
}

func TestASaltedMessageSharesItsPositionWithNoOther(t *testing.T) {
	payload := sha256.Sum256([]byte("pay 10"))
	salted, plain := mail.Message{Payload: []byte("pay 10"), Salt: 1}, mail.Message{Payload: append([]byte{0, 0, 0, 0, 0, 0, 0, 1}, payload[:]...)}
	if salted.Content() == plain.Content() || salted.Content() == payload {
		t.Error("one signature fits both")
	}
}

// Members cannot keep the hash of every message. Where they lack it, they must not guess: the message that arrived and
// its rival get the same refusal, and neither is recorded again.
func TestACopyThatIsFarBehindIsToldThatNoMemberCanTell(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s := w.writer(0)
	old := s
	all, rival := s.write(300, 10), old.write(1, 11)[0]
	w.must("the messages", w.try(all))
	for i, member := range w.nodes[:seats] {
		for name, m := range map[string]mail.Message{"delivered": all[0], "rival": rival} {
			_, err := w.recount(member, m, chain.Known{})
			if !errors.Is(err, mail.ErrConflict) || !strings.Contains(err.Error(), "this node cannot tell") {
				t.Errorf("member %d says of the %s message: %v", i, name, err)
			}
		}
	}
	recent := len(all) - 256 + 1
	if at, err := w.recount(w.nodes[0], all[recent], chain.Known{}); err != nil || at != all[recent+1].After {
		t.Errorf("for one of the last 256 messages it proves %v: %v", at, err)
	}
	if letters, complete := w.drain(w.nodes[seats]); letters != len(all) || !complete {
		t.Errorf("the recipient gets %d letters (and is told that those are all: %v)", letters, complete)
	}
	next := s.write(1, 10)
	w.must("the original's next message", w.try(next))
	if at, err := w.recount(w.nodes[0], next[0], chain.Known{}); err != nil || at != s.at {
		t.Errorf("the stream has gone on to %v, and not %v: %v", at, s.at, err)
	}
}
