package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// catchUp restarts a member that has missed a long inbox, and demands that it
// is serving again soon. The liar is shown all that the member sends to anyone, and always answers first.
func catchUp(t *testing.T, liar func(inbox stream.Summary, m peer.Message) []peer.Message) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, hostile, s := w.nodes[seats], w.nodes[seats+1], w.writer(0)
	victim.machine = nil
	id := w.call(w.nodes[0], call.Send{Messages: s.write(16, mail.MaxPayload)})
	if w.run(10 * time.Second); w.outcome(id) != nil {
		t.Fatal(w.outcome(id))
	}
	hostile.machine = nil
	var sent int
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if from == victim && (to == hostile.Key || is[*peer.Fetch](m)) && sent < 1000 {
			sent++
			w.send(hostile.Key, victim.Key, liar(stream.Summary{Box: mail.Inbox, Stream: s.stream, Head: s.at}, m)...)
		}
		return true
	}
	w.start(victim)
	for range 12 {
		w.send(hostile.Key, victim.Key, new(peer.Ping)) // the answer gives the liar a turn
		w.run(500 * time.Millisecond)
	}
	if status := w.status(victim); status.Stage != call.Member || status.Bytes < 16*mail.MaxPayload || sent == 1000 {
		t.Errorf("the member is %s, with %d bytes, after %d questions", status.Stage, status.Bytes, sent)
	}
}

func contents(m *peer.Compare, listed ...stream.Summary) *peer.Contents {
	return &peer.Contents{Session: m.Session, Prefix: m.Mine.Prefix, Listed: listed}
}

func TestALiarCannotRestartALongFetch(t *testing.T) {
	catchUp(t, func(inbox stream.Summary, m peer.Message) []peer.Message {
		if compare, ok := m.(*peer.Compare); ok {
			return []peer.Message{contents(compare, inbox)}
		}
		return []peer.Message{&peer.Piece{Update: stream.Update{Box: inbox.Box, Stream: inbox.Stream}}}
	})
}

// Counting witnesses among n claims takes n² steps, so this would not end.
func TestALiarCannotRepeatItsClaim(t *testing.T) {
	catchUp(t, func(inbox stream.Summary, m peer.Message) []peer.Message {
		if compare, ok := m.(*peer.Compare); ok {
			return []peer.Message{contents(compare, slices.Repeat([]stream.Summary{inbox}, stream.MaxListed)...)}
		}
		return nil
	})
}

func TestALiarCannotBuryABoxUnderInventedOnes(t *testing.T) {
	var asked []*peer.Compare
	catchUp(t, func(inbox stream.Summary, m peer.Message) []peer.Message {
		compare, ok := m.(*peer.Compare)
		if ok && compare.Mine.Prefix.Len() == 1 {
			answer := contents(compare)
			for i := range 900 {
				invented := inbox
				invented.Stream.Nonce = [8]byte{1, byte(i), byte(i >> 8)}
				answer.Listed = append(answer.Listed, invented)
			}
			answer.Listed = append(answer.Listed, inbox)
			for i := range byte(64) {
				answer.Cut = append(answer.Cut, stream.Subtree{Prefix: address.Address{0x80, i}.Prefix(16), Hash: quorum.Hash{1}})
			}
			return []peer.Message{answer}
		}
		if ok {
			asked = append(asked, compare)
		}
		if _, tick := m.(*peer.Pong); tick && len(asked) > 0 {
			// An answer now and then keeps the session from looking idle.
			compare, asked = asked[0], asked[1:]
			return []peer.Message{contents(compare)}
		}
		return nil
	})
}

// Once a key has expired, all its members may be hostile, and so may all who ever signed a receipt.
func TestAMemberThatWakesWeeksLaterTakesNoMarkOnAnOldWord(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	victim, s := w.nodes[0], w.writer(0)
	for _, n := range w.nodes {
		n.machine = nil
	}
	w.run(3 * 7 * 24 * time.Hour)
	s.at = mail.Position{Number: 1000}
	w.pass = func(_ *node, to quorum.PublicKey, message peer.Message) bool {
		switch m := message.(type) {
		case *peer.Compare:
			w.send(to, victim.Key, contents(m, stream.Summary{Stream: s.stream, Head: s.at, Released: s.at}))
		case *peer.Fetch:
			evidence := stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}
			w.send(to, victim.Key, &peer.Piece{Update: stream.Update{Stream: s.stream, Evidence: evidence}, Attested: s.at})
		}
		return false
	}
	w.start(victim)
	w.run(3 * time.Minute)
	if e := stream.Open(w.Network, victim.store).Get(mail.Outbox, s.stream); e.Released.Number != 0 {
		t.Errorf("the member believes that %d messages were delivered", e.Released.Number)
	}
}

// Whoever can afford 2^44 hashes can put more boxes into one leaf than an answer lists.
func TestAFullListIsNotTakenForTheWhole(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	victim := w.nodes[0]
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		if compare, ok := m.(*peer.Compare); ok && compare.Skip == 0 {
			w.send(to, victim.Key, contents(compare, make([]stream.Summary, stream.MaxListed)...))
			return false
		}
		return is[*peer.Contents](m)
	}
	w.start(victim)
	if w.run(time.Second); w.status(victim).Stage != call.CatchingUp {
		t.Fatal("the member did not wait for the rest")
	}
	w.pass = nil
	if w.run(3 * time.Second); w.status(victim).Stage != call.Member {
		t.Error("the member did not ask for the rest")
	}
}

// A forked stream is never certified again, so its one holder's evidence is all that there will be (seed 1601).
func TestAHandoverTakesEvidenceUnderAKeyThatItsMembersSkipped(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	source, holder, skippers := w.nodes[0], w.nodes[seats], w.nodes[seats+1:]
	for _, n := range skippers {
		n.machine = nil
	}
	var keys []chain.Key
	for range 2 {
		renewal := w.link(source, chain.Statement{Birth: w.now})
		for _, n := range w.nodes[:seats] {
			w.send(source.Key, n.Key, renewal)
		}
		w.run(3 * time.Second)
		keys = append(keys, w.status(source).Key)
	}
	for _, n := range skippers[:2] { // the third is gone for good
		verifier, err := chain.NewVerifier(w.Network, n.store)
		if err != nil {
			t.Fatal(err)
		}
		verifier.Inherit([]*chain.Key{&keys[1]})
		w.start(n)
	}
	w.run(3 * time.Second)

	s := w.writer(0)
	item := peer.Item{Update: stream.Update{Box: mail.Inbox, Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
	item.Attestation = &mail.Attestation{Claim: mail.Claim{Stream: s.stream, Position: s.at}, Key: keys[0].Ref(w.Network)}
	item.Attestation.Certificate = w.certify(w.genesis.Secrets(&keys[0]), item.Attestation.Digest(w.Network))
	before := w.status(holder).Ref
	w.tell(holder, skippers[0].Key, &peer.Propose{Key: before, Items: []peer.Item{item}})
	w.run(time.Minute)
	if status := w.status(skippers[0]); status.Ref == before || status.Stage != call.Member || status.Bytes == 0 {
		t.Errorf("after the eviction a member is %s at %v, with %d bytes", status.Stage, status.Ref, status.Bytes)
	}
}
