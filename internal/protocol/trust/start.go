package trust

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// A newcomer or a client whose key at an address has expired may offer to start at a
// checkpoint. It is taken up on that if it has only the first key, or is more than a page behind.

// mayStart reports whether this node would start at a checkpoint for an address.
func (fr *fetcher) mayStart(at address.Address) bool {
	return fr.atlas.Newcomer() && at == fr.atlas.Home() && !fr.atlas.Live(fr.atlas.Own().Key)
}

// start answers such an asker. Only the section itself can, since it has the census.
func (s *Server) start(ask *peer.Ask, head chain.Trusted, reply func(*peer.Tell)) {
	ours := head.Ref == s.atlas.Own().Ref
	proof, ok := s.atlas.StartProof(head.Ref)
	switch {
	case ours && ok && !s.atlas.Overdue(&proof.Bases[0].Key):
		reply(s.prover.tellStart(ask, head))
	case ours:
		s.checkpoints.request(head.Ref, func() { reply(s.prover.tellStart(ask, head)) })
	case ask.Forward && s.atlas.Settled():
		s.forwarder.forward(ask, reply)
	default:
		reply(&peer.Tell{ID: ask.ID, Key: head.Ref})
	}
}

// passStart passes on another section's start, if it is good and has its census.
func (fw *forwarder) passStart(f *forwarded, answer *peer.Tell) bool {
	key, proof, ok := fw.atlas.CheckStart(f.ask.Address, answer.Key, &answer.Proof)
	if !ok || answer.Census == nil || answer.Census.Hash(fw.env.Net) != key.Census {
		return false
	}
	fw.finish(f, &peer.Tell{ID: f.ask.ID, Key: key.Ref, Proof: proof, Census: answer.Census, Moves: fw.vetMoves(answer)})
	return true
}
