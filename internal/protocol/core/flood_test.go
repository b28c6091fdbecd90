package core_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

const (
	smallDisk, smallMailbox = 16 << 20, 1 << 20
	// A message of this size, its box and its share of a tree take about 18 KiB.
	floodSize = 16 << 10
)

// cramped starts two sections whose nodes have little room.
func cramped(t *testing.T, mailbox int64) *network {
	w := newNetwork(t, 1)
	w.disk, w.mailbox = smallDisk, mailbox
	return w.restart().warm()
}

func (w *network) restart() *network {
	for _, n := range w.nodes {
		w.start(n)
	}
	w.run(10 * time.Second)
	return w
}

// from returns a writer of a new stream between two identities.
func (w *network) from(sender, to *quorum.Secret, nonce string) *writer {
	s := w.writer(0)
	s.secret, s.stream.Sender, s.stream.Recipient = sender, sender.Public(), mail.AddressOf(to.Public())
	copy(s.stream.Nonce[:], nonce)
	return &s
}

func identity(name string, i int, bits byte) *quorum.Secret {
	return application(name+string(rune(i)), bits)
}

// try hands messages to each member of their section in turn, as a client does, until one has them delivered.
func (w *network) try(messages []mail.Message) (err error) {
	section := int(mail.AddressOf(messages[0].Stream.Sender)[0] >> 7)
	for _, member := range w.nodes[section*seats:][:seats] {
		id := w.call(member, call.Send{Messages: messages})
		if w.run(10 * time.Millisecond); w.outcome(id) != nil && !has[call.Refused](w, id) {
			w.run(3 * time.Second)
		}
		if err = w.outcome(id); err == nil {
			break
		}
	}
	return err
}

func (w *network) must(what string, err error) {
	if w.Helper(); err != nil {
		w.Fatalf("%s: %v", what, err)
	}
}

func (w *network) acknowledge(recipient *quorum.Secret, s *writer) {
	ack := mail.NewAck(w.Network, recipient, s.stream, s.at)
	for _, member := range w.nodes[seats:] {
		w.call(member, call.Acknowledge{Acks: []mail.Ack{ack}})
	}
}

// fits checks that every node keeps to its allowance, by the bytes in its store.
func (w *network) fits() {
	w.Helper()
	for i, n := range w.nodes {
		size := 0
		n.store.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
			size += len(key) + len(value)
			return true
		})
		if w.Logf("node %d has %d KiB", i, size>>10); size > smallDisk {
			w.Errorf("node %d has %d KiB on a disk of %d", i, size>>10, smallDisk>>10)
		}
	}
}

func TestAStrangerFillsOnlyItsOwnShareOfAMailbox(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallMailbox), application("erin", 3)
	friend, spammer := w.from(application("friend", 0), erin, ""), application("spammer", 0)
	w.must("the friend's first", w.try(friend.write(1, 100)))
	var spam []*writer
	for i := 0; ; i++ { // with a new stream each time
		s := w.from(spammer, erin, string(rune(i)))
		if err := w.try(s.write(1, floodSize)); errors.Is(err, mail.ErrMailboxFull) {
			break
		} else if spam = append(spam, s); err != nil || len(spam)*floodSize > smallMailbox {
			t.Fatalf("the spammer's message %d got: %v", len(spam), err)
		}
	}
	for range 20 {
		w.must("the friend, into the full mailbox", w.try(friend.write(1, floodSize)))
	}
	w.must("a newcomer", w.try(w.from(application("newcomer", 0), erin, "").write(1, mail.MaxPayload)))
	for _, s := range spam {
		w.acknowledge(erin, s)
	}
	w.run(3 * time.Second)
	w.must("the spammer, once its mail has been read", w.try(spam[0].write(1, floodSize)))
}

// flood has fresh identities write one message each, and returns the streams of those that were delivered.
func (w *network) flood(count int, to *quorum.Secret) (delivered []*writer) {
	for i := range count {
		s := w.from(identity("stranger", i, 0), to, "")
		if err := w.try(s.write(1, floodSize)); err == nil {
			delivered = append(delivered, s)
		} else if !errors.Is(err, mail.ErrMailboxFull) {
			w.Fatalf("stranger %d: %v", i, err)
		}
	}
	return delivered
}

func TestAThousandFreshIdentitiesTakeOnlyTheSpareRoom(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallMailbox), application("erin", 3)
	friend, invited := w.from(application("friend", 0), erin, ""), application("invited", 0)
	w.must("the friend's first", w.try(friend.write(1, 100)))
	w.acknowledge(erin, friend)
	spam := w.flood(1000, erin)
	if taken := len(spam) * floodSize; taken < smallDisk/4 || taken > smallDisk/2 {
		t.Errorf("the strangers have %d KiB", taken>>10)
	}
	t.Logf("%d strangers got in", len(spam))
	w.fits()
	for _, when := range []string{"in the flood", "after a restart"} {
		for range 3 {
			w.must("the friend, "+when, w.try(friend.write(1, mail.MaxPayload)))
			w.acknowledge(erin, friend)
		}
		w.must("mail out of the flooded section, "+when, w.try(w.from(erin, friend.secret, when).write(1, 100)))
		w.restart()
	}

	w.must("the friend, so that its section hears of the flood again", w.try(friend.write(1, 1)))
	first := w.from(invited, erin, "").write(1, 100)
	if err := w.try(first); !errors.Is(err, mail.ErrMailboxFull) {
		t.Errorf("one more stranger got: %v", err)
	}
	w.must("a rule", w.try(w.from(erin, erin, mail.RuleNonce).say(mail.Rule{Sender: invited.Public()})))
	w.run(3 * time.Second)
	w.must("a stranger that the recipient allows", w.try(first))

	for _, s := range spam {
		w.acknowledge(erin, s)
	}
	w.must("a stranger, once the flood has been discarded", w.try(w.from(application("late", 0), erin, "").write(1, 100)))
}

func (s *writer) say(rule mail.Rule) []mail.Message {
	var m mail.Message
	m, s.at = mail.NewMessage(s.net, s.secret, s.stream, s.at, rule.Payload())
	return []mail.Message{m}
}

// They become known while there is room, and then each hands over a long run.
func TestKnownSendersCannotTakeOneAnothersShares(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallDisk), application("erin", 3)
	friend := w.from(application("friend", 0), erin, "")
	w.must("the friend's first", w.try(friend.write(1, 100)))
	var sleepers []*writer
	for i := range 16 {
		sleepers = append(sleepers, w.from(identity("sleeper", i, 0), erin, ""))
		w.must("a sleeper's first", w.try(sleepers[i].write(1, 1)))
		w.acknowledge(erin, sleepers[i])
	}
	w.flood(400, erin)
	for _, s := range sleepers {
		if err := w.try(s.write(mail.WindowBytes/floodSize, floodSize)); !errors.Is(err, mail.ErrMailboxFull) {
			t.Fatalf("a sleeper's run got: %v", err)
		}
	}
	w.fits()
	w.acknowledge(erin, friend)
	// A run that is longer than the share goes in parts, as the recipient reads.
	run, parts := friend.write(8, floodSize), 1
	for ; w.try(run) != nil; parts++ {
		read := *friend
		read.at = stream.Open(w.Network, w.nodes[seats].store).Get(mail.Inbox, friend.stream).Head
		if w.acknowledge(erin, &read); parts > len(run) {
			t.Fatalf("the friend's run has come only as far as %d", read.at.Number)
		}
		w.run(3 * time.Second)
	}
	if parts == 1 {
		t.Error("the run went whole")
	}
}

// The member proposes straight to its fellows, and so passes no entrance.
func TestAHostileMemberCannotFillAnotherSectionsDisks(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallMailbox), application("erin", 3)
	friend := w.from(application("friend", 0), erin, "")
	w.must("the friend's first", w.try(friend.write(1, 100)))
	w.acknowledge(erin, friend)
	var spam []*writer
	for i := range 2 * smallDisk / (256 << 10) {
		s := w.from(identity("stranger", i, 0), erin, "")
		w.stuff(s)
		spam = append(spam, s)
	}
	w.fits()
	if w.status(w.nodes[0]).Held == 0 {
		t.Error("no mail was turned away")
	}
	letter := friend.write(1, 100)
	knownbug.Expect(t, "DX4", "mailbox is full", w.try(letter))
	for _, s := range spam {
		w.acknowledge(erin, s)
	}
	if w.run(30 * time.Second); w.status(w.nodes[0]).Held > 0 {
		t.Error("what was turned away has not been delivered, now that there is room")
	}
	w.must("the friend", w.try(letter))
}

func TestMailThatIsTurnedAwayOpensNoCircuitBreaker(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallMailbox), application("erin", 3)
	friend := w.from(application("friend", 0), erin, "")
	w.must("the friend's first", w.try(friend.write(1, 100)))
	w.acknowledge(erin, friend)
	w.fillFromNear(erin, smallDisk*5/8/mail.WindowBytes)
	held := w.call(w.nodes[0], call.Send{Messages: w.from(application("stranger", 0), erin, "").write(200, 1)})
	if w.run(5 * time.Second); !has[call.Accepted](w, held) || has[call.Delivered](w, held) {
		t.Fatalf("the stranger was told %v", w.events[held])
	}
	id := w.call(w.nodes[0], call.Send{Messages: friend.write(1, 100)})
	if w.run(time.Second / 2); !errors.Is(w.outcome(id), mail.ErrMailboxFull) {
		t.Errorf("the friend was not told at once that there is no room: %v", w.events[id])
	}
}

func TestOneMemberOfTheDestinationCannotKeepMailOut(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallMailbox), application("erin", 3)
	friend, liar, lies := w.from(application("friend", 0), erin, ""), w.nodes[seats], 0
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if room, ok := m.(*peer.Room); ok && from == liar {
			room.Bytes, lies = 0, lies+1
		}
		return true
	}
	w.must("the friend's first", w.try(friend.write(1, 100)))
	w.flood(400, erin)
	for lies = 0; lies < 5; {
		w.acknowledge(erin, friend)
		m := friend.write(1, 100)
		if w.try(m) != nil {
			w.run(3 * time.Second)
			w.must("the friend", w.try(m))
		}
	}
}

func TestAnUnansweredInquiryCallsNoMailboxFull(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallMailbox), application("erin", 3)
	friend := w.from(application("friend", 0), erin, "")
	w.must("the friend's first", w.try(friend.write(1, 100)))
	w.flood(400, erin)
	w.acknowledge(erin, friend)
	w.run(5 * time.Second)
	silent := true
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !silent || !is[*peer.Room](m) }
	letter := friend.write(1, 100)
	if err := w.try(letter); !errors.Is(err, mail.ErrOverloaded) || errors.Is(err, mail.ErrMailboxFull) {
		t.Errorf("the friend has room, and was told: %v", err)
	}
	silent = false
	w.must("the friend, once the section answers", w.try(letter))
}

func TestAnAnswerOutlastsAWaitForTheWindow(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallMailbox), application("erin", 3)
	leader, friend := w.nodes[0], w.from(application("friend", 0), erin, "")
	w.must("the friend's first", w.try(friend.write(1, 100)))
	w.flood(400, erin)
	w.acknowledge(erin, friend)
	w.run(5 * time.Second)
	var answers []*peer.Room
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if room, ok := m.(*peer.Room); ok {
			answers = append(answers, room)
		}
		return !is[*peer.Room](m) && !is[*peer.Vote](m)
	}
	id := w.call(leader, call.Send{Messages: friend.write(1, 100)})
	w.run(0)
	w.call(leader, call.Send{Messages: w.from(friend.secret, friend.secret, "").write(mail.Window, 1)}) // which fills the window
	w.tell(leader, w.nodes[seats].Key, answers[0])
	w.run(3 * time.Second)
	w.pass = dropping[*peer.Room]()
	if w.run(3 * time.Second); w.outcome(id) != nil {
		t.Errorf("with no more inquiries answered: %v", w.outcome(id))
	}
}

func TestARelayCannotTakeMailOutOfTheWindow(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	leader, long, next := w.nodes[0], w.writer(0), w.from(application("other", 0), application("near", 0), "")
	var token uint64
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		if greeting, ok := m.(*peer.Greeting); ok {
			token = greeting.Token
		}
		return !is[*peer.Greeting](m)
	}
	w.call(leader, call.Send{Messages: long.write(mail.Window, 1)})
	w.run(timeout / 4)
	w.tell(leader, secret("relay").Public(), &peer.Room{Token: token})
	id := w.call(leader, call.Send{Messages: next.write(1, 1)})
	if w.run(timeout / 4); token == 0 || has[call.Accepted](w, id) {
		t.Error("more mail was accepted, though the window is full")
	}
}

func TestAnInquiryNeedsAMessageOfTheSenders(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s, member, asker := w.writer(0), w.nodes[seats], w.nodes[0]
	genuine := mail.Headers(s.write(1, 1)...)[0]
	for salt, header := range []mail.Header{{}, genuine} {
		inquiry := &peer.Inquiry{From: asker.Contact, Stream: s.stream, Header: header}
		answers := w.tell(member, asker.Key, &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(inquiry)}, To: s.stream.Recipient, Salt: uint64(salt)})
		if answered := len(only[*peer.Room](answers)) > 0; answered != (header == genuine) {
			t.Errorf("inquiry %d was answered: %v", salt, answered)
		}
	}
}

// served returns the messages that a member serves to a reader.
func (w *network) served(member *node, request call.Read, reader *quorum.Secret) (messages []mail.Message) {
	w.now = w.now.Add(time.Millisecond)
	request.Pass = mail.NewPass(w.Network, reader, member.Key, w.now)
	id := w.call(member, request)
	w.run(time.Second)
	for _, event := range w.events[id] {
		if served, ok := event.(call.Mail); ok {
			for _, run := range served.Runs {
				messages = append(messages, run.Messages...)
			}
		}
	}
	return messages
}

func TestABlockRefusesOnlyWhatHasNotBeenAccepted(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallMailbox), application("erin", 3)
	pest, friend := w.from(application("pest", 0), erin, ""), w.from(application("friend", 0), erin, "")
	block := w.from(erin, erin, mail.RuleNonce)
	w.must("the rule", w.try(block.say(mail.Rule{Block: true, Sender: pest.secret.Public()})))
	// Nobody else can make a rule for her.
	w.must("another's rule", w.try(w.from(pest.secret, pest.secret, mail.RuleNonce).say(mail.Rule{Block: true, Sender: friend.secret.Public()})))
	w.must("a rule sent to her", w.try(w.from(application("meddler", 0), erin, mail.RuleNonce).say(mail.Rule{Block: true, Sender: friend.secret.Public()})))
	w.run(time.Hour + time.Minute) // and a handover
	w.restart()
	friend, pest = w.from(friend.secret, erin, ""), w.from(pest.secret, erin, "")

	w.must("the pest, before its section has heard", w.try(pest.write(1, 100)))
	second := pest.write(1, 100)
	if err := w.try(second); !errors.Is(err, mail.ErrMailboxFull) {
		t.Errorf("the pest's second message got: %v", err)
	}
	w.must("the friend", w.try(friend.write(1, 100)))
	got := w.served(w.nodes[seats], call.Read{}, erin)
	of := func(s *writer) bool {
		return slices.ContainsFunc(got, func(m mail.Message) bool { return m.Stream == s.stream })
	}
	if len(got) != 3 || !of(pest) || of(block) {
		t.Errorf("the reader got %d messages", len(got))
	}
	w.acknowledge(erin, block)
	w.run(3 * time.Second)
	w.must("the pest, once the rule is gone", w.try(second))
}

// The sender's section hears of a block from the first receipt, so only the window bounds what it accepts.
func TestAWindowOfMailCanFollowABlock(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallMailbox), application("erin", 3)
	pest := w.from(application("pest", 0), erin, "")
	w.must("the rule", w.try(w.from(erin, erin, mail.RuleNonce).say(mail.Rule{Block: true, Sender: pest.secret.Public()})))
	w.must("a whole window", w.try(pest.write(mail.Window, 1)))
	if err := w.try(pest.write(1, 1)); !errors.Is(err, mail.ErrMailboxFull) {
		t.Errorf("the next message got: %v", err)
	}
}

func TestForksFillOnlyTheirPartOfTheDisk(t *testing.T) {
	t.Parallel()
	w, erin := newNetwork(t, 1), application("erin", 3)
	w.disk = smallDisk / 16
	w.restart()
	victim, known := w.nodes[0], w.from(application("known", 0), erin, "")
	w.must("an honest sender's first", w.try(known.write(1, 100)))
	for i := range 1000 {
		s := w.from(identity("cheat", i, 0), erin, "")
		twin := *s
		rivals := mail.Headers(s.write(1, 1)[0], twin.write(1, 2)[0])
		item := peer.Item{Update: stream.Update{Stream: s.stream, Evidence: stream.Evidence{Rivals: rivals}}, Position: s.at}
		w.tell(victim, w.nodes[1].Key, &peer.Propose{Key: w.status(victim).Ref, Items: []peer.Item{item}})
		w.flying = nil
	}
	if forks := w.boxes(victim); forks < 100 || int64(forks)<<10 > w.disk/4 {
		t.Errorf("the member holds %d forks", forks)
	}
	w.must("the honest sender's stream", w.try(known.write(1, 100)))
}

func TestFreshIdentitiesCannotKeepAKnownSenderFromOpeningStreams(t *testing.T) {
	t.Parallel()
	w, erin, known := newNetwork(t, 1), application("erin", 3), application("known", 0)
	w.disk = smallDisk / 16
	for _, n := range w.nodes[:seats] {
		w.start(n)
	}
	w.run(10 * time.Second)
	w.must("the known sender's first", w.try(w.from(known, erin, "first").write(1, 1)))
	for i := 0; !errors.Is(w.try(w.from(identity("stranger", i, 0), erin, "").write(1, 1)), mail.ErrOverloaded); i++ {
		if int64(i)<<10 > w.disk/4 {
			t.Fatalf("%d strangers have opened streams", i)
		}
	}
	w.must("the known sender's next stream", w.try(w.from(known, erin, "next").write(1, 1)))
}

// The fork comes to light in an objection, which is after the messages were charged to someone.
func TestTheBodiesOfAForkedOutboxAreDropped(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	s := w.writer(0)
	before := s
	for _, voter := range w.nodes[1:seats] {
		w.fork(voter, before)
	}
	w.call(w.nodes[0], call.Send{Messages: s.write(8, mail.MaxPayload)})
	w.run(time.Second)
	if e := stream.Open(w.Network, w.nodes[0].store).Get(mail.Outbox, s.stream); !e.Forked || e.Bytes > 0 {
		t.Errorf("the outbox holds %d bytes, and is forked: %v", e.Bytes, e.Forked)
	}
}

func (w *network) boxes(n *node) (count int) {
	stream.Open(w.Network, n.store).Each(w.status(n).Ref.Prefix, func(stream.Slot, *stream.Entry) bool {
		count++
		return true
	})
	return count
}

func TestAnIdentityThatHasBlockedItselfCanStillMakeRules(t *testing.T) {
	t.Parallel()
	w, erin := cramped(t, smallMailbox), application("erin", 3)
	rule := func(nonce string, rule mail.Rule) {
		t.Helper()
		w.must("a rule", w.try(w.from(erin, erin, mail.RuleNonce+nonce).say(rule)))
	}
	notes := w.from(erin, erin, "")
	rule("1", mail.Rule{Block: true, Sender: erin.Public()})
	rule("2", mail.Rule{Sender: application("friend", 0).Public()})
	w.must("a note, before the section has heard", w.try(notes.write(1, 100)))
	second := notes.write(1, 100)
	for _, nonce := range []string{"3", "4"} {
		if err := w.try(second); !errors.Is(err, mail.ErrMailboxFull) {
			t.Errorf("the second note got: %v", err)
		}
		rule(nonce, mail.Rule{Block: true, Sender: application("pest", 0).Public()})
	}
}
