package core_test

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/call"
	"github.com/lanternet/lanternet/internal/peer"
	"github.com/lanternet/lanternet/internal/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Every parcel and every offer is passed to the destination's leader, which so learns its token.
// This one records nothing, and greets the source again and again under keys that it makes up.
func TestALeaderCannotUseUpTheGreetingsForAnOffer(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	leader := w.nodes[seats]
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		packet, ok := m.(*peer.Packet)
		if !ok || to != leader.Key {
			return true
		}
		w.send(leader.Key, from.Key, &peer.Confirm{Leader: leader.Key})
		parcel, ok := peer.DecodeAs[*peer.Parcel](packet.Body)
		for i := 0; ok && i < 8; i++ {
			w.send(leader.Key, parcel.From.Key, &peer.Greeting{Token: parcel.Token, After: uint64(100 + i)})
			w.send(secret("puppet", i).Public(), parcel.From.Key, &peer.Greeting{Token: parcel.Token, After: 100})
		}
		return !ok
	}
	s := w.writer(0)
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	if w.run(5 * time.Second); w.outcome(id) != nil {
		t.Errorf("after 5 s: %v", w.outcome(id))
	}
}

// A member forwards first messages that nobody has signed to each of the others.
func TestAMemberCannotUseUpTheRationOfNewStreams(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	liar, junk := w.nodes[seats-1], w.writer(0)
	message := junk.write(1, 1)[0]
	message.Signature[63] = 255
	for i, n := range w.nodes[:seats-1] {
		for range 101 {
			w.tell(n, liar.Key, slices.Repeat([]peer.Message{&peer.Forward{Messages: []mail.Message{message}}}, 100)...)
		}
		s := w.writer(byte(1 + i))
		id := w.call(n, call.Send{Messages: s.write(1, 1)})
		if w.run(0); w.outcome(id) != nil {
			t.Errorf("an honest sender got: %v", w.outcome(id))
		}
	}
}

// Two strangers send the smallest parcels, each with the longest path. Not parallel, since it weighs the heap.
func TestParcelsWithoutCertificatesTakeBoundedMemory(t *testing.T) {
	w := newNetwork(t, 0)
	s, strangers, before := w.writer(0), []quorum.PublicKey{secret("one").Public(), secret("two").Public()}, heap()
	for i := range uint64(10_000) {
		parcel := &peer.Parcel{From: chain.Contact{Key: strangers[i%2]}, Token: i, Stream: s.stream}
		w.tell(w.nodes[0], strangers[i%2], &peer.Packet{
			Cargo: peer.Cargo{Body: peer.Encode(parcel)}, To: s.stream.Recipient, Path: make([]peer.Hop, peer.MaxHops),
		})
		w.flying = nil
	}
	if grown := heap() - before; grown > 24<<20 {
		t.Errorf("the node keeps %d MiB for them", grown>>20)
	}
	runtime.KeepAlive(w)
}

// A section signs a receipt for any position that it holds. So whoever keeps back the one for a whole run can
// give out one for each message in turn, each just in time. This plays such a one until a run has had its last.
func (w *network) drip(s writer, run []mail.Message, every time.Duration, to []*node, done func() bool) (took time.Duration) {
	for i := 0; i < len(run) && !done(); i++ {
		s.at = run[i].Position(w.Network)
		for _, n := range to {
			w.send(secret("stranger").Public(), n.Key, &peer.Release{Update: stream.Update{Stream: s.stream, Evidence: stream.Evidence{Attestation: w.attest(mail.Inbox, &s)}}})
		}
		w.run(every)
		took += every
	}
	return took
}

// The destination's leader has the run recorded, and keeps the receipt. The run fills its source's window.
func TestATrickleOfReceiptsPutsOffNoOffer(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from != w.nodes[seats] || !is[*peer.Receipt](m)
	}
	s := w.writer(0)
	run := s.write(100, 1)
	id := w.call(w.nodes[0], call.Send{Messages: run})
	if took := w.drip(s, run, 900*time.Millisecond, w.nodes[:seats], func() bool { return w.outcome(id) == nil }); took > 5*time.Second {
		t.Errorf("the run took %v", took)
	}
}

// The source's coordinator has a run accepted and recorded, and lets out one receipt at a time.
func TestATrickleOfReceiptsPutsOffNoTurn(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	s, honest := w.writer(0), w.nodes[1:seats]
	run := s.write(100, 1)
	for _, n := range honest {
		w.tell(n, w.nodes[0].Key, &peer.Propose{Key: w.status(n).Ref, Items: []peer.Item{{Update: stream.Update{Stream: s.stream, Messages: run}, Position: s.at}}})
	}
	stranger := secret("stranger").Public()
	w.send(stranger, w.nodes[seats].Key, certified(stranger, 1, peer.Parcel{Messages: run}, nil, *w.attest(mail.Outbox, &s))...)
	if took := w.drip(s, run, 4*time.Second, honest, func() bool { return w.status(honest[0]).Held == 0 }); took > 30*time.Second {
		t.Errorf("the run took %v", took)
	}
}
