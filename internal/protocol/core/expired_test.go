package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// reviveAll does what `lanternet checkpoint` does for every section that shows a renewal.
func (w *network) reviveAll() {
	w.confirmRenewals()
	w.run(time.Minute)
}

func (w *network) confirmRenewals() {
	anchor := w.genesis.Anchor(w.nodes[0].Key)
	for _, n := range w.nodes {
		if renewal := w.status(n).Renewal; renewal != nil {
			signed := w.certify([]*quorum.Secret{anchor}, chain.CheckpointDigest(w.Network, *renewal))
			for _, to := range w.nodes {
				w.call(to, call.Revive{Checkpoint: chain.Checkpoint{For: *renewal, Under: w.LatestID(), Certificate: signed}})
			}
		}
	}
}

// A message is accepted, and the network then stops for three weeks before it is delivered. The attacker has one seat in
// the sender's section, and the secrets of the key that the recipient's section had then, which expired three weeks ago.
func TestARevivedSectionTakesNoReceiptUnderAKeyThatExpiredWeeksAgo(t *testing.T) {
	t.Parallel()
	for name, forges := range map[string]bool{"nobody forges": false, "one member forges": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 2)
			home, far := w.nodes[:seats], w.nodes[3*seats:]
			hostile, slow := home[seats-1], home[seats-2]
			for _, n := range far {
				n.machine = nil
			}
			s := w.writer(0)
			id := w.call(home[0], call.Send{Messages: s.write(1, 1)})
			if w.run(2 * time.Second); !has[call.Accepted](w, id) {
				t.Fatalf("not accepted: %v", w.events[id])
			}
			for _, n := range w.nodes {
				n.machine = nil
			}
			w.run(3 * 7 * 24 * time.Hour)

			if forges { // it runs the ordinary code on a ledger that it has doctored
				forged := w.attest(mail.Inbox, &s)
				_, _ = stream.Open(w.Network, hostile.store).Apply(&stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: forged}}, s.at)
			}
			// Its report need only come before one honest member's.
			w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool { return from != slow || !is[*peer.Report](m) }
			for _, n := range w.nodes {
				w.start(n)
			}
			w.run(2 * time.Minute)
			w.pass = nil
			w.reviveAll()
			w.run(5 * time.Minute)
			if stage := w.status(home[0]).Stage; stage != call.Member {
				t.Fatalf("the section is not revived: %v", stage)
			}

			holders, recorded := 0, 0
			for _, n := range home {
				if stream.Open(w.Network, n.store).Get(mail.Outbox, s.stream).Held() > 0 {
					holders++
				}
			}
			for _, n := range far {
				if stream.Open(w.Network, n.store).Get(mail.Inbox, s.stream).Head.Number == 1 {
					recorded++
				}
			}
			if holders == 0 && recorded == 0 {
				t.Error("an accepted message is in no outbox and in no inbox")
			}
			t.Logf("%d outboxes hold it, and %d inboxes", holders, recorded)
		})
	}
}

// The same with no outage in the sender's section, which hands over every hour. The recipient's section is down, and its key has expired.
func TestAHandoverTakesNoReceiptUnderAKeyThatHasJustExpired(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	home, old := w.nodes[:seats], w.genesis.Sections[3].Key
	hostile, slow := home[seats-1], home[seats-2]
	for _, n := range w.nodes[3*seats:] {
		n.machine = nil
	}
	w.run(old.Expiry(w.Network).Add(-5 * time.Minute).Sub(w.now))
	s := w.writer(0)
	id := w.call(home[0], call.Send{Messages: s.write(1, 1)})
	if w.run(5*time.Minute + w.Params.Skew + time.Second); !has[call.Accepted](w, id) {
		t.Fatalf("not accepted: %v", w.events[id])
	}
	before, forged := w.status(home[0]).Ref, w.attest(mail.Inbox, &s)
	_, _ = stream.Open(w.Network, hostile.store).Apply(&stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: forged}}, s.at)
	w.start(hostile)
	late := 0 // one honest member's first report is lost
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if from == slow && is[*peer.Report](m) {
			late++
			return late > 1
		}
		return true
	}
	if w.run(w.Params.Renewal); w.status(home[0]).Ref == before {
		t.Fatal("there was no handover")
	}
	for _, n := range home[:seats-1] {
		if stream.Open(w.Network, n.store).Get(mail.Outbox, s.stream).Held() == 0 {
			t.Fatalf("an honest member dropped an accepted, undelivered message on the word of %v", forged.Key)
		}
	}
}

// The member stops just as it has accepted a link, before it has activated. Weeks later all the members of the parent lie to it.
func TestAFirstActivationUnderAnExpiredKeyBelievesNobody(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, s := w.nodes[1], w.writer(0)
	parent := w.status(victim)
	link := w.link(victim, chain.Statement{Birth: w.now, Roots: [2]quorum.Hash{parent.Key.Root}})
	for _, n := range w.nodes {
		n.machine = nil
	}
	verifier, err := chain.NewVerifier(w.Network, victim.store)
	if err == nil {
		err = verifier.Adopt([]chain.Link{link.Link})
	}
	if err != nil {
		t.Fatal(err)
	}
	w.run(3 * 7 * 24 * time.Hour)
	s.at = mail.Position{Number: 1000}
	facade, shown := attack.NewFacade(kv.NewMemory()), false
	facade.Add(&stream.Record{Summary: stream.Summary{Stream: s.stream, Head: s.at, Released: s.at}},
		stream.Update{Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}})
	w.pass = func(_ *node, to quorum.PublicKey, message peer.Message) bool {
		switch m := message.(type) {
		case *peer.Compare:
			w.send(to, victim.Key, &peer.Contents{Session: m.Session, Root: facade.Over(quorum.Hash{})})
		case *peer.Fetch:
			shown = shown || len(m.Boxes) > 0
			w.send(to, victim.Key, facade.Answer(m))
		}
		return false
	}
	w.start(victim)
	w.run(3 * time.Minute)
	status, e := w.status(victim), stream.Open(w.Network, victim.store).Get(mail.Outbox, s.stream)
	if !shown || e.Released.Number != 0 || status.Stage != call.Expired || status.Ref == parent.Ref {
		t.Errorf("the member is %v at %v, and believes that %d messages were delivered (shown the receipt: %v)", status.Stage, status.Ref, e.Released.Number, shown)
	}
}

// The anchor is alone with whoever kept the newest key on its disk. That offers it a false successor, and asks for both to be signed.
func TestAnAnchorWithAnOldOrEmptyDiskSignsNoFalseOrExpiredKey(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		away          time.Duration
		empty, signed bool
	}{
		"control":    {away: time.Minute, signed: true},
		"old disk":   {away: 7 * time.Hour},
		"empty disk": {away: 7 * time.Hour, empty: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t, 1)
			anchor, liar := w.nodes[0], w.nodes[1]
			old := w.status(anchor).Key
			for _, n := range w.nodes {
				n.machine = nil
			}
			if w.run(c.away); c.empty {
				anchor.store, old = kv.NewMemory(), *w.Genesis()
			}
			link := chain.Link{Statement: chain.Statement{Parent: old.ID(w.Network), Birth: w.now}}
			link.Certificate = w.certify(w.genesis.Secrets(&old), link.Digest(w.Network))
			children, err := link.Apply(w.Network, &old)
			if err != nil {
				t.Fatal(err)
			}
			fake, votes, asked := children[0].Ref(w.Network), 0, false
			w.pass = func(_ *node, to quorum.PublicKey, message peer.Message) bool {
				switch m := message.(type) {
				case *peer.AnchorVote:
					votes++
				case *peer.Ask:
					asked = true
					w.send(to, anchor.Key, &peer.Tell{ID: m.ID, Key: fake, Proof: chain.Proof{Links: []chain.Link{link}}})
				}
				return false
			}
			w.start(anchor)
			for range 30 {
				w.send(liar.Key, anchor.Key, &peer.Linked{Link: link}, &peer.AskAnchor{For: fake}, &peer.AskAnchor{For: old.Ref(w.Network)})
				w.run(2 * time.Second)
			}
			if !asked || (votes > 0) != c.signed {
				t.Errorf("it signed %d times (it asked for links: %v)", votes, asked)
			}
		})
	}
}

// lapse is a section of 25 that has one stream's mail for a section that is down, and is about to stop for so long that both keys expire.
type lapse struct {
	*network
	home  []*node
	dying []*node // who live only until the others have caught up
	writer
	messages  []mail.Message
	positions []mail.Position
}

func newLapse(t *testing.T) *lapse {
	l := &lapse{network: newRealNetwork(t, 1, 1)}
	l.home, l.writer = l.nodes[:realSeats], l.network.writer(0)
	l.run(10 * time.Second)
	stop(l.nodes)
	l.positions = []mail.Position{{}}
	for range 10 {
		l.messages = append(l.messages, l.write(1, 1)...)
		l.positions = append(l.positions, l.at)
	}
	return l
}

// hold gives some members the messages up to a number, and the far section's receipt for a position.
func (l *lapse) hold(members []*node, head int, released mail.Position) {
	at := l.writer
	at.at = released
	receipt := l.attest(mail.Inbox, &at)
	for _, n := range members {
		ledger := stream.Open(l.Network, n.store)
		if released.Number > 0 {
			_, _ = ledger.Apply(&stream.Update{Stream: l.stream, Evidence: stream.Evidence{Attestation: receipt}}, released)
		}
		if _, err := ledger.Apply(&stream.Update{Stream: l.stream, Messages: l.messages[:head]}, mail.Position{}); err != nil {
			l.Fatal(err)
		}
	}
}

// Receipts that were good when they were stored have expired by the handover, and each member has got to another point. The
// section must be revived with its undelivered mail, whatever a third do who have the expired key, and whether or not they go on to vote.
func TestReceiptsThatHaveExpiredNeitherEraseMailNorStopAHandover(t *testing.T) {
	t.Parallel()
	// Each script returns the number up to which mail has truly been delivered, and who is hostile.
	for name, script := range map[string]func(l *lapse) (delivered uint64, hostile []*node){
		"one has a genuine receipt, and eight die": func(l *lapse) (uint64, []*node) {
			l.hold(l.home[:1], 10, l.positions[7])
			l.hold(l.home[1:9], 7, l.positions[0])
			l.dying = l.home[17:]
			return 7, nil
		},
		"nine have genuine ones, and eight hold what is long delivered": func(l *lapse) (uint64, []*node) {
			for i := range 9 {
				l.hold(l.home[i:i+1], 10, l.positions[5+i%3])
			}
			l.hold(l.home[9:17], 2, l.positions[0])
			l.dying = l.home[17:]
			return 7, nil
		},
		"the messages between are with different members": func(l *lapse) (uint64, []*node) {
			l.hold(l.home[:7], 10, l.positions[7])
			l.hold(l.home[7:8], 7, l.positions[4])
			l.hold(l.home[8:9], 4, l.positions[0])
			l.hold(l.home[9:], 2, l.positions[0])
			return 7, nil
		},
		"a third forge one for all of it": func(l *lapse) (uint64, []*node) {
			l.hold(l.home[:9], 10, l.positions[0])
			l.hold(l.home[17:], 0, l.positions[10])
			return 0, l.home[17:]
		},
		"a third forge one far ahead": func(l *lapse) (uint64, []*node) {
			l.hold(l.home[:9], 10, l.positions[0])
			l.hold(l.home[17:], 0, mail.Position{Number: 1000, Hash: quorum.Hash{1}})
			return 0, l.home[17:]
		},
		"a third forge a rival of a genuine one": func(l *lapse) (uint64, []*node) {
			l.hold(l.home[:9], 10, l.positions[3])
			l.hold(l.home[17:], 0, mail.Position{Number: 3, Hash: quorum.Hash{255, 255, 255, 255}})
			return 3, l.home[17:]
		},
	} {
		for _, vote := range []string{"and vote", "and do not vote"} {
			t.Run(name+", "+vote, func(t *testing.T) {
				t.Parallel()
				l := newLapse(t)
				delivered, hostile := script(l)
				sent := map[*node]bool{}
				l.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
					if slices.Contains(l.dying, from) {
						return is[*peer.Contents](m) || is[*peer.Fetched](m)
					}
					if is[*peer.Report](m) && slices.Contains(l.home[9:17], from) && !sent[from] {
						sent[from] = true
						return false // so that the others' come first
					}
					return vote == "and vote" || !slices.Contains(hostile, from) || !is[*peer.Ballot](m)
				}
				l.run(3 * 7 * 24 * time.Hour)
				for _, n := range slices.Backward(l.home) {
					l.start(n)
				}
				l.run(2 * time.Minute)
				l.nodes = l.home
				l.reviveAll()
				for _, n := range l.home[:17] {
					e := stream.Open(l.Network, n.store).Get(mail.Outbox, l.stream)
					if stage := l.status(n).Stage; stage != call.Member || e.Head != l.at || e.Released.Number > delivered {
						t.Fatalf("%s is %s, and holds the messages after %d up to %d", n.Endpoint, stage, e.Released.Number, e.Head.Number)
					}
				}
			})
		}
	}
}

// The leader itself forges the receipt, and shows the reports of a quorum, with its own as often as it likes.
func TestAMemberVotesForNoStateThatErasesItsMailOnAnExpiredReceipt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		off         time.Duration
		copies      int
		unconfirmed bool // before a message such a receipt needs no witnesses, so only the mail that it erases speaks against it
		votes       bool
	}{
		"control, the key is live": {0, 1, false, true}, "control, as unconfirmed": {0, 1, true, true},
		"it has expired": {7 * time.Hour, 1, false, false}, "it has expired, and is unconfirmed": {7 * time.Hour, 1, true, false},
		"the leader reports twice": {7 * time.Hour, 2, false, false}, "twice, as unconfirmed": {7 * time.Hour, 2, true, false},
	} {
		for held := range 2 {
			t.Run(fmt.Sprint(name, ", before ", held), func(t *testing.T) {
				t.Parallel()
				w := newClosing(t)
				w.seal()
				s := w.writer(0)
				s.at = w.item.Position
				f := attack.NewFacade(w.victim.store)
				summary := stream.Summary{Stream: s.stream, Released: s.at, Doubt: doubtIf(c.unconfirmed)}
				shown := stream.Update{Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}}
				shown.Messages = s.write(held, 1)
				summary.Head = s.at
				f.Add(&stream.Record{Summary: summary}, shown)
				if votes := w.votesAfter(c.off, f, c.copies); votes != c.votes {
					t.Errorf("it votes: %v", votes)
				}
			})
		}
	}
}

// The far section's key has expired, and the member's own has not. It restarts, and one of those with whom it catches up has forged a receipt.
func TestARestartedMemberTakesNoReceiptUnderAnExpiredKey(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	home, old := w.nodes[:seats], w.genesis.Sections[3].Key
	stop(w.nodes[3*seats:])
	w.run(old.Expiry(w.Network).Add(-5 * time.Minute).Sub(w.now))
	s := w.writer(0)
	id := w.call(home[0], call.Send{Messages: s.write(1, 1)})
	if w.run(5*time.Minute + w.Params.Skew + time.Second); !has[call.Accepted](w, id) {
		t.Fatalf("not accepted: %v", w.events[id])
	}
	hostile, forged := home[seats-1], w.attest(mail.Inbox, &s)
	if err := w.reopen(home[0]).Admits(forged); err != nil {
		t.Fatalf("not even a handover would take the receipt: %v", err)
	}
	_, _ = stream.Open(w.Network, hostile.store).Apply(&stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: forged}}, s.at)
	w.start(hostile)
	w.run(10 * time.Second)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from != home[1] || !is[*peer.Contents](m)
	}
	w.start(home[0])
	w.run(10 * time.Second)
	if held := stream.Open(w.Network, home[0].store).Get(mail.Outbox, s.stream).Held(); held != 1 || w.status(home[0]).Stage != call.Member {
		t.Errorf("the member is %s, and holds %d messages", w.status(home[0]).Stage, held)
	}
}

// A message has its receipt, and the network stops for three weeks. Its sender has signed a rival, and the attacker has the expired key of
// the sender's section, and one seat in the recipient's.
func TestAHandoverTakesNoMailUnderAnExpiredKey(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	far := w.nodes[3*seats:]
	hostile, slow := far[seats-1], far[seats-2]
	s, rival := w.writer(0), w.writer(0)
	hostile.machine = nil
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	if w.run(20 * time.Second); w.outcome(id) != nil {
		t.Fatal(w.outcome(id))
	}
	stop(w.nodes)
	w.run(3 * 7 * 24 * time.Hour)
	update := stream.Update{Box: mail.Inbox, Stream: s.stream, Messages: rival.write(2, 2)}
	update.Attestation = w.attest(mail.Outbox, &rival)
	if _, err := stream.Open(w.Network, hostile.store).Apply(&update, rival.at); err != nil {
		t.Fatal(err)
	}
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool { return from != slow || !is[*peer.Report](m) }
	for _, n := range w.nodes {
		w.start(n)
	}
	w.run(2 * time.Minute)
	w.pass = nil
	w.reviveAll()
	if stage := w.status(far[0]).Stage; stage != call.Member {
		t.Fatalf("the section is not revived: %v", stage)
	}
	if ledger := stream.Open(w.Network, far[0].store); !ledger.Holds(ledger.Get(mail.Inbox, s.stream), s.at) {
		t.Error("the message with the receipt has been replaced")
	}
}

// A receipt that was good has expired, and the message after it is accepted. A member then loses its disk. It cannot take that outbox, and must not speak as if it had.
func TestAMemberThatHasForgottenDoesNotPassOverMailBehindAnExpiredReceipt(t *testing.T) {
	t.Parallel()
	t.Run("accepted", func(t *testing.T) { forgetBehindAReceipt(t, true) })
	t.Run("only signed for", func(t *testing.T) { forgetBehindAReceipt(t, false) })
}

func forgetBehindAReceipt(t *testing.T, awaited bool) {
	t.Parallel()
	w := newNetwork(t, 2)
	home, old := w.nodes[:seats], w.genesis.Sections[3].Key
	stop(w.nodes[3*seats:])
	w.run(old.Expiry(w.Network).Add(-6 * time.Minute).Sub(w.now))
	for _, n := range home { // so that no handover puts the receipt in a root
		w.send(home[3].Key, n.Key, w.plea(home[3]))
	}
	w.run(time.Minute)
	s := w.writer(0)
	messages := s.write(1, 1)
	receipt := w.attest(mail.Inbox, &s)
	id := w.call(home[0], call.Send{Messages: append(messages, s.write(1, 1)...)})
	if !awaited {
		w.turn(home[0], core.Call{ID: id, Request: call.Hangup{}})
	}
	w.run(5 * time.Second)
	for _, n := range home {
		w.tell(n, home[0].Key, &peer.Release{Update: stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: receipt}}})
	}
	w.run(5*time.Minute + w.Params.Skew)
	if e := stream.Open(w.Network, home[0].store).Get(mail.Outbox, s.stream); w.promised(id) != awaited || e.Released.Number != 1 {
		t.Fatalf("the message is not accepted, or the receipt is not held: %v", w.events[id])
	}
	victim, key, wiped := home[1], w.status(home[0]).Ref, w.now
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Propose](m) && to == victim.Key || is[*peer.Report](m) && from == home[3] && w.now.Sub(wiped) < time.Minute {
			return false // so that only copying brings it the message, and its report is wanted
		}
		if report, ok := m.(*peer.Report); ok && from == victim && report.Key == key && stream.Open(w.Network, victim.store).Get(mail.Outbox, s.stream).Held() == 0 {
			t.Fatal("it reports a state without the accepted message")
		}
		return true
	}
	w.wipe(victim)
	w.run(time.Minute)
	w.turn(home[2], core.Leave{})
	w.run(time.Minute)
	if held := stream.Open(w.Network, victim.store).Get(mail.Outbox, s.stream).Held(); held != 1 || w.status(victim).Stage != call.Member {
		t.Errorf("after a handover it is %s, and holds %d messages", w.status(victim).Stage, held)
	}
}

// A sender has forked after its second message was accepted. The leader forges a receipt for a rival of the first, which all have released.
func TestAnExpiredReceiptErasesNoAcceptedMailOfAForkedStream(t *testing.T) {
	t.Parallel()
	t.Run("as confirmed", func(t *testing.T) { forgeARivalReceipt(t, false, 0) })
	t.Run("as unconfirmed", func(t *testing.T) { forgeARivalReceipt(t, true, 0) })
	t.Run("as unconfirmed, before a message", func(t *testing.T) { forgeARivalReceipt(t, true, 1) })
}

func forgeARivalReceipt(t *testing.T, unconfirmed bool, held int) {
	t.Parallel()
	w := newClosing(t)
	s, rival := w.writer(0), w.writer(0)
	s.at = w.item.Position
	receipt, second, first := w.attest(mail.Inbox, &s), s.write(1, 1), rival.write(1, 1)
	evidence := stream.Evidence{Attestation: receipt, Rivals: mail.Headers(w.item.Messages[0], first[0])}
	for _, n := range w.holders {
		ledger := stream.Open(w.Network, n.store)
		_, _ = ledger.Apply(&stream.Update{Stream: s.stream, Messages: second, Evidence: evidence}, receipt.Position)
		if e := ledger.Certify(w.attest(mail.Outbox, &s)); e.Certified != s.at || !e.Forked {
			t.Fatalf("the outbox is %+v", e.Summary)
		}
		w.start(n)
	}
	w.run(5 * time.Second)
	w.seal()
	f := attack.NewFacade(w.victim.store)
	evidence.Attestation = w.attest(mail.Inbox, &rival)
	summary := stream.Summary{Stream: s.stream, Released: rival.at, Forked: true, Doubt: doubtIf(unconfirmed)}
	shown := stream.Update{Messages: rival.write(held, 1), Evidence: evidence}
	summary.Head = rival.at
	f.Add(&stream.Record{Summary: summary}, shown)
	if w.votesAfter(7*time.Hour, f, 1) {
		t.Error("a member votes for a state without the accepted message")
	}
}

// The leader forges a certificate for a longer chain than two members have signed a receipt for, and admits that it is unverified.
func TestAMemberVotesForNoHearsayInPlaceOfItsInbox(t *testing.T) {
	t.Parallel()
	for name, rival := range map[string]bool{"control, it extends the inbox": false, "it is a rival": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newClosing(t)
			s := w.writer(1)
			messages := s.write(1, 1)
			update := stream.Update{Box: mail.Inbox, Stream: s.stream, Messages: messages, Evidence: stream.Evidence{Attestation: w.attest(mail.Outbox, &s)}}
			for _, n := range w.holders {
				w.tell(n, w.leader.Key, &peer.Propose{Key: w.key.Ref, Items: []peer.Item{{Update: update, Position: s.at}}})
			}
			w.seal()
			if rival {
				s = w.writer(1)
				messages = s.write(1, 2)
			}
			messages = slices.Concat(messages, s.write(1, 1))
			f := attack.NewFacade(w.victim.store)
			f.Add(&stream.Record{Summary: stream.Summary{Stream: w.item.Stream, Head: w.item.Position}}, w.item.Update)
			record := &stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: s.stream, Head: s.at, Unverified: true}}
			f.Add(record, stream.Update{Messages: messages, Evidence: stream.Evidence{Attestation: w.attest(mail.Outbox, &s)}})
			if votes := w.votesAfter(7*time.Hour, f, 1); votes == rival {
				t.Errorf("it votes: %v", votes)
			}
		})
	}
}

// votesAfter proposes what a facade shows, some time after the seal, with the holders' reports and so many of the leader's own. It reports whether a holder votes for that.
func (c *closing) votesAfter(off time.Duration, f *attack.Facade, copies int) bool {
	state := f.Over(c.empty)
	reports := slices.Repeat([]successor.Reported{c.reported(c.leader, state)}, copies)
	for _, n := range c.holders {
		reports = append(reports, c.reported(n, c.reports[n].State.Root))
	}
	c.now = c.now.Add(off)
	for i := range c.readies { // which are signed afresh for each round
		ready := &c.readies[i]
		ready.Time = chain.Millis(c.now)
		ready.Signature = c.Sign(c.node(ready.Node).secret, ready.Digest(c.Network, c.key.Ref.ID))
	}
	return c.prevotes(c.holders[0], f, renewal(state, reports...))
}
