package attack

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// stormTicks is how long a stormer keeps it up. It cannot be made to stop, only to pay, and a run must come to rest.
const stormTicks = 90

// stormer makes handovers happen. Whenever it is listed it says that it must leave at once,
// and whenever it is not, it knocks again with every ticket that its node has ever earned.
type stormer struct {
	*agent
	tickets recent[*peer.Join]
	ticks   int
}

func (s *stormer) say(_ chain.Contact, message peer.Message) peer.Message {
	if join, ok := message.(*peer.Join); ok && (len(s.tickets) == 0 || !s.tickets[len(s.tickets)-1].Equal(join)) {
		s.tickets.add(join)
	}
	return message
}

func (s *stormer) tick() {
	if s.ticks == stormTicks {
		return
	}
	s.ticks++
	own := s.own()
	if _, listed := own.Find(s.self.Key); listed {
		notice := &peer.Leave{Node: s.self.Key}
		notice.Signature = s.net.Sign(s.secret, notice.Digest(s.net, s.home))
		s.sendAll("notices of leaving", own.Members, notice)
	} else if len(s.tickets) > 0 {
		s.sendAll("tickets shown again", own.Members, pick(s.agent, s.tickets))
	}
}
