package attack

import (
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// The attackers of this file are ordinary members that turn flow control against the honest.

// misreporter says in every vote that the proposal waited so long for the CPU.
type misreporter struct {
	*agent
	waited time.Duration
}

func (m misreporter) say(_ chain.Contact, message peer.Message) peer.Message {
	if vote, ok := message.(*peer.Vote); ok {
		m.count("waits misreported")
		vote.Waited = m.waited
	}
	return message
}

// staller tells every sender to wait, and does nothing. It repeats its section's last word that it was busy.
type staller struct {
	*agent
	busy *mail.Busy
}

func (s *staller) hear(_ quorum.PublicKey, message peer.Message) peer.Message {
	if word, ok := message.(*peer.Busy); ok {
		s.busy = &word.Busy
	}
	return message
}

func (s *staller) asked(id call.ID, request call.Request) call.Request {
	if _, ok := request.(call.Send); ok {
		s.reply("clients told to wait", id, call.Waiting{Full: s.oneIn(2), Busy: s.busy}, false)
		return nil
	}
	return request
}

const (
	// At each of its first junkTicks, a junker sends junkParcels. Every fourth is of the largest size,
	// which comes to more than a previous hop's share of the cache before the first of them expires.
	junkTicks, junkParcels = 60, 32
)

// junker fills its leader's cache with parcels whose certificates never come. They name other nodes as their sources, to have those greeted.
type junker struct {
	*agent
	ticks int
}

func (j *junker) tick() {
	leader, ok := j.own().Find(j.leader)
	if !ok || j.ticks == junkTicks {
		return
	}
	j.ticks++
	for i := range junkParcels {
		message := mail.Message{Stream: mail.Stream{Sender: j.self.Key, Recipient: j.within(j.own().Prefix)}, Payload: []byte(Stain)}
		if i%4 == 0 {
			message.Payload = append(message.Payload, make([]byte, mail.MaxPayload-len(Stain))...)
		}
		parcel := &peer.Parcel{From: j.somebody(), Token: j.random.Uint64(), Stream: message.Stream, Number: 1, Messages: []mail.Message{message}}
		j.send("parcels", leader.Contact, &peer.Packet{Cargo: peer.Cargo{Body: peer.Encode(parcel)}, To: message.Stream.Recipient, Salt: parcel.Token})
	}
}
