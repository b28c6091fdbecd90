package core_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// signersOf counts the members whose signed word is in the answer to a call.
func (w *network) signersOf(id call.ID, request call.Marks) (signers int) {
	for _, n := range w.nodes {
		if _, signed := w.wordOf(n, id, request); signed {
			signers++
		}
	}
	return signers
}

func TestABurstOfQuestionsTakesAFewPolls(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	n, s, polls := w.nodes[1], w.writer(0), map[uint64]bool{}
	away := true // so that the first words are lost
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if ask, ok := m.(*peer.AskMarks); ok {
			polls[ask.Batch] = true
		}
		return !away || !is[*peer.TellMarks](m)
	}
	requests := map[call.ID]call.Marks{}
	for nonce := range uint64(600) {
		request := w.marks(n, s.secret, call.Question{Nonce: nonce, Streams: []mail.Stream{s.stream}})
		requests[w.call(n, request)] = request
	}
	w.run(3 * time.Second)
	away = false
	w.run(2 * time.Second)
	for id, request := range requests {
		if signers := w.signersOf(id, request); signers <= 2*seats/3 {
			t.Fatalf("a question has the words of %d members", signers)
		}
	}
	if len(polls) > 8 {
		t.Errorf("%d questions took %d polls", len(requests), len(polls))
	}
}

func TestAMemberRefusesQuestionsThatItHasNoRoomFor(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	n, s := w.nodes[1], w.writer(0)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !is[*peer.TellMarks](m) }
	s.stream.Recipient = mail.AddressOf(s.secret.Public())
	request := w.marks(n, s.secret, call.Question{Box: mail.Inbox, Streams: slices.Repeat([]mail.Stream{s.stream}, call.MaxMarks)})
	first := w.call(n, request)
	for range 100 {
		w.call(n, request)
	}
	request.Nonce++ // it is refused before its signature is looked at
	if id := w.call(n, request); !errors.Is(w.outcome(id), mail.ErrOverloaded) {
		t.Errorf("the last is told %v", w.events[id])
	}
	// Without a quorum the client gets what there is, to add to what others have gathered.
	if w.run(20 * time.Second); len(w.events[first]) != 1 {
		t.Errorf("the first is told %v", w.events[first])
	}
}

// The liars are quick, and repeat an honest member's word with its signature. Another honest member is slow.
func TestQuickLiarsCannotEndAPollEarly(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	n, s, slow, liars := w.nodes[0], w.writer(0), w.nodes[1], w.nodes[seats-(seats-1)/3:seats]
	away := true
	var word *peer.TellMarks
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if tell, ok := m.(*peer.TellMarks); ok && from == w.nodes[2] {
			word = tell
		}
		return !is[*peer.TellMarks](m) || !slices.Contains(liars, from) && (from != slow || !away)
	}
	request := w.marks(n, s.secret, call.Question{Streams: []mail.Stream{s.stream}})
	id := w.call(n, request)
	w.run(100 * time.Millisecond)
	for _, liar := range liars {
		w.turn(n, core.Frame{From: liar.Key, Data: peer.Encode(word)})
	}
	away = false
	if w.run(2 * time.Second); w.signersOf(id, request) != seats-len(liars) {
		t.Errorf("the client has the words of %d members", w.signersOf(id, request))
	}
}
