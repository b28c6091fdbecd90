package trust

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// prover makes answers from what the node holds, and asks nobody.
type prover struct{ view }

// tell answers from what the node has, and reports whether that is all it takes.
func (p *prover) tell(ask *peer.Ask, head chain.Trusted) (*peer.Tell, bool) {
	if leap := p.passedLeap(ask, head); leap != nil {
		_, whole := p.atlas.Trail(head.Ref)
		return p.tellLeap(ask, head, leap), whole && !ask.Brief
	}
	tell, known, whole := &peer.Tell{ID: ask.ID, Key: head.Ref}, ask.Known, false
	if ask.Long {
		tell.Earlier, known = p.atlas.FullPages(head.Ref, known, peer.MaxEarlier)
	}
	if ask.Brief {
		tell.Proof = p.atlas.Brief(head.Ref, known)
	} else {
		tell.Proof, whole = p.atlas.Proof(head.Ref, known)
	}
	last := atlas.LastPage(&tell.Proof)
	if ask.Census && (last || p.endsAt(head.Ref, known, &tell.Proof)) {
		tell.Census, tell.Moves = p.census(head.Key)
	}
	if !last {
		return tell, whole
	}
	// After a revival the checkpoint is all that can convince anyone, asked for or not.
	checkpoint := p.atlas.Checkpoint(head.Ref)
	if checkpoint != nil && (checkpoint.For == head.Ref || !ask.Checkpoint) && atlas.Lacks(ask.Known, checkpoint.For) {
		if ask.Checkpoint || ask.Census {
			tell.Proof.Checkpoint = checkpoint
		}
	}
	return tell, whole
}

// offersLeap reports whether an asker would take a leap to a head. One that cannot use a trail cannot leap.
func (p *prover) offersLeap(ask *peer.Ask, head chain.Trusted) bool {
	return ask.Leap && p.wantsTrail(ask, head.Ref)
}

// passedLeap returns the leap that this node has taken to a head, if an asker can take it too, or else nil.
func (p *prover) passedLeap(ask *peer.Ask, head chain.Trusted) *chain.Leap {
	if !p.offersLeap(ask, head) {
		return nil
	}
	return p.atlas.Leaps.Pass(head, ask.Known)
}

// tellLeap answers with a leap, and with as much of a trail as the node has.
func (p *prover) tellLeap(ask *peer.Ask, head chain.Trusted, leap *chain.Leap) *peer.Tell {
	tell := &peer.Tell{ID: ask.ID, Key: head.Ref, Leap: leap}
	if ask.Brief {
		tell.Proof.Trail = p.atlas.Warrant(head.Ref)
	} else {
		trail, _ := p.atlas.Trail(head.Ref)
		tell.Proof.Trail = trail.Get()
	}
	if ask.Census {
		tell.Census, tell.Moves = p.census(head.Key)
	}
	return tell
}

// endsAt reports whether a full page happens to reach the head, so that its receiver may ask for no other.
func (p *prover) endsAt(head chain.Ref, known chain.Known, page *chain.Proof) bool {
	if len(page.Links) == 0 {
		return false
	}
	before, _ := p.atlas.FullPages(head, known, 1)
	return len(before) == 0
}

// suffices reports whether a whole proof of a head is news enough, without asking its section.
func (p *prover) suffices(ask *peer.Ask, head chain.Trusted) bool {
	return !ask.Checkpoint && atlas.Lacks(ask.Known, head.Ref) && p.atlas.Live(head.Key)
}

// wantsTrail reports whether an asker can come to trust a key only by a trail.
func (p *prover) wantsTrail(ask *peer.Ask, key chain.Ref) bool {
	return !ask.Checkpoint && atlas.Lacks(ask.Known, key)
}

// needsTrail reports whether an asker can come to trust a head only by a trail that this node lacks.
func (p *prover) needsTrail(ask *peer.Ask, head chain.Trusted) bool {
	if !p.wantsTrail(ask, head.Ref) || p.follows(head.Prefix) {
		return false
	}
	if p.passedLeap(ask, head) == nil && p.atlas.CheckpointFor(head.Ref) != nil {
		return false
	}
	_, whole := p.atlas.Trail(head.Ref)
	return !whole
}

// endsChain reports whether the archive shows that the asker is due its last page, which alone bears a trail.
func (p *prover) endsChain(ask *peer.Ask, head chain.Trusted) bool {
	if p.passedLeap(ask, head) != nil {
		return true
	}
	page, archived := p.atlas.Prove(head.Ref, ask.Known)
	return archived && atlas.LastPage(&page)
}

// starts reports whether an asker should start at a checkpoint, as far as this node can tell.
func (p *prover) starts(ask *peer.Ask, head chain.Trusted) bool {
	if !ask.Start || (head.Ref == p.atlas.Own().Ref && !p.atlas.Live(head.Key)) {
		return false
	}
	return atlas.Stranger(ask.Known, ask.Address) || !p.atlas.Near(head.Ref, ask.Known, chain.OnePage)
}

// tellStart answers with the best checkpoint at hand. Without one, a long chain would be of no use.
func (p *prover) tellStart(ask *peer.Ask, head chain.Trusted) *peer.Tell {
	proof, ok := p.atlas.StartProof(head.Ref)
	switch {
	case ok && proof.Checkpoint.For.Prefix.Contains(ask.Address):
		census, moves := p.census(head.Key)
		return &peer.Tell{ID: ask.ID, Key: head.Ref, Proof: proof, Census: census, Moves: moves}
	case p.atlas.Near(head.Ref, ask.Known, chain.OnePage):
		tell, _ := p.tell(ask, head)
		return tell
	}
	return &peer.Tell{ID: ask.ID, Key: head.Ref}
}
