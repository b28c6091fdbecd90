package trust

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/relay"
	"github.com/lanternet/lanternet/quorum"
)

// A node that holds a key without its chain can see that a branch steps over it, but has no evidence that would
// convince another. The key's section keeps that chain for good. So it is shown the branch, and makes the evidence.

// Forks spreads evidence of forks, and has it made where the node cannot.
type Forks struct {
	view
	offered time.Time                    // when a node that lacked evidence was last sent some
	shown   map[address.Prefix]time.Time // when each section was last shown a rival of its key
}

// showRivals shows each section the branches that have stepped over its keys. Whoever
// kept an old key can sign those without end, so a section is shown one in each renewal interval.
func (f *Forks) showRivals() {
	for _, rival := range f.atlas.NewRivals() {
		maps.DeleteFunc(f.shown, func(_ address.Prefix, at time.Time) bool { return f.env.Now.Sub(at) > f.env.Net.Params.Renewal })
		if _, lately := f.shown[rival.Held.Prefix]; lately {
			continue
		}
		if links := f.atlas.Branch(rival.Other); len(links) > 0 {
			f.shown[rival.Held.Prefix] = f.env.Now
			f.show(rival.Held.Prefix.First(), links, 0)
		}
	}
}

// show sends a branch to the section at an address, at every width. No answer can end that, since
// a hostile relay can make the evidence itself. The answers only pay for the wide packets.
func (f *Forks) show(to address.Address, links []chain.Link, attempt int) {
	if attempt+1 < forwardAttempts {
		f.env.Set(new(env.Timer), f.answerTimeout(), func() { f.show(to, links, attempt+1) })
	}
	for page := range slices.Chunk(links, peer.MaxBranch) {
		f.relay.Send(to, &peer.Branch{Links: page}, attempt, func(*peer.Answer) {})
	}
}

// Shown takes a part of such a branch.
func (f *Forks) Shown(arrival *relay.Arrival, m *peer.Branch) {
	if fork, ok := f.atlas.Parting(m.Links); ok {
		f.atlas.OfferFork(fork)
	}
	arrival.Answer(new(peer.Branch), nil)
}

// offer sends evidence to a node of this section that holds less, having been away. It does so once a minute at most.
func (f *Forks) offer(to quorum.PublicKey, held int) {
	if _, ours := f.atlas.Own().Find(to); ours && held < f.atlas.ForkCount() && f.env.Now.Sub(f.offered) > time.Minute {
		f.offered = f.env.Now
		forks := f.atlas.Forks()
		for _, i := range f.env.Rand.Perm(len(forks))[:min(len(forks), 8)] {
			f.env.Send(chain.Contact{Key: to}, &peer.Forked{Fork: *forks[i]})
		}
	}
}

// spread passes new evidence to the node's section and its neighbours. It
// goes on for as long as it meets nodes that know the forked key to be genuine.
func (f *Forks) spread() {
	for _, fork := range f.atlas.NewForks() {
		m := &peer.Forked{Fork: *fork}
		f.env.Mention(f.atlas.Own().Nodes(), m)
		f.toNeighbours(m)
	}
}
