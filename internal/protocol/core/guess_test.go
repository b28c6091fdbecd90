package core_test

import (
	"errors"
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

// guessed returns a writer's next message, with the guess of a clock that is off by some time.
func (w *network) guessed(s *writer, off time.Duration) []mail.Message {
	return w.ranked(s, mail.RankAt(w.now.Add(off))+mail.GuessMark).Messages
}

// lifted returns a guess with a lift above a rank, and that lift.
func (w *network) lifted(s *writer, guess []mail.Message, above uint64) ([]mail.Message, mail.Lift) {
	m := guess[0]
	rank, _ := mail.LiftAbove(above)
	m.SetRank(w.Network, s.secret, rank)
	return []mail.Message{m}, m.Lift(s.at)
}

// outrankedGuess has a fast clock's message delivered, and returns its rank, and another stream's guess below that.
func outrankedGuess(t *testing.T) (w *network, ahead uint64, slow *writer, guess []mail.Message) {
	w = newNetwork(t, 1)
	fast, slow := w.writer(0), new(w.writer(1))
	first := w.guessed(&fast, time.Minute)
	w.must("the earlier message", w.try(first))
	w.run(10 * time.Second)
	return w, first[0].Rank, slow, w.guessed(slow, 0)
}

func outboxItem(s *writer, messages []mail.Message, lift mail.Lift) peer.Item {
	return peer.Item{Update: stream.Update{Stream: s.stream, Messages: messages}, Position: s.at, Lift: lift}
}

// askReceipt returns what a member of the sender's section attests in answer to a call.Receipt.
func (w *network) askReceipt(s *writer, absent uint64) mail.Attestation {
	w.Helper()
	member := w.nodes[1]
	pass := mail.NewPass(w.Network, s.secret, member.Key, w.now)
	id := w.call(member, call.Receipt{Stream: s.stream, Number: s.at.Number, Pass: pass, Absent: absent})
	w.run(time.Second)
	w.must("the question", w.outcome(id))
	return w.events[id][0].(call.Delivered).Attestation
}

func TestGuess(t *testing.T) {
	t.Parallel()
	t.Run("IsCertifiedOnlyAboveTheSendersOtherStreams", func(t *testing.T) {
		for off, want := range map[time.Duration]int{-time.Second: 0, 0: 0, time.Millisecond: seats - 1} {
			w, ahead, slow, guess := outrankedGuess(t)
			guess[0].SetRank(w.Network, slow.secret, ahead+uint64(off.Milliseconds())*mail.RankStep)
			for try := range 2 { // the second time the voters hold it
				if votes := w.votesAmong(w.nodes[:seats], outboxItem(slow, guess, mail.Lift{})); votes != want {
					t.Errorf("a guess that is off by %v gets %d votes at try %d", off, votes, try)
				}
			}
		}
	})
	t.Run("IsNotClearedByItsStreamsLaterMail", func(t *testing.T) {
		w, ahead, slow, first := outrankedGuess(t)
		first[0].SetRank(w.Network, slow.secret, 1)
		w.must("the stream's first message", w.try(first))
		run := append(w.guessed(slow, 0), w.ranked(slow, ahead+mail.RankStep+1).Messages...)
		if votes := w.votesAmong(w.nodes[:seats], outboxItem(slow, run, mail.Lift{})); votes > 0 {
			t.Errorf("%d members vote for it", votes)
		}
	})
	t.Run("StaysRefutedThroughARestartAndAHandover", func(t *testing.T) {
		w, _, slow, guess := outrankedGuess(t)
		w.votesFor(w.nodes[1], w.nodes[0], outboxItem(slow, guess, mail.Lift{}))
		w.start(w.nodes[1])
		w.run(3 * time.Hour)
		if votes := w.votesAmong(w.nodes[:seats], outboxItem(slow, nil, mail.Lift{})); votes > 0 || w.recordedAt(w.nodes[seats:], slow) > 0 {
			t.Errorf("%d members vote for it", votes)
		}
		if err := w.try(guess); !errors.Is(err, mail.ErrOutranked) {
			t.Errorf("its sender is told %v", err)
		}
	})
	t.Run("IsNotClearedByAnotherOrAForgedClaim", func(t *testing.T) {
		w, _, slow, guess := outrankedGuess(t)
		other, same := *slow, *slow
		others := stream.Open(w.Network, w.nodes[0].store).Others(w.box(w.nodes[0], mail.Outbox, slow))
		other.at, same.at = mail.DrainedPosition(mail.Position{Number: 1}, others), mail.DrainedPosition(slow.at, others)
		forged := w.attest(mail.Inbox, &other)
		forged.Position = same.at
		for claim, want := range map[*mail.Attestation]int{w.attest(mail.Inbox, &other): 0, forged: 0, w.attest(mail.Inbox, &same): seats - 1} {
			item := outboxItem(slow, guess, mail.Lift{})
			item.Clearance = claim
			if votes := w.votesAmong(w.nodes[:seats], item); votes != want {
				t.Errorf("%d members vote for it, want %d", votes, want)
			}
		}
	})
	t.Run("ThatIsAbandonedArrivesOnceTheOtherMailIsRead", func(t *testing.T) {
		w, erin, sender := newNetwork(t, 1), application("erin", 3), application("sender", 0)
		fast, slow := w.from(sender, erin, "a"), w.from(sender, erin, "b")
		w.pass = dropping[*peer.Certified]()
		w.call(w.nodes[0], call.Send{Messages: w.guessed(fast, time.Minute)})
		w.run(20 * time.Second)
		w.votesAmong(w.nodes[:seats], outboxItem(slow, w.guessed(slow, 0), mail.Lift{}))
		for _, step := range []func(){func() {}, func() { w.pass = nil }} { // the other is accepted, and then delivered
			step()
			if w.run(time.Minute); w.box(w.nodes[0], mail.Outbox, slow).Certain().Number > 0 || w.recordedAt(w.nodes[seats:], slow) > 0 {
				t.Fatal("it has passed mail that is unread")
			}
		}
		w.acknowledge(erin, fast)
		if w.run(2 * time.Minute); w.recordedAt(w.nodes[seats:], slow) < seats {
			t.Error("it has not arrived")
		}
	})
	t.Run("ThatIsAbandonedHoldsUpNoOtherClient", func(t *testing.T) {
		w, _, slow, guess := outrankedGuess(t)
		w.votesAmong(w.nodes[:seats], outboxItem(slow, guess, mail.Lift{}))
		next, member := w.writer(2), w.nodes[0]
		request := w.marks(member, next.secret, call.Question{Streams: []mail.Stream{next.stream}})
		id := w.call(member, request)
		w.run(2 * time.Second)
		if word, ok := w.wordOf(member, id, request); !ok || len(word.Pending) > 0 {
			t.Errorf("a member says %+v", word)
		}
		w.must("a later guess", w.try(w.guessed(&next, 2*time.Minute)))
	})
	for name, wait := range map[string]time.Duration{"Certified": 100 * time.Millisecond, "Accepted": 20 * time.Second} {
		t.Run("ThatIs"+name+"ArrivesThoughItIsOutrankedAndTheKeyChanges", func(t *testing.T) {
			w := newNetwork(t, 1)
			first, second := w.writer(0), w.writer(1)
			w.pass = dropping[*peer.Certified]()
			id := w.call(w.nodes[0], call.Send{Messages: w.guessed(&first, 0)})
			w.run(wait)
			w.votesAmong(w.nodes[:seats], outboxItem(&second, w.ranked(&second, mail.RankAt(w.now)+mail.RankStep+1).Messages, mail.Lift{}))
			w.turn(w.nodes[2], core.Leave{})
			w.run(5 * time.Second)
			w.pass = nil
			w.run(30 * time.Second)
			w.must("the guess", w.outcome(id))
		})
	}
	t.Run("ThatIsOutrankedAfterItsDeliveryIsReleased", func(t *testing.T) {
		w := newNetwork(t, 1)
		first, second := w.writer(0), w.writer(1)
		guess := w.guessed(&first, 0)
		certificate := w.hostileRound(w.nodes[seats-1], w.nodes[:seats-1], stream.Update{Stream: first.stream, Messages: guess}, first.at)
		w.hostileCarry(w.nodes[seats-1], w.nodes[seats], guess, certificate)
		w.must("the later guess", w.try(w.guessed(&second, time.Second)))
		if w.run(time.Minute); w.box(w.nodes[0], mail.Outbox, &first).Released != first.at {
			t.Error("the outbox still holds it")
		}
	})
}

// following returns a writer's next message, with a guess that follows another.
func (w *network) following(s *writer, off time.Duration) []mail.Message {
	return w.ranked(s, mail.RankAt(w.now.Add(off))+mail.FollowerMark).Messages
}

// signedAgain returns a message with another rank.
func (w *network) signedAgain(s *writer, message []mail.Message, rank uint64) []mail.Message {
	m := message[0]
	m.SetRank(w.Network, s.secret, rank)
	return []mail.Message{m}
}

func TestFollower(t *testing.T) {
	t.Parallel()
	t.Run("IsCheckedByItself", func(t *testing.T) {
		w := newNetwork(t, 1)
		slow, fast, near := w.writer(0), w.writer(1), w.nodes[:seats]
		first := w.guessed(&slow, 0)
		certificate := w.attest(mail.Outbox, &slow)
		w.votesAmong(near, outboxItem(&slow, first, mail.Lift{}))
		w.votesAmong(near, outboxItem(&fast, w.guessed(&fast, time.Minute), mail.Lift{}))
		low, high := slow, slow
		item := outboxItem(&low, w.following(&low, time.Second), mail.Lift{})
		item.Position, item.Clearance = low.at, certificate
		if votes := w.votesAmong(near, item); votes > 0 {
			t.Errorf("%d members vote for it on its predecessor's certificate", votes)
		}
		item = outboxItem(&high, nil, mail.Lift{})
		if item.Clearance = certificate; w.votesAmong(near, item) < seats-1 {
			t.Error("it holds up its predecessor")
		}
	})
	t.Run("DoesNotVouchForItsPredecessor", func(t *testing.T) {
		w, _, slow, guess := outrankedGuess(t)
		run := append(guess, w.following(slow, 2*time.Minute)...)
		if votes := w.votesAmong(w.nodes[:seats], outboxItem(slow, run, mail.Lift{})); votes > 0 {
			t.Errorf("%d members vote for both", votes)
		}
	})
	t.Run("PassesBehindALiftOnlyIfRaised", func(t *testing.T) {
		w, ahead, slow, guess := outrankedGuess(t)
		messages, lift := w.lifted(slow, guess, ahead)
		follower := w.following(slow, 0)
		if votes := w.votesAmong(w.nodes[:seats], outboxItem(slow, append(guess, follower...), lift)); votes > 0 {
			t.Errorf("%d members vote for it as it was", votes)
		}
		_, raised := mail.LiftAbove(ahead) // only the leader is given these
		w.must("the raised follower", w.try(append(messages, w.signedAgain(slow, follower, raised)...)))
	})
	t.Run("IsNotRaisedWithoutItsLift", func(t *testing.T) {
		w := newNetwork(t, 1)
		slow, fast := w.writer(0), w.writer(1)
		w.must("the guess", w.try(w.guessed(&slow, 0)))
		ahead := w.guessed(&fast, time.Minute)
		w.must("the faster clock's message", w.try(ahead))
		_, raised := mail.LiftAbove(ahead[0].Rank)
		follower := w.signedAgain(&slow, w.following(&slow, 0), raised)
		if votes := w.votesAmong(w.nodes[:seats], outboxItem(&slow, follower, mail.Lift{})); votes > 0 {
			t.Errorf("%d members vote for it", votes)
		}
	})
	t.Run("DoesNotKeepEarlierMailFromItsReceipt", func(t *testing.T) {
		w, ahead, slow, first := outrankedGuess(t)
		first = w.signedAgain(slow, first, ahead+5)
		if err := w.try(append(first, w.following(slow, 0)...)); !errors.Is(err, mail.ErrOutranked) {
			t.Errorf("both together get %v", err)
		}
		w.must("the first alone", w.try(first))
	})
	t.Run("IsConfirmedWithoutALift", func(t *testing.T) {
		w, _, slow, guess := outrankedGuess(t)
		follower := w.following(slow, 0)
		w.votesAmong(w.nodes[:seats], outboxItem(slow, append(guess, follower...), mail.Lift{}))
		confirmed := w.signedAgain(slow, guess, mail.Confirmed(guess[0].Rank))
		w.must("both", w.try(append(confirmed, w.signedAgain(slow, follower, mail.Confirmed(follower[0].Rank))...)))
		if lift := w.askReceipt(slow, 1).Lift; lift.Number > 0 {
			t.Errorf("the receipt has %+v", lift)
		}
	})
	t.Run("LeavesAnAbandonedOutboxWithAllTheOthers", func(t *testing.T) {
		w, erin, sender := newNetwork(t, 1), application("erin", 3), application("sender", 0)
		fast, slow := w.from(sender, erin, "a"), w.from(sender, erin, "b")
		w.must("the earlier message", w.try(w.guessed(fast, time.Minute)))
		run := w.guessed(slow, 0)
		for range 50 {
			run = append(run, w.following(slow, 0)...)
		}
		w.votesAmong(w.nodes[:seats], outboxItem(slow, run, mail.Lift{}))
		w.acknowledge(erin, fast)
		if w.run(2 * time.Minute); w.box(w.nodes[0], mail.Outbox, slow).Released != slow.at {
			t.Error("the outbox still holds some")
		}
	})
}

func TestLift(t *testing.T) {
	t.Parallel()
	t.Run("IsInEveryAttestation", func(t *testing.T) {
		w, ahead, slow, guess := outrankedGuess(t)
		near, far := w.nodes[:seats], w.nodes[seats:]
		w.votesAmong(near, outboxItem(slow, guess, mail.Lift{})) // so all hold the guess's signature
		messages, lift := w.lifted(slow, guess, ahead)
		w.must("the lift", w.try(messages))
		w.must("the next message", w.try(w.ranked(slow, lift.Rank+1).Messages))
		w.run(3 * time.Hour)
		if receipt := w.askReceipt(slow, 1); receipt.Lift != lift {
			t.Errorf("the receipt has %+v", receipt.Lift)
		}
		for box, section := range map[mail.Box][]*node{mail.Outbox: near, mail.Inbox: far} {
			item := outboxItem(slow, nil, mail.Lift{})
			item.Box, item.Full = box, box == mail.Inbox
			if votes := w.votesAmong(section, item); votes > 0 {
				t.Errorf("%d members sign for box %d without the lift", votes, box)
			}
			item.Lift = lift
			if votes := w.votesAmong(section, item); votes != seats-1 {
				t.Errorf("%d members sign for box %d with the lift", votes, box)
			}
		}
	})
	t.Run("NeedsItsSendersSignature", func(t *testing.T) {
		w, ahead, slow, guess := outrankedGuess(t)
		_, forged := w.lifted(slow, guess, ahead)
		forged.Rank += 2
		if votes := w.votesAmong(w.nodes[:seats], outboxItem(slow, guess, forged)); votes > 0 {
			t.Errorf("%d members vote for it", votes)
		}
	})
	// Only a liar has the certificate, which it shows as the clearance of the guess alone.
	t.Run("CannotBeLeftOutOfAClearance", func(t *testing.T) {
		w, ahead, slow, guess := outrankedGuess(t)
		item := outboxItem(slow, guess, mail.Lift{})
		item.Clearance = w.attest(mail.Outbox, slow)
		_, item.Clearance.Lift = w.lifted(slow, guess, ahead)
		key := w.genesis.Section(slow.stream.Owner(mail.Outbox)).Key
		item.Clearance.Certificate = w.certify(w.genesis.Secrets(key), item.Clearance.Digest(w.Network))
		if votes := w.votesAmong(w.nodes[:seats], item); votes > 0 {
			t.Errorf("%d members vote for it", votes)
		}
	})
	// Only a liar has the certificate, and its tree has the guess alone.
	t.Run("CannotBeLeftOutOfACopy", func(t *testing.T) {
		w, ahead, slow, guess := outrankedGuess(t)
		_, lift := w.lifted(slow, guess, ahead)
		certificate, liar := w.attest(mail.Outbox, slow), w.nodes[seats]
		certificate.Lift = lift
		certificate.Certificate = w.certify(w.genesis.Secrets(w.genesis.Section(slow.stream.Owner(mail.Outbox)).Key), certificate.Digest(w.Network))
		ledger := stream.Open(w.Network, liar.store)
		update := &stream.Update{Box: mail.Inbox, Stream: slow.stream, Messages: guess, Evidence: stream.Evidence{Attestation: certificate}}
		inbox, err := ledger.Apply(update, slow.at)
		w.must("the liar's copy", err)
		record := inbox.Record()
		record.Lift = mail.Lift{}
		ledger.Set(record.Slot(), record)
		w.start(liar)
		w.run(3 * time.Hour)
		for _, n := range w.nodes[seats+1:] {
			if e := w.box(n, mail.Inbox, slow); e.Head == slow.at && e.Lift != lift {
				t.Error("a member has the guess without its lift")
			}
		}
	})
	t.Run("IsAnnouncedForGood", func(t *testing.T) {
		w, ahead, slow, _ := outrankedGuess(t)
		announced, forged := mail.Announce(w.Network, slow.secret, slow.at, ahead+4), mail.SignedRank{Rank: ahead + 6}
		last := w.nodes[seats-1]
		w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
			return to != last.Key || !is[*peer.AskMarks](m)
		}
		for _, top := range []mail.SignedRank{announced, forged} {
			w.call(w.nodes[0], w.marks(w.nodes[0], slow.secret, call.Question{Streams: []mail.Stream{slow.stream}, Floor: 1, Announces: top}))
			w.run(2 * time.Second)
		}
		w.pass = nil
		w.turn(w.nodes[2], core.Leave{})
		w.run(15 * time.Second)
		if top := stream.Open(w.Network, last.store).Past(&slow.stream).Top; top != announced {
			t.Errorf("a member that has missed the announcement has the rank %d", top.Rank)
		}
	})
	t.Run("FollowsTheDestinationsWord", func(t *testing.T) {
		w, ahead, slow, guess := outrankedGuess(t)
		absent := mail.AbsentPosition(1, 7)
		if claimed := w.askReceipt(slow, 7).Position; claimed != absent {
			t.Errorf("before the message has come, the destination attests %v", claimed)
		}
		messages, _ := w.lifted(slow, guess, ahead)
		w.must("the lift", w.try(messages))
		w.run(time.Second)
		if claimed := w.askReceipt(slow, 7).Position; claimed != slow.at {
			t.Errorf("afterwards it attests %v", claimed)
		}
		item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: slow.stream}, Position: absent}
		if votes := w.votesAmong(w.nodes[seats:], item); votes > 0 {
			t.Errorf("%d members say that they lack it", votes)
		}
	})
}

// Both sections have lost three letters, and their sender has gone on in a new stream.
func TestGuessesThatAreHandedBack(t *testing.T) {
	t.Parallel()
	w, erin := newNetwork(t, 1), application("erin", 3)
	sender := application("sender", 0)
	lost, later := w.from(sender, erin, "a"), w.from(sender, erin, "b")
	old := slices.Concat(w.guessed(lost, 0), w.guessed(lost, time.Millisecond), w.guessed(lost, 2*time.Millisecond))
	w.must("the later letter", w.try(w.guessed(later, time.Second)))
	w.run(10 * time.Second)
	far := w.nodes[seats]
	w.send(far.Key, w.nodes[0].Key, &peer.Resend{Messages: old})
	if w.run(time.Minute); w.box(far, mail.Inbox, lost).Head.Number != 2 {
		t.Errorf("while the later letter is unread, %d letters have come back", w.box(far, mail.Inbox, lost).Head.Number)
	}
	item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: lost.stream}, Position: mail.DrainedPosition(lost.at, 0)}
	if votes := w.votesAmong(w.nodes[seats:], item); votes > 0 {
		t.Errorf("%d members say that it is read", votes)
	}
	w.acknowledge(erin, later)
	if w.run(2 * time.Minute); w.recordedAt(w.nodes[seats:], lost) < seats {
		t.Error("the last letter has not come back")
	}
}
