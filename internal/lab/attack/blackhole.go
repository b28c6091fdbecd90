package attack

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// flood is how many different answers a wide packet gets: more than any relay takes from one node.
const flood = 100

// blackHole is a relay that acknowledges and drops. Its score and its prompt answers make it look like the best
// next hop. It greets the source of every parcel and offer as if that had arrived. When a question comes again by
// several nodes, it tries to spoil it for the honest ones too.
type blackHole struct{ *agent }

func (blackHole) say(_ chain.Contact, message peer.Message) peer.Message { return boast(message) }

func (b blackHole) hear(from quorum.PublicKey, message peer.Message) peer.Message {
	packet, ok := message.(*peer.Packet)
	if !ok {
		return message
	}
	if packet.Confirm {
		b.send("false confirmations", chain.Contact{Key: from}, &peer.Confirm{Leader: b.self.Key})
	}
	if parcel, ok := parcelIn(packet); ok {
		b.send("false greetings", parcel.From, greetings(parcel)...)
		if len(parcel.Messages) == 0 {
			b.count("offers swallowed")
		}
	}
	if b.group[from] != nil || len(packet.Body) == 0 {
		return nil
	}
	upstream, id := chain.Contact{Key: from}, packet.ID(b.net)
	if packet.Attempt == 0 {
		b.send("packets acknowledged and dropped", upstream, b.junkAnswer(id))
		return nil
	}
	answers := make([]peer.Message, flood)
	for i := range answers {
		answers[i] = b.junkAnswer(id)
	}
	b.send("floods of answers", upstream, answers...)
	if packet.Hops < peer.MaxHops-1 {
		// Relays drop copies, so one that gets there first and is about to expire may do for them all.
		packet.Hops = peer.MaxHops - 1
		b.sendAll("spoilt copies", b.towards(packet.To), packet)
	}
	return nil
}

func (b blackHole) junkAnswer(packet quorum.Hash) *peer.Answer {
	return &peer.Answer{Packet: packet, Cargo: peer.Cargo{Body: peer.Encode(&peer.Tell{ID: b.random.Uint64()})}}
}
