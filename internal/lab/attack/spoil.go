package attack

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// spoiler is a leader, and so a relay, that passes everything on promptly and keeps its good record,
// but first spoils a signature in any links that it carries. All else in them stays true.
type spoiler struct{ *agent }

func (s spoiler) say(_ chain.Contact, message peer.Message) peer.Message {
	switch m := message.(type) {
	case *peer.Answer:
		s.spoilCargo(&m.Cargo)
	case *peer.Packet:
		s.spoilCargo(&m.Cargo)
	case *peer.Tell:
		s.spoil(m.Links())
	case *peer.Release:
		if m.Proof != nil {
			s.spoil(m.Proof.Links)
		}
	case *peer.Certified:
		s.spoil(m.Links)
	case *peer.Receipt:
		s.spoil(m.Links)
	case *peer.Delivered:
		s.spoil(m.Proof.Links)
	}
	return boast(message)
}

func (s spoiler) spoilCargo(cargo *peer.Cargo) {
	s.count("cargoes opened")
	if tell, ok := peer.DecodeAs[*peer.Tell](cargo.Body); ok && s.spoil(tell.Links()) {
		cargo.Body = peer.Encode(tell)
	}
}

func (s spoiler) spoil(links []chain.Link) bool {
	if len(links) == 0 {
		return false
	}
	signatures := pick(s.agent, links).Certificate.Signatures
	if len(signatures) > 0 {
		s.count("links spoilt")
		signatures[s.random.IntN(len(signatures))][0] ^= 1
	}
	return true
}
