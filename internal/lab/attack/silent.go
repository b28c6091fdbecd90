package attack

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// silent looks alive, but never votes, stores or forwards. It follows the chain so as to greet
// under the right key and answer the roll call, and so keeps its seat for a key's lifetime or more. It answers pings
// with the best score, so it is tried first, and it leaves clients' calls hanging.
type silent struct{ *agent }

func (s silent) hear(_ quorum.PublicKey, m peer.Message) peer.Message {
	switch m.(type) {
	case *peer.Hello, *peer.Tell, *peer.Linked, *peer.Ping, *peer.RollCall:
		return m
	case *peer.Propose:
		s.count("proposals ignored")
	case *peer.Packet:
		s.count("packets dropped")
	case *peer.Ballot:
		s.count("ballots ignored")
	default:
		s.count("others ignored")
	}
	return nil
}

func (s silent) say(_ chain.Contact, m peer.Message) peer.Message {
	switch m := m.(type) {
	case *peer.Hello:
		s.count("greetings")
		m.Serving, m.Able = true, true
		return m
	case *peer.Ask, *peer.Pong, *peer.Join, *peer.Present:
		return boast(m)
	}
	return nil
}

func (s silent) asked(call.ID, call.Request) call.Request {
	s.count("calls ignored")
	return nil
}

func (silent) answer(call.Event) call.Event { return nil }
