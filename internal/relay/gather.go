package relay

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
)

const (
	gatherEvery = 10 * time.Second
	// A node is pardoned this long after its last fault, and twice as long after each pardon, up to maxPardons.
	pardonAfter = 10 * time.Second
	maxPardons  = 5
)

// gather leads a node that lingers back to its neighbours' first near seats, which are their hubs.
// A parcel that arrives anywhere else costs a round of its own. One busy moment is enough to make a
// node seem far or mute, and since it is then given nothing, it would never be seen to be otherwise.
func (p *peers) gather() {
	now := p.env.Now
	if p.env.Linger == 0 || now.Sub(p.gathered) < gatherEvery {
		return
	}
	p.gathered = now
	for _, s := range p.atlas.Neighbours() {
		for i := range s.Members {
			p.pardon(&s.Members[i])
		}
		first := slices.IndexFunc(s.Members, func(node chain.Node) bool { return p.cost(&node) <= p.near()+untried })
		if first < 0 {
			first = len(s.Members)
		}
		if before := s.Members[:min(first, firstSample)]; len(before) > 0 {
			node := before[p.env.Rand.IntN(len(before))]
			p.ping(node.Contact, p.record(node.Key))
		}
	}
}

func (p *peers) pardon(node *chain.Node) {
	r, ok := p.records[node.Key]
	if !ok || r.strikes == 0 && r.mute.IsZero() {
		return
	}
	if now, wait := p.env.Now, pardonAfter<<r.pardons; now.Sub(r.struck) >= wait && now.Sub(r.mute) >= wait {
		r.strikes, r.mute, r.owing, r.heard, r.pardons = 0, time.Time{}, time.Time{}, now, min(r.pardons+1, maxPardons)
	}
}
