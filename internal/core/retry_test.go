package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// A coordinator accepts a message and sits on it. All the while it
// publishes certificates and receipts for mail of its own, as if it were hard at work.
func TestNothingThatAMemberSaysPutsOffTheOthersTurns(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	liar, honest, key := w.nodes[0], w.nodes[1:seats], w.status(w.nodes[0]).Ref
	tell := func(messages ...peer.Message) {
		for _, n := range honest {
			w.tell(n, liar.Key, messages...)
		}
	}
	propose := func(nonce byte) *writer {
		s := w.writer(nonce)
		tell(&peer.Propose{Key: key, Items: []peer.Item{{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1000)}, Position: s.at}}})
		return &s
	}
	victim, delivered := propose(0), false
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		release, ok := m.(*peer.Release)
		delivered = delivered || ok && release.Stream == victim.stream
		return true
	}
	var opening []peer.Message
	for nonce := range byte(100) {
		bait := propose(1 + nonce)
		tell(append(opening, &peer.Accepted{Attestation: *w.attest(mail.Outbox, bait)})...)
		opening = []peer.Message{&peer.Release{Update: stream.Update{Stream: bait.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, bait)}}}}
		w.run(300 * time.Millisecond)
	}
	if !delivered {
		t.Error("the message has had no receipt in 30 s")
	}
}
