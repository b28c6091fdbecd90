package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/allowance"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// throttled cuts the victim off, and has a quorum tell it that a handover is wanted.
func (c *closing) throttled() *closing {
	c.pass = func(*node, quorum.PublicKey, peer.Message) bool { return false }
	c.tell(c.victim, c.leader.Key, &peer.Level{Key: c.key.Ref})
	c.tell(c.victim, c.holders[0].Key, &peer.Level{Key: c.key.Ref})
	return c
}

// lie has a member say for ever that it is behind.
func (c *closing) lie(liar *node) {
	c.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if level, ok := m.(*peer.Level); ok && from == liar {
			*level = peer.Level{Key: level.Key, Stage: peer.Copying}
		}
		return true
	}
}

// deposit delivers so many MiB, which nobody reads. Each puts off the deadline of the copying by a second.
func (w *network) deposit(mib int) {
	for i := range mib {
		s := w.writer(byte(100 + i))
		id := w.call(w.nodes[0], call.Send{Messages: s.write(16, mail.MaxPayload)})
		if w.run(100 * time.Millisecond); w.outcome(id) != nil {
			w.Fatal(w.outcome(id))
		}
	}
}

// A fork needs no message to be stored, but its record must be copied like any other.
func TestForksAreNoWayRoundTheThrottle(t *testing.T) {
	t.Parallel()
	c := newClosing(t).throttled()
	const most = (allowance.Window + mail.MaxPayload) / allowance.Unit
	var streams []mail.Stream
	base := c.writer(0)
	for i := range most + 100 {
		s := base
		s.stream.Nonce = [8]byte{1, byte(i), byte(i >> 8)}
		twin := s
		rivals := mail.Headers(s.write(1, 0)[0], twin.write(1, 1)[0])
		c.tell(c.victim, c.leader.Key, &peer.Propose{Key: c.key.Ref, Items: []peer.Item{{Position: s.at, Update: stream.Update{Stream: s.stream, Evidence: stream.Evidence{Rivals: rivals}}}}})
		streams = append(streams, s.stream)
	}
	ledger := stream.Open(c.Network, c.victim.store)
	taken := len(slices.DeleteFunc(streams, func(s mail.Stream) bool { return !ledger.Get(mail.Outbox, s).Forked }))
	if taken == 0 || taken > most {
		t.Errorf("the throttled member takes %d forks", taken)
	}
}

// They use up the window, and leave nothing to be copied.
func TestMessagesThatAreNotStoredDoNotShutTheThrottleForGood(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*peer.Item){
		"they follow a gap":   func(item *peer.Item) { item.Messages = item.Messages[1:] },
		"they are not signed": func(item *peer.Item) { item.Messages[0].Signature[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newClosing(t)
			c.deposit(16)
			c.lie(c.leader)
			c.want()
			c.run(5 * time.Second)
			junk := c.large(1, 2)
			spoil(&junk.Items[0])
			junk.Items = slices.Repeat(junk.Items, heavyRun)
			c.tell(c.victim, c.leader.Key, junk)
			if c.run(time.Second); c.handedOver() || !c.takes(c.victim, c.holders[0], c.large(2, heavyRun-2)) {
				t.Error("the window has not reopened, though nothing is left to copy")
			}
		})
	}
}

func TestALiarCannotPutAHandoverOffUntilTheKeyHasExpired(t *testing.T) {
	t.Parallel()
	w := newAlteredNetwork(t, 0, func(config *genesis.Config) {
		p := &config.Params
		p.Renewal, p.Lifetime, p.Grace, p.Skew = time.Minute, 6*time.Minute, 20*time.Second, 20*time.Second
	})
	w.run(15 * time.Second) // until there is a new key
	c := closingIn(w)
	c.deposit(32)
	// The members cannot reach each other for less than a key's lifetime less its renewal.
	c.run(c.key.Birth.Add(50 * time.Second).Sub(c.now))
	liar := c.holders[0]
	c.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return to == from.Key || (from == liar || to == liar.Key) && is[*peer.Hello](m)
	}
	c.run(4*time.Minute + 40*time.Second)
	if c.lie(liar); c.handedOver() {
		t.Fatal("the handover came early, so the test would prove nothing")
	}
	if c.run(c.key.Expiry(c.Network).Sub(c.now)); !c.handedOver() {
		t.Errorf("the key has expired, and the member is %s", c.status(c.victim).Stage)
	}
}

// The coordinator keeps the only certificate, and the others hold the mail.
func TestAcceptedMailIsTakenOverWhileALiarPutsAHandoverOff(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(c *closing){
		"to all": func(c *closing) { c.lie(c.leader) },
		// The rest are then level, and so have the narrow throttle, but their Readies are too few.
		"to one": func(c *closing) {
			c.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				if level, ok := m.(*peer.Level); ok && from == c.leader {
					if level.Open = false; to == c.victim.Key {
						level.Stage = peer.Copying
					}
				}
				return from != c.leader || !is[*peer.Ready](m) && !is[*peer.Close](m) && !is[*peer.Propose](m)
			}
		},
	} {
		c := newClosing(t)
		c.deposit(48)
		lie(c)
		c.want()
		c.run(5 * time.Second)
		orphan := c.large(1, 2)
		orphan.Voters = 1<<seats - 1
		for _, n := range c.holders {
			if len(only[*peer.Vote](c.tell(n, c.leader.Key, orphan))) == 0 {
				t.Fatal("the mail was not accepted")
			}
		}
		if c.run(30 * time.Second); c.handedOver() {
			t.Fatal("the handover was not put off, so the test would prove nothing")
		}
		if got := stream.Open(c.Network, c.victim.store).Get(mail.Inbox, orphan.Items[0].Stream).Head.Number; got != 2 {
			t.Errorf("a member lies %s, and after 30 s, %d of 2 accepted messages are delivered", name, got)
		}
	}
}

// Each round starts its copy afresh. If that gained nothing from the last, a state that takes longer than a round would never be agreed.
func TestTheEvidenceOfAForkIsFetchedOnce(t *testing.T) {
	t.Parallel()
	for _, shown := range []bool{true, false} {
		c := newClosing(t)
		c.seal()
		s, twin := c.writer(1), c.writer(1)
		fork := &stream.Record{Summary: stream.Summary{Stream: s.stream, Forked: true}}
		f, _ := c.showing(c.item.Update)
		f.Add(fork, stream.Update{Evidence: stream.Evidence{Rivals: mail.Headers(s.write(1, 0)[0], twin.write(1, 1)[0])}})
		state := f.Over(c.empty)
		if shown {
			report := &peer.Report{Key: c.key.Ref, State: peer.Tree{Root: state}, Signature: c.reported(c.leader, state).Signature}
			c.serve(c.leader, f, c.tell(c.victim, c.leader.Key, report))
		}
		f.Add(fork, stream.Update{})
		fetched := false
		c.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
			if fetch, ok := m.(*peer.Fetch); ok {
				fetched = fetched || slices.ContainsFunc(fetch.Boxes, func(w peer.Want) bool { return w.Rivals })
			}
			return false
		}
		if voted := c.prevotes(c.victim, f, renewal(state)); voted != shown || fetched == shown {
			t.Errorf("it has been shown the evidence: %v, asks for it: %v, and votes: %v", shown, fetched, voted)
		}
	}
}

// What comes with the description of a tree saves a Fetch, and no check.
func TestFalsePiecesInAPreviewCountForNothing(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(c *closing, piece *peer.Piece){
		"nothing is wrong": func(*closing, *peer.Piece) {},
		"a third signed it": func(_ *closing, p *peer.Piece) {
			p.Attestation.Certificate = quorum.Certificate{Signers: 1, Signatures: p.Attestation.Certificate.Signatures[:1]}
		},
		"the body is another's": func(c *closing, p *peer.Piece) {
			twin := c.writer(1)
			p.Messages = twin.write(1, 2)
		},
		"the certificate is another stream's": func(c *closing, p *peer.Piece) {
			other := c.writer(2)
			other.write(1, 1)
			p.Attestation = c.attest(mail.Outbox, &other)
		},
	} {
		c := newClosing(t)
		c.seal()
		s := c.writer(1)
		piece := peer.Piece{Messages: s.write(1, 1)}
		record := &stream.Record{Summary: stream.Summary{Box: mail.Inbox, Stream: s.stream, Head: s.at}}
		piece.Slot, piece.Attestation = record.Slot(), c.attest(mail.Outbox, &s)
		spoil(c, &piece)
		f, _ := c.showing(c.item.Update)
		f.Add(record, stream.Update{})
		state := f.Over(c.empty)
		c.tell(c.victim, c.leader.Key, &peer.Preview{Key: c.key.Ref, State: peer.Tree{Root: state, Pieces: []peer.Piece{piece}}})
		if voted := c.prevotes(c.victim, f, renewal(state)); voted != (name == "nothing is wrong") {
			t.Errorf("%s, and the member votes: %v", name, voted)
		}
	}
}

// The coordinator has more accepted than the throttle would let a takeover bring, and then does nothing for it.
func TestALargeOutboxIsTakenOverWhileALiarPutsAHandoverOff(t *testing.T) {
	t.Parallel()
	c := closingIn(newNetwork(t, 1))
	c.depositAtHome(48)
	s := c.writer(1)
	c.hostileAcceptance(c.leader, c.holders, stream.Update{Stream: s.stream, Messages: s.write(16, mail.MaxPayload)}, s.at)
	c.lie(c.leader)
	c.want()
	if c.run(30 * time.Second); c.handedOver() {
		t.Fatal("the handover was not put off, so the test would prove nothing")
	}
	if got := c.recordedAt(c.nodes[seats:], &s); got < 3 {
		t.Errorf("after 30 s, %d of the destination's members have the accepted messages", got)
	}
}

// depositAtHome is deposit for the first of several sections.
func (w *network) depositAtHome(mib int) {
	for i := range mib {
		s := w.between(application("sender", 0), application("neighbour", 1), i)
		id := w.call(w.nodes[0], call.Send{Messages: s.write(16, mail.MaxPayload)})
		if w.run(100 * time.Millisecond); w.outcome(id) != nil {
			w.Fatal(w.outcome(id))
		}
	}
}

// Here the mail is for the section itself, so the throttle is in its way at both ends.
func TestALargeOutboxForItsOwnSectionIsTakenOverWhileALiarPutsAHandoverOff(t *testing.T) {
	t.Parallel()
	c := newClosing(t)
	c.deposit(48)
	s := c.writer(1)
	c.hostileAcceptance(c.leader, c.holders, stream.Update{Stream: s.stream, Messages: s.write(16, mail.MaxPayload)}, s.at)
	c.lie(c.leader)
	c.want()
	if c.run(30 * time.Second); c.handedOver() {
		t.Fatal("the handover was not put off, so the test would prove nothing")
	}
	if got := c.recordedAt(c.nodes, &s); got < 3 {
		t.Errorf("after 30 s, %d of the members have the accepted messages in their inboxes", got)
	}
}

// Nobody at the source has failed. The destination's throttle never has room for a whole window of mail at once.
func TestALargeRunReachesASectionWhoseHandoverIsPutOff(t *testing.T) {
	t.Parallel()
	c := closingIn(newNetwork(t, 1))
	c.depositAtHome(48)
	c.lie(c.leader)
	c.want()
	c.run(5 * time.Second)
	s := c.between(application("sender", 3), application("neighbour", 1), 0)
	id := c.call(c.nodes[seats], call.Send{Messages: s.write(30, mail.MaxPayload)})
	if c.run(30 * time.Second); c.handedOver() {
		t.Fatal("the handover was not put off, so the test would prove nothing")
	}
	if err := c.outcome(id); err != nil {
		t.Errorf("after 30 s the sender has: %v", err)
	}
}

// Each round fills most of the window.
func TestOnlyAQuorumsCertificateGivesARoundsMailBackToTheThrottle(t *testing.T) {
	t.Parallel()
	c := newClosing(t).throttled()
	first, secrets := c.large(1, heavyRun-3), c.genesis.Secrets(c.key.Key)
	digest, _ := first.Batch(c.Network)
	c.tell(c.victim, c.leader.Key, first, &peer.Won{Digest: digest, Certificate: c.certify(secrets[:2], digest)})
	if c.takes(c.victim, c.leader, c.large(2, heavyRun-3)) {
		t.Error("too few signatures have reopened the window")
	}
	won := &peer.Won{Digest: digest, Certificate: c.certify(secrets, digest)}
	if c.tell(c.victim, c.leader.Key, won); !c.takes(c.victim, c.leader, c.large(3, heavyRun-3)) {
		t.Error("certified mail still takes up the window")
	}
	if c.tell(c.victim, c.leader.Key, won); c.takes(c.victim, c.leader, c.large(4, heavyRun-3)) {
		t.Error("one certificate has reopened the window twice")
	}
}

// The claim is for the first message, which is all that the other voters need have had.
func TestJunkBeyondACertifiedClaimIsNotGivenBackToTheThrottle(t *testing.T) {
	t.Parallel()
	c := newClosing(t).throttled()
	m := c.large(1, heavyRun-2)
	m.Items[0].Position = m.Items[0].Messages[0].Position(c.Network)
	digest, _ := m.Batch(c.Network)
	c.tell(c.victim, c.leader.Key, m, &peer.Won{Digest: digest, Certificate: c.certify(c.genesis.Secrets(c.key.Key), digest)})
	if c.takes(c.victim, c.leader, c.large(2, heavyRun-3)) {
		t.Error("the junk takes up no room")
	}
}

// Each round's claim is made true by a receipt that the member lacked, so the messages that come with it cost the window nothing.
func TestARoundGivesBackToTheThrottleNoMoreThanItTook(t *testing.T) {
	t.Parallel()
	c := newClosing(t).throttled()
	if !c.takes(c.victim, c.leader, c.large(1, heavyRun-3)) {
		t.Fatal("the window was not open")
	}
	m := c.large(2, heavyRun-3)
	item := &m.Items[0]
	item.Attestation = c.attest(mail.Inbox, &writer{stream: item.Stream, at: item.Position})
	digest, _ := m.Batch(c.Network)
	c.tell(c.victim, c.leader.Key, m, &peer.Won{Digest: digest, Certificate: c.certify(c.genesis.Secrets(c.key.Key), digest)})
	if c.takes(c.victim, c.leader, c.large(3, heavyRun-3)) {
		t.Error("the window has been reopened for junk")
	}
}
