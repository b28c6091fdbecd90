package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
)

// answeredAt demands that a Send have had a verified claim of its inbox's at a position.
func (w *network) answeredAt(id call.ID, want mail.Position) {
	w.Helper()
	w.must("the letter", w.outcome(id))
	for _, event := range w.events[id] {
		if delivered, ok := event.(call.Delivered); ok && delivered.Attestation.Position != want {
			w.Fatalf("the answer is for %v, want %v", delivered.Attestation.Position, want)
		}
	}
}

// votesAmong has the last member of a section propose an item to the others, and counts their votes.
func (w *network) votesAmong(section []*node, item peer.Item) (votes int) {
	for _, voter := range section[:seats-1] {
		m, _ := w.attempt(w.status(voter).Ref, seats, item)
		m.Round = uint64(w.now.UnixMilli())
		votes += len(only[*peer.Vote](w.tell(voter, section[seats-1].Key, m)))
	}
	w.run(time.Millisecond)
	return votes
}

// losingALetter starts a network whose far section has gone back to before a stream's first letter.
func losingALetter(t *testing.T) (*network, writer) {
	w := newNetwork(t, 1)
	s, far, backups := w.writer(0), w.nodes[seats:], map[*node]*kv.Memory{}
	for _, n := range far {
		backups[n] = n.store.Clone()
	}
	first := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	w.run(10 * time.Second)
	w.must("the first letter", w.outcome(first))
	for _, n := range far {
		n.machine, n.store = nil, backups[n]
	}
	w.startAll(far)
	w.run(30 * time.Second)
	return w, s
}

func TestMailBehindALostLetterWaitsForItsSender(t *testing.T) {
	t.Parallel()
	w, s := losingALetter(t)
	second := call.Send{Messages: s.write(1, 1)}
	id := w.call(w.nodes[0], second)
	w.run(20 * time.Second)
	w.turn(w.nodes[0], core.Call{ID: id, Request: call.Hangup{}})
	if w.run(5 * time.Minute); w.status(w.nodes[0]).Held != 1 {
		t.Fatal("accepted mail was dropped, and nobody told")
	}
	id = w.call(w.nodes[1], second)
	w.run(time.Minute)
	w.answeredAt(id, mail.LostPosition(1))
}

func TestAStreamHasAnOutcomeAfterOnlyItsRecipientsSectionIsRolledBack(t *testing.T) {
	t.Parallel()
	w, s := losingALetter(t)
	second := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	w.run(2 * time.Minute)
	w.answeredAt(second, mail.LostPosition(1))
	for _, n := range w.nodes[:seats] {
		if held := w.status(n).Held; held > 0 {
			t.Errorf("a member of the source still holds %d messages", held)
		}
	}
	next := w.writer(1)
	w.must("a new stream", w.try(next.write(1, 1)))

	for range w.Params.Lifetime/time.Minute + 20 { // the word expires
		w.run(time.Minute)
	}
	third := w.call(w.nodes[1], call.Send{Messages: s.write(1, 1)})
	w.run(10 * time.Second)
	w.answeredAt(third, mail.LostPosition(1))
}

// The only holder of some mail is unheard until its sender, who waits for a further message, has been told of the loss.
func TestLostMailComesBackAfterItsStreamWasGivenUp(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	home, far := w.nodes[:seats], w.nodes[seats:]
	w.run(10 * time.Second)
	stop(w.nodes)
	s := w.heldByOne(home, far[0])
	more := s.write(1, 1)
	w.record(far[:1], &s, more)
	w.reviveWithout(far[0], false)
	w.run(time.Minute)
	id := w.call(home[0], call.Send{Messages: more})
	w.run(4 * time.Minute)
	w.answeredAt(id, mail.LostPosition(1))
	w.pass = nil
	if w.run(10 * time.Minute); w.recordedAt(far[1:], &s) < seats-1 {
		t.Error("the mail has not come back")
	}
}

// Each section has a member that lies, and the two try to end a stream of which nothing is lost.
func TestLiarsHaveNoStreamGivenUp(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s, near, far := w.writer(0), w.nodes[:seats], w.nodes[seats:]
	w.must("the first letter", w.try(s.write(1, 1)))
	w.run(10 * time.Second)
	released := func(number uint64) peer.Item {
		return peer.Item{Update: stream.Update{Stream: s.stream}, Position: mail.ReleasedPosition(number)}
	}
	lost := func(first uint64, word *mail.Attestation) peer.Item {
		update := stream.Update{Box: mail.Inbox, Stream: s.stream, Evidence: stream.Evidence{Attestation: word}}
		return peer.Item{Update: update, Position: mail.LostPosition(first)}
	}
	wordFor := func(of writer, number uint64) *mail.Attestation {
		of.at = mail.ReleasedPosition(number)
		return w.attest(mail.Outbox, &of)
	}
	forged := wordFor(s, 1)
	forged.Position = mail.ReleasedPosition(2)
	for _, c := range []struct {
		what    string
		section []*node
		item    peer.Item
		votes   int
	}{
		{"a receipt that the source has had", near, released(1), seats - 1},
		{"a receipt that it has not", near, released(2), 0},
		{"a message that the inbox has", far, lost(1, wordFor(s, 1)), 0},
		{"no word of the source", far, lost(2, nil), 0},
		{"its word for another message", far, lost(2, wordFor(s, 1)), 0},
		{"its word for another stream", far, lost(2, wordFor(w.writer(1), 2)), 0},
		{"a forged word", far, lost(2, forged), 0},
		{"less than is lost", far, lost(3, wordFor(s, 3)), 0},
		{"a true loss", far, lost(2, wordFor(s, 2)), seats - 1},
	} {
		if votes := w.votesAmong(c.section, c.item); votes != c.votes {
			t.Errorf("%s: %d members vote, want %d", c.what, votes, c.votes)
		}
	}
	for _, n := range near {
		core.Suspect(n.machine, s.stream)
	}
	if votes := w.votesAmong(near, released(1)); votes > 0 {
		t.Errorf("%d members vouch for a receipt that may be forged", votes)
	}
}
