package core_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/quota"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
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

// inSequel returns a writer's place as the sequel after a base has it.
func inSequel(s writer, base mail.Position) *writer {
	s.stream = s.stream.Sequel(base)
	s.at = s.stream.OwnPosition(s.at)
	return &s
}

func TestMailBehindALostLetterArrivesWithoutItsSender(t *testing.T) {
	t.Parallel()
	w, s := losingALetter(t)
	second := call.Send{Messages: s.write(1, 1)}
	id := w.call(w.nodes[0], second)
	w.run(20 * time.Second)
	w.turn(w.nodes[0], core.Call{ID: id, Request: call.Hangup{}})
	w.run(100 * time.Second)
	if letters, complete := w.drain(w.nodes[seats]); letters != 1 || !complete {
		t.Errorf("a reader gets %d letters (and is told that those are all: %v)", letters, complete)
	}
	id = w.call(w.nodes[1], second)
	w.run(time.Minute)
	w.answeredAt(id, s.at)
}

func TestAStreamHasAnOutcomeAfterOnlyItsRecipientsSectionIsRolledBack(t *testing.T) {
	t.Parallel()
	w, s := losingALetter(t)
	second := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	w.run(2 * time.Minute)
	w.answeredAt(second, s.at)
	receipt := w.events[second][len(w.events[second])-1].(call.Delivered).Attestation
	if receipt.Gap != (mail.Gap{First: 1, Last: 1}) {
		t.Errorf("the receipt names the gap %v", receipt.Gap)
	}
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
	w.answeredAt(third, s.at)
}

// One member of the source objects to each round for its word, sooner than the others can vote.
func TestOneObjectorKeepsNoMailBehindAGap(t *testing.T) {
	t.Parallel()
	w, s := losingALetter(t)
	objector := w.nodes[seats-1]
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		proposal, ok := m.(*peer.Propose)
		if !ok || !proposal.Items[0].Position.AboutLoss(mail.Outbox) {
			return true
		}
		if to == objector.Key {
			w.send(to, from.Key, &peer.Decline{Round: proposal.Round, Objections: []peer.Objection{{Ground: peer.Unfit}}})
		}
		return from != objector && to != objector.Key
	}
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	w.run(10 * time.Minute)
	w.answeredAt(id, s.at)
}

func TestAFullWindowBehindAGapArrives(t *testing.T) {
	t.Parallel()
	w, s := losingALetter(t)
	for _, wait := range []time.Duration{2 * time.Minute, 10 * time.Second} {
		var id call.ID
		for range 10 {
			id = w.call(w.nodes[0], call.Send{Messages: s.write(3, mail.MaxPayload)})
			w.run(time.Millisecond)
		}
		w.run(wait)
		w.answeredAt(id, s.at)
	}
}

// The sender was away when the receipt came, and asks for it once that has expired.
func TestASenderHearsThatItsLastLetterIsLost(t *testing.T) {
	t.Parallel()
	w, s := losingALetter(t)
	for range w.Params.Lifetime/time.Minute + 20 {
		w.run(time.Minute)
	}
	again := w.writer(0)
	first := call.Send{Messages: again.write(1, 1)}
	id := w.call(w.nodes[0], first)
	for try := 0; try < 30 && w.outcome(id) != nil; try++ {
		id = w.call(w.nodes[try%seats], first)
		w.run(5 * time.Second)
	}
	w.answeredAt(id, mail.LostPosition(1))
	claim := w.events[id][len(w.events[id])-1].(call.Delivered).Attestation

	second := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	for _, n := range w.nodes[:seats-1] { // a liar would have the claim empty the outbox
		update := stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: &claim}}
		w.tell(n, w.nodes[seats-1].Key, &peer.Release{Update: update})
		w.votesAmong(w.nodes[:seats], peer.Item{Update: update, Position: s.at})
	}
	w.run(2 * time.Minute)
	w.answeredAt(second, s.at)
}

// The only holder of some mail is unheard until the stream has gone on, perhaps so far that the source has forgotten
// the lost mail's hashes. The holder may also have some of the mail behind the gap.
func TestLostMailComesBackAfterItsStreamHasGoneOn(t *testing.T) {
	t.Parallel()
	for variant := range 8 {
		evicted, overlaps, further := variant&1 > 0, variant&2 > 0, 300*(variant>>2)
		t.Run(fmt.Sprintf("evicted %v, overlaps %v, %d further", evicted, overlaps, further), func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			home, far := w.nodes[:seats], w.nodes[seats:]
			w.run(10 * time.Second)
			stop(w.nodes)
			s := w.heldByOne(home, far[0])
			held, base := s, s.at
			more := s.write(1, 1)
			if overlaps {
				w.record(far[:1], &s, more)
				held = s
			}
			w.reviveWithout(far[0], evicted)
			w.run(time.Minute)
			id := w.call(home[0], call.Send{Messages: append(more, s.write(further, 1)...)})
			w.run(4 * time.Minute)
			w.answeredAt(id, s.at)
			if w.pass = nil; evicted {
				w.startUnder(far[0], s.stream.Owner(mail.Outbox).Prefix(1))
			}
			if w.run(10 * time.Minute); w.recordedAt(far[1:], &held) < seats-1 {
				t.Error("the mail has not come back")
			}
			if w.recordedAt(far[1:], inSequel(s, base)) < seats-1 {
				t.Error("the mail behind the gap is not recorded")
			}
		})
	}
}

// A former member is a stranger, whose frames and work are limited unless it is on the same machine.
func TestAStrangerHandsInManyMegabytes(t *testing.T) {
	t.Parallel()
	for size, count := range map[int]int{mail.MaxPayload: 100, 0: 6000} {
		t.Run(fmt.Sprint(count, " of ", size), func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1)
			home, far := w.nodes[:seats], w.nodes[seats:]
			w.run(10 * time.Second)
			stop(w.nodes)
			s := w.writer(0)
			w.record(far[:1], &s, s.write(count, size))
			receipt := stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}}
			for _, n := range home {
				_, err := stream.Open(w.Network, n.store).Apply(&receipt, s.at)
				w.must("the receipt", err)
			}
			w.reviveWithout(far[0], true)
			newcomer := w.add(address.Address{0xff})
			w.startUnder(newcomer, s.stream.Recipient.Prefix(1))
			w.run(30 * time.Minute)
			w.pass, far[0].host = nil, quota.HostOf("192.0.2.1:7420")
			w.startUnder(far[0], s.stream.Owner(mail.Outbox).Prefix(1))
			members := append([]*node{newcomer}, far[1:]...)
			if w.run(time.Minute); w.recordedAt(members, &s) < seats-1 {
				t.Error("the mail has not come back")
			}
			if w.run(5 * time.Minute); w.recordedAt(members, &s) < seats {
				t.Error("the mail has not reached every member")
			}
		})
	}
}

// sequelHeldByOne gives one stopped member two more messages of a sequel, and the source their receipt.
func (w *network) sequelHeldByOne(home []*node, holder *node, s *writer, base mail.Position) *writer {
	messages := s.write(2, 1)
	held, key := inSequel(*s, base), w.genesis.Section(s.stream.Recipient).Key
	own := &mail.Attestation{Key: key.Ref(w.Network)}
	own.Claim = mail.Claim{Stream: held.stream, Position: held.at, Provisional: true}
	own.Certificate = w.certify(w.genesis.Secrets(key), own.Digest(w.Network))
	update := stream.Update{Box: mail.Inbox, Stream: held.stream, Messages: held.stream.Renumber(messages)}
	update.Attestation = own
	_, err := stream.Open(w.Network, holder.store).Apply(&update, held.at)
	w.must("the sequel", err)
	receipt := stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, s)}}
	for _, n := range home {
		_, err := stream.Open(w.Network, n.store).Apply(&receipt, s.at)
		w.must("the receipt", err)
	}
	return held
}

// After one gap the section loses mail a second time, but for one member, and all keys expire.
func TestASequelOutlastsAFurtherLoss(t *testing.T) {
	t.Parallel()
	for variant := range 8 {
		evicted, whole, goesOn := variant&1 > 0, variant&2 > 0, variant&4 > 0
		t.Run(fmt.Sprintf("evicted %v, wholly lost %v, goes on %v", evicted, whole, goesOn), func(t *testing.T) {
			t.Parallel()
			w, s := losingALetter(t)
			home, far, base := w.nodes[:seats], w.nodes[seats:], s.at
			send := func() {
				id := w.call(home[0], call.Send{Messages: s.write(2, 1)})
				w.run(2 * time.Minute)
				w.answeredAt(id, s.at)
			}
			if !whole {
				send()
			}
			stop(w.nodes)
			held := w.sequelHeldByOne(home, far[0], &s, base)
			w.reviveWithout(far[0], evicted)
			if w.run(5 * time.Minute); goesOn {
				send()
			}
			if w.pass = nil; evicted {
				w.startUnder(far[0], s.stream.Owner(mail.Outbox).Prefix(1))
			}
			if w.run(20 * time.Minute); w.recordedAt(far[1:], held) < seats-1 {
				t.Error("the mail has not come back")
			}
			send()
		})
	}
}

// Both sections have lost a letter, and its sender has gone on in a new stream.
func TestMailThatIsHandedBackMayBeOutranked(t *testing.T) {
	t.Parallel()
	for member := range seats {
		w := newNetwork(t, 1)
		lost, later := w.writer(0), w.writer(1)
		old, fresh := lost.write(1, 1), later.write(1, 1)
		old[0].SetRank(w.Network, lost.secret, mail.RankAt(w.now))
		fresh[0].SetRank(w.Network, lost.secret, mail.RankAt(w.now.Add(time.Second)))
		w.must("the later letter", w.try(fresh))
		w.run(10 * time.Second)
		w.send(w.nodes[seats].Key, w.nodes[member].Key, &peer.Resend{Messages: old})
		if w.run(10 * time.Second); w.recordedAt(w.nodes[seats:], &lost) < seats {
			t.Errorf("by way of member %d the letter has not come back", member)
		}
	}
}

// sequelItem asks for the certificate that opens a sequel after a writer's place, with the source's word for a number.
func (w *network) sequelItem(s writer, released uint64) peer.Item {
	word, base := s, s.at
	word.at = mail.ReleasedPosition(released)
	s.write(1, 1)
	item := peer.Item{Position: inSequel(s, base).at, Provisional: true, ByDestination: true}
	item.Stream = s.stream.Sequel(base)
	item.Attestation, item.Certificate = w.attest(mail.Outbox, &s), w.attest(mail.Outbox, &word)
	return item
}

func TestLiarsOpenNoSequel(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s, near, far := w.writer(0), w.nodes[:seats], w.nodes[seats:]
	w.must("the first letter", w.try(s.write(1, 1)))
	w.run(10 * time.Second)
	first := s
	s.write(1, 1)
	for what, spoil := range map[string]func(*peer.Item){
		"control":                      func(*peer.Item) {},
		"after mail that is there":     func(item *peer.Item) { *item = w.sequelItem(first, 1) },
		"after mail with no receipt":   func(item *peer.Item) { *item = w.sequelItem(s, 1) },
		"no word":                      func(item *peer.Item) { item.Certificate = nil },
		"a forged word":                func(item *peer.Item) { item.Certificate.Position = mail.ReleasedPosition(3) },
		"no certificate":               func(item *peer.Item) { item.Attestation = nil },
		"another message":              func(item *peer.Item) { item.Position.Hash[0]++ },
		"a forged certificate":         func(item *peer.Item) { item.Attestation.Others++ },
		"the original stream's number": func(item *peer.Item) { item.Stream, item.Position = s.stream, s.at },
		"the source has opened it": func(item *peer.Item) {
			item.Certificate = w.attest(mail.Outbox, &writer{stream: item.Stream, at: item.Position})
		},
	} {
		item := w.sequelItem(s, 2)
		spoil(&item)
		if votes := w.votesAmong(far, item); votes > 0 != (what == "control") {
			t.Errorf("%s: %d members vote", what, votes)
		}
	}
	replay := first.stream.Sequel(first.at)
	id := w.call(near[0], call.Send{Messages: replay.Renumber(first.write(1, 1))})
	if w.run(10 * time.Second); !errors.Is(w.outcome(id), mail.ErrSignature) {
		t.Errorf("a source answers a sequel's message with %v", w.outcome(id))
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
		return peer.Item{Update: update, Position: mail.LostPosition(first), Full: true}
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
	if votes := w.votesAmong(near, released(2)); votes > 0 {
		t.Errorf("%d members that are in doubt vouch for a receipt that they have not had", votes)
	}
}
