package meter

import (
	"fmt"

	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// mostAttempts are told apart. Later ones count with the last.
const mostAttempts = 5

// sort tells apart the questions about sections, and their answers. It is zero for any other message.
type sort struct {
	about   string // a census, or only a key
	with    string // the proof in an answer
	attempt int    // of a routed question. Each later one goes to more nodes at each hop.
}

var askKind, tellKind = peer.Encode(&peer.Ask{})[0], peer.Encode(&peer.Tell{})[0]

func sortOf(subject any) (s sort) {
	switch m := subject.(type) {
	case *peer.Packet:
		if s = sortOfCargo(m.Body); s.about != "" {
			s.attempt = min(m.Attempt, mostAttempts)
		}
	case *peer.Answer:
		s = sortOfCargo(m.Body)
	case *peer.Ask:
		s.about = about(m.Census)
	case *peer.Tell:
		s.about = about(m.Census != nil)
		if m.Leap != nil || len(m.Proof.Links) > 0 {
			s.with = "+links"
		}
	}
	return s
}

func sortOfCargo(body []byte) sort {
	if len(body) == 0 || body[0] != askKind && body[0] != tellKind {
		return sort{}
	}
	m, _ := peer.DecodeAs[peer.Message](body) // a malformed one has no sort
	return sortOf(m)
}

func about(census bool) string {
	if census {
		return "/census"
	}
	return "/key"
}

func (s sort) String() string {
	if s.attempt > 0 {
		return fmt.Sprintf("%s/try%d", s.about, s.attempt)
	}
	return s.about + s.with
}
