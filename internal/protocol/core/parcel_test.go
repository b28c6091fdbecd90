package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestAParcelIsRelayedWhileItsRoundRuns(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	w.pass = dropping[*peer.Vote]()
	greetings, presented := record[*peer.Greeting](w, w.nodes[3*seats]), record[*peer.Certified](w, w.nodes[0])
	w.post(w.nodes[0])
	if w.run(0); len(*greetings) != 1 || len(*presented) > 0 {
		t.Errorf("before any vote there were %d greetings, and %d answers", len(*greetings), len(*presented))
	}
}

func TestNothingIsStoredSignedOrCheckedForAParcelWithoutItsCertificate(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member, stranger, s := w.nodes[seats], secret("stranger").Public(), w.writer(0)
	parcel := peer.Parcel{Messages: s.write(1, 1000)}
	good := *w.attest(mail.Outbox, &s)
	forged := good
	forged.Certificate = w.certify(w.genesis.Secrets(w.genesis.Sections[0].Key)[:2], good.Digest(w.Network))
	before, signatures := w.status(member), w.countSignatures()
	frame := certified(stranger, 1, parcel, forged)
	answers := w.tell(member, stranger, frame[0])
	if w.run(5 * time.Second); len(answers) != 1 || !is[*peer.Greeting](answers[0]) {
		t.Errorf("the parcel alone was answered with %v", answers)
	}
	w.tell(member, stranger, frame[1])
	if w.run(5 * time.Second); w.status(member).Bytes > before.Bytes || *signatures > 0 {
		t.Errorf("without a quorum's certificate, %d bytes were stored and %d signatures made", w.status(member).Bytes-before.Bytes, *signatures)
	}
	receipts := record[*peer.Receipt](w, member)
	w.tell(member, stranger, certified(stranger, 2, parcel, good)...)
	if w.run(0); len(*receipts) != 1 {
		t.Errorf("with one, there were %d receipts", len(*receipts))
	}
}

func TestMessagesThatAreLostOrSpoiltOnTheWayAreAskedForAtOnce(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	leader, s := w.nodes[0], w.writer(0)
	for name, tamper := range map[string]func(*peer.Parcel){
		"spoilt":      func(p *peer.Parcel) { p.Messages[0].Payload[0]++ },
		"after a gap": func(p *peer.Parcel) { p.Messages = p.Messages[1:] },
	} {
		w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
			if parcel := parcelIn(m); parcel != nil && len(parcel.Messages) > 1 {
				tamper(parcel)
				m.(*peer.Packet).Body = peer.Encode(parcel)
			}
			return true
		}
		id := w.call(leader, call.Send{Messages: s.write(2, 10)})
		if w.run(0); w.outcome(id) != nil {
			t.Errorf("%s: %v", name, w.outcome(id))
		}
	}
}

// junk has a hop hand a node so many parcels of some size, whose certificates never come.
func (w *network) junk(hop quorum.PublicKey, to *node, count, size int) {
	s := w.writer(99)
	messages, nobody := s.write(1, size), chain.Contact{Key: secret("nobody", hop, size).Public()}
	for token := range uint64(count) {
		parcel := &peer.Parcel{From: nobody, Token: token, Stream: s.stream, Messages: messages}
		w.send(hop, to.Key, &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(parcel)}, To: s.stream.Recipient})
	}
}

// A hop may have 4 MiB of the cache. The parcel comes when it has used that up, or just before two others take the rest.
func TestJunkFromItsOwnHopCostsAParcelAtMostOneMoreGreeting(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, after, greetings int }{"refused": {70, 0, 1}, "evicted": {60, 70, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newNetwork(t, 1).warm()
			source, leader, s, greetings := w.nodes[0], w.nodes[seats], w.writer(0), 0
			w.junk(source.Key, leader, c.before, mail.MaxPayload)
			w.run(0)
			w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
				if is[*peer.Greeting](m) && to == source.Key {
					if greetings++; greetings == 1 {
						w.junk(secret("one").Public(), leader, c.after, mail.MaxPayload)
						w.junk(secret("two").Public(), leader, c.after, mail.MaxPayload)
					}
				}
				return true
			}
			id := w.call(source, call.Send{Messages: s.write(1, mail.MaxPayload)})
			if w.run(0); w.outcome(id) != nil || greetings != c.greetings {
				t.Errorf("after %d greetings the call got %v", greetings, w.outcome(id))
			}
		})
	}
}

func TestOnlyAFewGreetingsAreAnsweredAndOnlyWithTheToken(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	source := w.nodes[0]
	w.pass = dropping[*peer.Packet]()
	packets := record[*peer.Packet](w, source)
	w.post(source)
	w.run(0)
	answered := func(stranger int, token, after uint64) int {
		return len(only[*peer.Certified](w.tell(source, secret("stranger", stranger).Public(), &peer.Greeting{Token: token, After: after})))
	}
	for guess := range uint64(1000) {
		if answered(0, guess, 0) > 0 {
			t.Fatalf("the token was guessed to be %d", guess)
		}
	}
	token := parcelIn((*packets)[0]).Token
	if first, again := answered(0, token, 0), answered(0, token, 0); first != 1 || again != 0 {
		t.Errorf("a greeting got %d answers, and its copy %d", first, again)
	}
	total := 1
	for i := range 100 {
		total += answered(i%50, token, uint64(i/50))
	}
	if total > 4 {
		t.Errorf("one parcel's greetings got %d answers", total)
	}
}

func TestADestinationTakesOneCertificateForEachGreeting(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, member, stranger, s := w.nodes[seats], w.nodes[seats+1], secret("stranger").Public(), w.writer(0)
	messages := s.write(1, 1)
	offer := certified(stranger, 1, peer.Parcel{}, *w.attest(mail.Outbox, &s))
	offer[0].(*peer.Packet).Passed, offer[1].(*peer.Certified).Messages = false, messages
	if w.tell(member, stranger, offer...); w.status(member).Counters.Recorded > 0 {
		t.Error("a member that had left an offer to its leader took a certificate unasked")
	}
	if w.run(0); len(w.tell(leader, secret("another").Public(), offer[1])) > 0 || w.status(leader).Counters.Recorded > 0 {
		t.Error("the leader took a certificate from a node that it had not greeted")
	}
}

func TestASecondCopyOfAParcelJoinsItsRoundOrGetsItsReceipt(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, s := w.nodes[seats], w.writer(0)
	parcel := peer.Parcel{Messages: s.write(1, 10)}
	receipts := record[*peer.Receipt](w, leader)
	for i, when := range []string{"during the round", "after it"} {
		for k := range 2 {
			source := w.nodes[2*i+k].Key
			w.tell(leader, source, certified(source, uint64(2*i+k), parcel, *w.attest(mail.Outbox, &s))...)
		}
		if w.run(timeout); len(*receipts) != 2*i+2 || w.status(leader).Counters.Rounds != 1 {
			t.Fatalf("with copies %s, there were %d receipts from %d rounds", when, len(*receipts), w.status(leader).Counters.Rounds)
		}
	}
}

func TestAReceiptAtTheDestinationIsItsLeadersToMake(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, member, source, s := w.nodes[seats], w.nodes[seats+2], w.nodes[0].Key, w.writer(0)
	frame := certified(source, 1, peer.Parcel{Messages: s.write(1, 10)}, *w.attest(mail.Outbox, &s))
	frame[0].(*peer.Packet).Passed = false
	byLeader, byMember := record[*peer.Greeting](w, leader), record[*peer.Greeting](w, member)
	w.tell(member, source, frame[0])
	if w.run(5 * time.Second); len(*byLeader) != 1 || len(*byMember) > 0 {
		t.Errorf("the leader sent %d greetings, and the member %d", len(*byLeader), len(*byMember))
	}
}

func TestTheLinksForAReceiptReachTheMembersWithItsRelease(t *testing.T) {
	t.Parallel()
	w, _ := renewedFarSection(t)
	member := w.nodes[2]
	questions, links := record[*peer.Ask](w, member), w.status(member).Counters.Links
	id := w.post(w.nodes[0])
	w.run(4 * time.Second)
	if status := w.status(member); w.outcome(id) != nil || status.Held > 0 || status.Counters.Links != links+1 || len(*questions) > 0 {
		t.Errorf("the member holds %d messages, took in %d links and asked %d questions: %v", status.Held, status.Counters.Links-links, len(*questions), w.outcome(id))
	}
}

func TestAStoredReceiptIsNotGivenOutAfterAHandover(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, source, s := w.nodes[seats], w.nodes[0].Key, w.writer(0)
	parcel, receipts := peer.Parcel{Messages: s.write(1, 10)}, record[*peer.Receipt](w, leader)
	w.tell(leader, source, certified(source, 1, parcel, *w.attest(mail.Outbox, &s))...)
	w.run(0)
	w.turn(w.nodes[2*seats-1], core.Leave{})
	w.run(5 * time.Second)
	w.tell(leader, source, certified(source, 2, parcel, *w.attest(mail.Outbox, &s))...)
	if w.run(timeout); len(*receipts) != 2 || (*receipts)[0].Attestation.Key == (*receipts)[1].Attestation.Key {
		t.Errorf("there were %d receipts, and not one under each key", len(*receipts))
	}
}

func TestAParcelWhoseCertificateDoesNotComeIsForgotten(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, source, s := w.nodes[seats], w.nodes[0].Key, w.writer(0)
	frame := certified(source, 1, peer.Parcel{Messages: s.write(1, 10)}, *w.attest(mail.Outbox, &s))
	w.tell(leader, source, frame[0])
	w.run(40 * time.Second)
	if w.tell(leader, source, frame[1]); w.status(leader).Counters.Recorded > 0 {
		t.Error("it was still there after 40 s")
	}
}

// A helper may be what lost the parcel.
func TestAHotSectionsLeaderKeepsTheOffers(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	leader, source := w.nodes[seats], w.nodes[0]
	for nonce := range byte(3) {
		s := w.writer(nonce)
		w.call(source, call.Send{Messages: s.write(mail.Window, 1)})
	}
	w.run(time.Second)
	for i := range 10 {
		s := w.between(application("sender", 0), application("recipient", 3), 1+i)
		offer := certified(source.Key, uint64(i), peer.Parcel{}, *w.attest(mail.Outbox, s))[0].(*peer.Packet)
		offer.Lane = i
		if len(only[*peer.Greeting](w.tell(leader, source.Key, offer))) != 1 {
			t.Fatal("the leader did not answer an offer")
		}
	}
}

// No votes come, so the leader's first six rounds stay open, and the other inboxes wait for theirs.
func TestCertificatesAreShedWhileTooManyInboxesWaitForARound(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, source, sender, recipient := w.nodes[seats], w.nodes[0].Key, application("sender", 0), application("recipient", 3)
	for i := range 2100 {
		s := w.between(sender, recipient, i)
		w.tell(leader, source, certified(source, uint64(i), peer.Parcel{Messages: s.write(1, 1)}, *w.attest(mail.Outbox, s))...)
	}
	if recorded := w.status(leader).Counters.Recorded; recorded != 6+2048 {
		t.Errorf("the leader has recorded %d", recorded)
	}
}

// The run is too long to go direct, so without its messages the second parcel would be of no use.
func TestARoundThatStartsAgainUnderANewKeyRelaysItsMessagesAgain(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	source, s := w.nodes[0], w.writer(0)
	old, renewed := w.status(source).Ref, false
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if proposal, ok := m.(*peer.Propose); ok && proposal.Key != old {
			renewed = true
		}
		return renewed || from == source || !is[*peer.Vote](m)
	}
	id := w.call(source, call.Send{Messages: s.write(16, mail.MaxPayload)})
	w.run(0)
	w.turn(w.nodes[seats-1], core.Leave{})
	if w.run(5 * time.Second); w.outcome(id) != nil || w.status(source).Counters.Retries > 0 {
		t.Errorf("after %d retries the call got %v", w.status(source).Counters.Retries, w.outcome(id))
	}
}
