package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A liar has a true lift of the sender's, and puts it where it does not belong.
func TestMisplacedLift(t *testing.T) {
	t.Parallel()
	t.Run("DoesNotRaiseAnotherStreamsMail", func(t *testing.T) {
		w, ahead, slow, guess := outrankedGuess(t)
		_, lift := w.lifted(slow, guess, ahead)
		earlier := w.writer(0)
		earlier.at = w.box(w.nodes[seats], mail.Inbox, &earlier).Head
		for box, section := range map[mail.Box][]*node{mail.Outbox: w.nodes[:seats], mail.Inbox: w.nodes[seats:]} {
			item := outboxItem(&earlier, nil, lift)
			item.Box, item.Full = box, box == mail.Inbox
			if votes := w.votesAmong(section, item); votes > 0 || w.box(section[0], box, &earlier).Lift == lift {
				t.Errorf("%d members sign for box %d with it", votes, box)
			}
		}
	})
	t.Run("DoesNotDisplaceTheTrueOne", func(t *testing.T) {
		w, ahead, slow, guess := outrankedGuess(t)
		messages, lift := w.lifted(slow, guess, ahead)
		w.must("the lift", w.try(messages))
		w.must("the next message", w.try(w.ranked(slow, lift.Rank+1).Messages))
		w.run(time.Second)
		item := outboxItem(slow, nil, lift)
		item.Box, item.Full, item.Lift.Number = mail.Inbox, true, 2
		if votes := w.votesAmong(w.nodes[seats:], item); votes > 0 || w.box(w.nodes[seats], mail.Inbox, slow).Lift != lift {
			t.Errorf("%d members sign a claim that leaves the guess bare", votes)
		}
	})
	t.Run("IsNotCopiedFromARecord", func(t *testing.T) {
		w, ahead, slow, guess := outrankedGuess(t)
		messages, lift := w.lifted(slow, guess, ahead)
		w.must("the lift", w.try(messages))
		w.must("the next message", w.try(w.ranked(slow, lift.Rank+1).Messages))
		w.run(time.Second)
		liar := w.nodes[seats]
		record := w.box(liar, mail.Inbox, slow).Record()
		record.Lift.Number = 2
		stream.Open(w.Network, liar.store).Set(record.Slot(), record)
		w.start(liar)
		w.run(3 * time.Hour)
		for _, n := range w.nodes[seats+1:] {
			if e := w.box(n, mail.Inbox, slow); e.Lift != lift {
				t.Errorf("a member has a lift for message %d", e.Lift.Number)
			}
		}
	})
}

// A liar has the destination's claim for another nonce, and shows that to a member as soon as a sender asks it.
func TestAnOldClaimEndsNoQuestionAboutALift(t *testing.T) {
	t.Parallel()
	w, _, slow, _ := outrankedGuess(t)
	member, old := w.nodes[1], w.askReceipt(slow, 7)
	pass := mail.NewPass(w.Network, slow.secret, member.Key, w.now)
	id := w.call(member, call.Receipt{Stream: slow.stream, Number: 1, Pass: pass, Absent: 9})
	w.turn(member, core.Frame{From: w.nodes[seats].Key, Data: peer.Encode(&peer.Recertified{Attestation: old})})
	w.run(time.Second)
	w.must("the question", w.outcome(id))
}

// The voter knows the key of the item's clearance, and not that of its receipt.
func TestAClearanceDoesNotStandForTheKeyThatIsMissing(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s := w.writer(0)
	s.write(1, 1)
	item := outboxItem(&s, nil, mail.Lift{})
	item.Clearance, item.Attestation = w.attest(mail.Outbox, &s), w.attest(mail.Inbox, &s)
	item.Attestation.Key.Generation, item.Attestation.Key.ID = 9, quorum.Hash{1}
	m, _ := w.attempt(w.status(w.nodes[0]).Ref, seats, item)
	declines := record[*peer.Decline](w, w.nodes[0])
	w.send(w.nodes[1].Key, w.nodes[0].Key, m)
	if w.run(time.Second); len(*declines) != 1 {
		t.Errorf("it has declined %d times", len(*declines))
	}
}

// A liar has had mail accepted that it does not carry, and shows the voters a later client's lower guess.
func TestAFirstGuessIsNotClearedBeforeAcceptedMailIsRead(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	fast, slow, near := w.writer(0), w.writer(1), w.nodes[:seats]
	accepted := w.guessed(&fast, time.Minute)
	w.hostileAcceptance(near[seats-1], near[:seats-1], stream.Update{Stream: fast.stream, Messages: accepted}, fast.at)
	item, claimed := outboxItem(&slow, w.guessed(&slow, 0), mail.Lift{}), slow
	item.Position, claimed.at = slow.at, mail.DrainedPosition(slow.at, 0)
	drained := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: slow.stream}, Position: claimed.at}
	if votes := w.votesAmong(w.nodes[seats:], drained); votes < seats-1 {
		t.Fatalf("%d members say that nothing has come", votes)
	}
	item.Clearance = w.attest(mail.Inbox, &claimed)
	if votes := w.votesAmong(near, item); votes > 0 {
		t.Errorf("%d members vote for it before the accepted mail has arrived", votes)
	}
	w.must("the accepted mail", w.try(accepted))
	w.run(time.Second)
	if votes := w.votesAmong(near, item); votes > 0 {
		t.Errorf("%d members vote for it while the accepted mail is unread", votes)
	}
}

func TestAbandonedFirstGuessesLeaveTheirOutboxes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		guesses string
		closed  bool
	}{"two at once": {"bc", false}, "in a section that has closed a stream": {"b", true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, erin, sender := newNetwork(t, 1), application("erin", 3), application("sender", 0)
			if c.closed {
				for _, n := range w.nodes[:seats] {
					stream.Open(w.Network, n.store).Closure.SetHorizon(stream.Horizon{Pruned: 1}, quorum.Hash{})
				}
				w.startAll(w.nodes[:seats])
				w.run(10 * time.Second)
			}
			fast := w.from(sender, erin, "a")
			w.must("the earlier message", w.try(w.guessed(fast, time.Minute)))
			var abandoned []*writer
			for _, nonce := range c.guesses {
				slow := w.from(sender, erin, string(nonce))
				guess := w.guessed(slow, 0)
				w.votesAmong(w.nodes[:seats], outboxItem(slow, guess, mail.Lift{}))
				abandoned = append(abandoned, slow)
			}
			w.acknowledge(erin, fast)
			for range abandoned {
				w.run(2 * time.Minute)
				for _, slow := range abandoned {
					w.acknowledge(erin, slow)
				}
			}
			for _, slow := range abandoned {
				if w.box(w.nodes[0], mail.Outbox, slow).Released != slow.at {
					t.Error("an outbox still holds its guess")
				}
			}
		})
	}
}

// Any member may have the section sign that a message is absent. This one tries streams until its question about
// closing them reads like that claim. The section is not short of room.
func TestAClaimOfAbsenceIsNoQuestionAboutClosing(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	name := w.writer(0).stream
	item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: name}}
	for i, absent := 0, false; i < 4096 && !absent; i++ {
		padding := mail.Stream{Nonce: [8]byte{byte(i), byte(i >> 8)}}
		item.Position = (&peer.AskClose{Streams: []mail.Stream{name, padding}}).Position(w.Network)
		_, absent = item.Position.Absent()
	}
	if votes := w.votesAmong(w.nodes[seats:], item); votes > 0 {
		t.Errorf("%d members sign it", votes)
	}
}

// The source holds the guess's body when its lift comes.
func TestALiftReachesASequel(t *testing.T) {
	t.Parallel()
	w, slow := losingALetter(t)
	fast, lost := w.writer(1), slow.at
	ahead := w.guessed(&fast, time.Minute)
	w.must("the faster clock's message", w.try(ahead))
	guess := w.guessed(&slow, 0)
	w.votesAmong(w.nodes[:seats], outboxItem(&slow, guess, mail.Lift{}))
	messages, lift := w.lifted(&slow, guess, ahead[0].Rank)
	w.call(w.nodes[0], call.Send{Messages: messages})
	w.run(3 * time.Minute)
	for _, n := range w.nodes[seats:] {
		held := stream.Open(w.Network, n.store).First(w.box(n, mail.Inbox, inSequel(slow, lost)), 0, 1, 1)
		if len(held) != 1 || held[0].Rank != lift.Rank {
			t.Errorf("a member holds %d messages, and not the lift", len(held))
		}
	}
}

// The sim package has the test with a reader.
func TestASequelsClaimsCarryTheLift(t *testing.T) {
	t.Parallel()
	w, slow := losingALetter(t)
	fast, lost := w.writer(1), slow.at
	ahead := w.guessed(&fast, time.Minute)
	w.must("the faster clock's message", w.try(ahead))
	messages, lift := w.lifted(&slow, w.guessed(&slow, 0), ahead[0].Rank)
	id := w.call(w.nodes[0], call.Send{Messages: messages})
	w.run(3 * time.Minute)
	sequel := inSequel(slow, lost)
	if run := w.servedRun(w.nodes[seats], sequel.stream); run.Attestation.Lift != lift {
		t.Error("a reader is served no lift")
	}
	if events := w.events[id]; events[len(events)-1].(call.Delivered).Attestation.Lift != lift {
		t.Error("the receipt says that the guess has stood")
	}
	for name, bare := range map[string]peer.Item{
		"the sequel":      {Update: stream.Update{Box: mail.Inbox, Stream: sequel.stream}, Position: sequel.at, Full: true},
		"the receipt":     {Update: stream.Update{Box: mail.Inbox, Stream: slow.stream}, Position: slow.at, Full: true},
		"its certificate": {Update: stream.Update{Stream: sequel.stream}, Position: sequel.at, Provisional: true, ByDestination: true},
	} {
		lifted := bare
		lifted.Lift = lift
		if without, with := w.votesAmong(w.nodes[seats:], bare), w.votesAmong(w.nodes[seats:], lifted); without > 0 || with < seats-1 {
			t.Errorf("%d members sign for %s without the lift, and %d with it", without, name, with)
		}
	}
}

// servedRun returns the first run of a stream that a member gives its recipient.
func (w *network) servedRun(member *node, name mail.Stream) call.Run {
	w.Helper()
	id := w.call(member, call.Read{Pass: mail.NewPass(w.Network, application("recipient", 3), member.Key, w.now)})
	for range 10 {
		w.run(3 * time.Second)
		w.turn(member, core.Call{ID: id, Request: call.More{}})
	}
	for _, event := range w.events[id] {
		m, _ := event.(call.Mail)
		for _, run := range m.Runs {
			if run.Attestation.Stream == name {
				return run
			}
		}
	}
	w.Fatal("the member does not serve the stream")
	return call.Run{}
}

// Such a guess may have been sent after the refounding, by a slow clock.
func TestVotersCheckAGuessFromJustBeforeARefounding(t *testing.T) {
	t.Parallel()
	w, _, slow, guess := outrankedGuess(t)
	ledger, box := stream.Open(w.Network, w.nodes[0].store), w.box(w.nodes[0], mail.Outbox, slow)
	for age, want := range map[time.Duration]bool{2 * w.Params.Skew: true, 2*w.Params.Skew + time.Second: false} {
		if ledger.Guesses.RefutesRun(box, guess, w.now.Add(age)) != want {
			t.Errorf("a guess from %v before it is refuted: %v", age, !want)
		}
	}
}
