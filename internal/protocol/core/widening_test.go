package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

func widePacket(salt uint64, hops int) *peer.Packet {
	return &peer.Packet{Cargo: peer.Cargo{Body: []byte{1}}, To: address.Address{255}, Attempt: 3, Salt: salt, Hops: hops}
}

// widened notes the salts of the wide packets that honest nodes send to some nodes.
func (w *network) widened(to []*node) map[uint64]bool {
	salts := map[uint64]bool{}
	w.pass = func(_ *node, key quorum.PublicKey, m peer.Message) bool {
		if packet, ok := m.(*peer.Packet); ok && packet.Attempt > 0 && among(to, key) {
			salts[packet.Salt] = true
		}
		return true
	}
	return salts
}

// An honest member has credit for 32 wide packets at once. This one sends a thousand, as its own and as if it only relayed them.
func TestOneMemberCannotSendAnyNumberOfWidePackets(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	widened := w.widened(w.nodes)
	for salt := range uint64(1000) {
		w.send(w.nodes[1].Key, w.nodes[0].Key, widePacket(salt, int(salt%4)))
	}
	if w.run(time.Second); len(widened) > 128 {
		t.Errorf("honest nodes have multiplied %d of them", len(widened))
	}
}

// The hostile member gives each of its fellows other junk, which uses up their credit at the next hop.
func TestJunkThatHonestRelaysBearShutsOutNoRealWidePacket(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	hostile, honest := w.nodes[3], w.nodes[:3]
	for salt := range uint64(1200) {
		w.send(hostile.Key, honest[salt%3].Key, widePacket(salt, int(salt%4)))
	}
	w.run(0)
	const own, relayed = 5000, 5001
	arrived := w.widened(w.nodes[3*seats:])
	for _, n := range w.nodes[2*seats : 3*seats] {
		w.send(honest[0].Key, n.Key, widePacket(own, 1))
	}
	for _, n := range honest {
		w.send(w.nodes[seats].Key, n.Key, widePacket(relayed, 1))
	}
	if w.run(0); !arrived[own] || !arrived[relayed] {
		t.Errorf("a relay's own packet has arrived: %v, and another's: %v", arrived[own], arrived[relayed])
	}
}

func TestTwoMembersCannotSendAnyNumberOfWidePackets(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	widened := w.widened(w.nodes)
	for salt := range uint64(1000) {
		w.send(w.nodes[1].Key, w.nodes[0].Key, widePacket(salt, 2))
		w.send(w.nodes[seats].Key, w.nodes[0].Key, widePacket(salt, 2))
	}
	w.run(time.Second)
	knownbug.Expect(t, "LA1", "multiplied them all", knownbug.If(len(widened) >= 1000, "honest nodes have multiplied them all"))
}
