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
	offered time.Time             // when a node that lacked evidence was last sent some
	shown   map[showing]time.Time // when each section was last shown a rival of its key
	// excluded has the key that each member has shown to be on another branch: see Excludes.
	excluded map[quorum.PublicKey]chain.Ref
}

// showing is a kind of branch that a section is shown. Anyone can make up links that nobody has checked, so those are
// counted apart.
type showing struct {
	section address.Prefix
	checked bool
}

// showRivals shows each section the branches that have stepped over its keys, and those that may start among the links
// which the node has leapt over.
func (f *Forks) showRivals() {
	for _, rival := range f.atlas.NewRivals() {
		f.showRarely(showing{rival.Held.Prefix, true}, func() []chain.Link { return f.atlas.Branch(rival.Other) })
	}
	for _, skipped := range f.atlas.Leaps.NewSkipped() {
		f.showRarely(showing{skipped.Section, false}, func() []chain.Link { return skipped.Links })
	}
}

// showRarely shows a section one branch of a kind in each renewal interval. Whoever kept an old key can sign branches
// without end.
func (f *Forks) showRarely(kind showing, branch func() []chain.Link) {
	maps.DeleteFunc(f.shown, func(_ showing, at time.Time) bool { return f.env.Now.Sub(at) > f.env.Net.Params.Renewal })
	if _, lately := f.shown[kind]; lately {
		return
	}
	if links := branch(); len(links) > 0 {
		f.shown[kind] = f.env.Now
		f.show(kind.section.First(), links, 0)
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

// rivals reports whether a key of the node's section cannot be on the node's own line.
func (f *Forks) rivals(key chain.Ref) bool {
	own := f.atlas.Own()
	return key.Prefix.Contains(f.atlas.Home()) && f.atlas.Contests(key) && f.Rooted(own.Ref)
}

// compare shows the node's line to a fellow that holds a rival key. Neither would fetch a key that is no later than its
// own, so neither would otherwise see the fork.
func (f *Forks) compare(fellow quorum.PublicKey, held chain.Ref) {
	own := f.atlas.Own()
	if held == own.Ref {
		return
	}
	if node, ours := own.Find(fellow); ours && f.rivals(held) {
		f.ShowLine([]chain.Node{node}, own.Ref)
	}
}

// ShowLine sends some nodes the latest steps that led to a key.
func (f *Forks) ShowLine(to []chain.Node, ref chain.Ref) {
	if key, held := f.atlas.Lookup(ref.ID); held {
		f.env.SendAll(to, &peer.Line{Key: *key.Key, History: peer.History{Steps: f.atlas.History(ref)}})
	}
}

// Line makes evidence of such steps, if they part from the node's own.
func (f *Forks) Line(from quorum.PublicKey, m *peer.Line) {
	fork, parts := f.atlas.PartingOf(&m.Key, m.Steps)
	if !parts {
		return
	}
	f.atlas.OfferFork(fork)
	f.env.Send(chain.Contact{Key: from}, &peer.Forked{Fork: *fork})
	own := f.atlas.Own()
	maps.DeleteFunc(f.excluded, func(member quorum.PublicKey, _ chain.Ref) bool { return !own.Roster.Has(member) })
	if own.Roster.Has(from) && m.Key.Birth.Before(own.Expiry(f.env.Net)) && f.Rooted(own.Ref) {
		f.excluded[from] = m.Key.Ref(f.env.Net)
	}
}

// Excludes reports whether a member has shown that this node can never sign under a key. The key is on another branch,
// and was made before the node's own expired, so no checkpoint can bring the node to it.
func (f *Forks) Excludes(member quorum.PublicKey, key chain.Ref) bool {
	shown, found := f.excluded[member]
	return found && shown == key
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
