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
