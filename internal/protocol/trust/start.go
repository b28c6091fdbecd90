package trust

import (
	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// A newcomer or a client whose key at an address has expired may offer to start at a
// checkpoint. It is taken up on that if it has only the first key, or is more than a page behind.

// mayStart reports whether this node would start at a checkpoint for an address.
func (t *Trust) mayStart(at address.Address) bool {
	return t.atlas.Newcomer() && at == t.atlas.Home() && !t.atlas.Live(t.atlas.Own().Key)
}

// starts reports whether an asker should start at a checkpoint, as far as this node can tell.
func (t *Trust) starts(ask *peer.Ask, head chain.Trusted) bool {
	if !ask.Start || (head.Ref == t.atlas.Own().Ref && !t.atlas.Live(head.Key)) {
		return false
	}
	return atlas.Stranger(ask.Known, ask.Address) || !t.atlas.Near(head.Ref, ask.Known, chain.OnePage)
}

// start answers such an asker. Only the section itself can, since it has the census.
func (t *Trust) start(ask *peer.Ask, head chain.Trusted, reply func(*peer.Tell)) {
	ours := head.Ref == t.atlas.Own().Ref
	proof, ok := t.atlas.StartProof(head.Ref)
	switch {
	case ours && ok && !t.atlas.Overdue(&proof.Bases[0].Key):
		reply(t.tellStart(ask, head))
	case ours:
		t.checkpoint(head.Ref, func() { reply(t.tellStart(ask, head)) })
	case ask.Forward && t.atlas.Settled():
		t.forward(ask, reply)
	default:
		reply(&peer.Tell{ID: ask.ID, Key: head.Ref})
	}
}

// tellStart answers with the best checkpoint at hand. Without one, a long chain would be of no use.
func (t *Trust) tellStart(ask *peer.Ask, head chain.Trusted) *peer.Tell {
	proof, ok := t.atlas.StartProof(head.Ref)
	switch {
	case ok && proof.Checkpoint.For.Prefix.Contains(ask.Address):
		census, moves := t.census(head.Key)
		return &peer.Tell{ID: ask.ID, Key: head.Ref, Proof: proof, Census: census, Moves: moves}
	case t.atlas.Near(head.Ref, ask.Known, chain.OnePage):
		tell, _ := t.tell(ask, head)
		return tell
	}
	return &peer.Tell{ID: ask.ID, Key: head.Ref}
}

// passStart passes on another section's start, if it is good and has its census.
func (t *Trust) passStart(f *forwarded, answer *peer.Tell) bool {
	key, proof, ok := t.atlas.CheckStart(f.ask.Address, answer.Key, &answer.Proof)
	if !ok || answer.Census == nil || answer.Census.Hash(t.env.Net) != key.Census {
		return false
	}
	t.finish(f, &peer.Tell{ID: f.ask.ID, Key: key.Ref, Proof: proof, Census: answer.Census, Moves: t.vetMoves(answer)})
	return true
}
