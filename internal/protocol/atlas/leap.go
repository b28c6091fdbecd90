package atlas

import (
	"maps"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// maxLeaps bounds the leaps that are kept for the other members, to about 2 MB. It covers those
	// that a node fetches at once.
	maxLeaps = 256
	// maxSkipped bounds the branches that wait to be shown to their sections.
	maxSkipped = 16
)

// Skipped is a branch that may start among the links which the node has leapt over. It may be unsigned.
type Skipped struct {
	Section address.Prefix
	Links   []chain.Link
}

// Leaps takes leaps, and keeps them in memory for the other members.
type Leaps struct {
	atlas *Atlas
	env   *env.Env

	leaps   map[quorum.Hash]*chain.Leap // by their keys
	skipped []Skipped                   // see NewSkipped
}

// Wanted reports whether the node would take a leap to a key under a prefix. An anchor checks every link, and
// a node in no section can get no trail.
func (l *Leaps) Wanted(p address.Prefix) bool {
	return !l.atlas.Anchor() && l.atlas.Settled() && l.atlas.MayLeap(l.env.Now, p)
}

// Take takes a leap from a peer, with the trail to its key, and reports whether it made that key trusted.
func (l *Leaps) Take(leap *chain.Leap, trail []chain.Vouch) (news bool) {
	proof, counters := &chain.Proof{Trail: trail}, &l.env.Counters
	counters.Proofs++
	counters.ProofBytes += uint64(len(wire.Encode(leap)) + len(wire.Encode(proof)))
	key := leap.Key.Ref(l.env.Net)
	if !l.Wanted(key.Prefix) {
		return false
	}
	var from []chain.Ref
	for _, head := range l.atlas.Heads(key.Prefix) {
		from = append(from, head.Ref)
	}
	heads, err := l.atlas.Leap(l.env.Now, leap, trail)
	l.atlas.judged("leap", err)
	if _, sealed := l.atlas.Successor(l.atlas.signing); sealed || l.atlas.followedMoved() {
		l.atlas.refresh() // A link that had to wait may be accepted with any proof.
	}
	if len(heads) == 0 || !l.atlas.Counts(key) {
		return false
	}
	counters.Links += uint64(len(from))
	l.atlas.keepWarrant(heads, proof)
	l.keep(key, leap, from)
	for _, branch := range l.atlas.Branches(key.Prefix) {
		l.NoteSkipped(key.Prefix.First(), branch)
	}
	return true
}

// keep keeps the part of a leap that the node has checked.
func (l *Leaps) keep(key chain.Ref, leap *chain.Leap, from []chain.Ref) {
	checked, _ := leap.From(from)
	checked.Inclusions = l.env.Net.Sufficient(l.env.Now, leap.Inclusions)
	maps.DeleteFunc(l.leaps, func(_ quorum.Hash, old *chain.Leap) bool { return !l.current(old) })
	if l.leaps == nil || len(l.leaps) == maxLeaps {
		l.leaps = map[quorum.Hash]*chain.Leap{}
	}
	l.leaps[key.ID] = checked
}

func (l *Leaps) current(leap *chain.Leap) bool {
	return l.env.Net.Sufficient(l.env.Now, leap.Inclusions) != nil
}

// Pass returns the leap that the node has taken to a head, if that would serve a verifier, or else nil.
func (l *Leaps) Pass(head chain.Trusted, known chain.Known) *chain.Leap {
	leap, taken := l.leaps[head.Ref.ID]
	if !taken || !l.current(leap) {
		return nil
	}
	from, far := l.atlas.LeapHeads(l.env.Now, head, known)
	if !far {
		return nil
	}
	part, _ := leap.From(from)
	return part
}

// NoteSkipped takes links that have not led to a key at an address, in case they fork the line that the node has
// leapt along there.
func (l *Leaps) NoteSkipped(at address.Address, links []chain.Link) {
	if len(l.skipped) == maxSkipped {
		return
	}
	if branch := l.atlas.Skipped(at, links); len(branch) > 0 {
		l.skipped, l.atlas.changed = append(l.skipped, Skipped{l.atlas.Head(at).Prefix, branch}), true
	}
}

// noteTrimmed is NoteSkipped for links that were not worth checking, if the first shows whose they are.
func (l *Leaps) noteTrimmed(links []chain.Link) {
	_, rest := l.atlas.Sift(links)
	if len(rest) == 0 {
		return
	}
	if parent, accepted := l.atlas.Lookup(rest[0].Parent); accepted {
		l.NoteSkipped(parent.Prefix.First(), rest)
	}
}

// NewSkipped returns, once, the branches that only their own sections can judge.
func (l *Leaps) NewSkipped() []Skipped {
	skipped := l.skipped
	l.skipped = nil
	return skipped
}
