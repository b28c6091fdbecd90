package membership

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// Pads exchanges with the other members the pads that go into the masks of joint signatures: see quorum/pad.go.
// A member asks until it has them all, and again with each probe.
type Pads struct {
	env   *env.Env
	atlas *atlas.Atlas
	term  *term.Term
}

// update returns the node's pads as they should now stand, or nil if it needs none.
// An epoch ends with each key, and when a key expires, since its members may then turn hostile.
func (p *Pads) update() *quorum.Pads {
	t, pads := p.term, p.env.Net.Pads(p.env.Secret)
	switch {
	case pads == nil:
	case !t.Member:
		pads.Keep(0, nil)
		return nil
	case p.atlas.Live(t.Key):
		pads.Keep(2*t.Generation, t.Roster)
	default:
		pads.Keep(2*t.Generation+1, t.Roster)
	}
	return pads
}

// ask offers the node's pads to the members whose own it lacks.
func (p *Pads) ask() {
	pads := p.update()
	if pads == nil || p.term.Census == nil {
		return
	}
	for _, member := range p.term.Members {
		if pad, mutual, ok := pads.For(member.Key); ok && !mutual {
			p.env.Send(member.Contact, &peer.Padded{Pad: pad, Wanted: true})
		}
	}
}

// give sends a member the node's pad for it.
func (p *Pads) give(to chain.Contact, wanted bool) {
	if pads := p.update(); pads != nil {
		if pad, _, ok := pads.For(to.Key); ok {
			p.env.Send(to, &peer.Padded{Pad: pad, Wanted: wanted})
		}
	}
}

// Accompany implements health.Rider.
func (p *Pads) Accompany(probed chain.Contact) { p.give(probed, true) }

// Receive takes a member's pad.
func (p *Pads) Receive(from quorum.PublicKey, padded *peer.Padded) {
	if pads := p.update(); pads != nil {
		pads.Take(from, padded.Pad)
	}
	if padded.Wanted {
		p.give(chain.Contact{Key: from}, false)
	}
}
