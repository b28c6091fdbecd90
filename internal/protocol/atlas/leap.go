package atlas

import (
	"errors"
	"maps"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// maxLeaps bounds the leaps that are kept for the other members, to about 2 MB. It covers those that a node
	// fetches at once.
	maxLeaps = 256
	// maxSkipped bounds the branches that wait to be shown to their sections.
	maxSkipped = 16
)

// Skipped is a branch that may start among the links which the node has leapt over. It may be unsigned.
type Skipped struct {
	Section address.Prefix
	Links   []chain.Link
}

// leaping is what the node keeps in memory of its leaps.
type leaping struct {
	leaps   map[quorum.Hash]*chain.Leap // by their keys
	skipped []Skipped                   // see NewSkipped
}

// WouldLeap reports whether the node would take a leap to a key under a prefix. An anchor checks every link.
func (a *Atlas) WouldLeap(p address.Prefix) bool { return !a.Anchor() && a.MayLeap(a.env.Now, p) }

// TakeLeap takes a leap from a peer, with the trail to its key, and reports whether it made that key trusted.
func (a *Atlas) TakeLeap(leap *chain.Leap, trail []chain.Vouch) (news bool) {
	proof, counters := &chain.Proof{Trail: trail}, &a.env.Counters
	counters.Proofs++
	counters.ProofBytes += uint64(len(wire.Encode(leap)) + len(wire.Encode(proof)))
	key := leap.Key.Ref(a.env.Net)
	if !a.WouldLeap(key.Prefix) {
		return false
	}
	var from []chain.Ref
	for _, head := range a.Heads(key.Prefix) {
		from = append(from, head.Ref)
	}
	heads, err := a.Leap(a.env.Now, leap, trail)
	var fork *chain.ForkError
	if errors.As(err, &fork) {
		a.noteVerdict(fork)
	} else if errors.Is(err, chain.ErrInvalid) {
		a.env.Reject("leap", err)
	}
	if len(heads) == 0 || !a.Counts(key) {
		return false
	}
	counters.Links += uint64(len(from))
	a.keepWarrant(heads, proof)
	a.keepLeap(key, leap, from)
	for _, branch := range a.Branches(key.Prefix) {
		a.NoteSkipped(key.Prefix.First(), branch)
	}
	return true
}

// keepLeap keeps the part of a leap that the node has checked.
func (a *Atlas) keepLeap(key chain.Ref, leap *chain.Leap, from []chain.Ref) {
	checked, _ := leap.From(from)
	checked.Inclusions = a.env.Net.Sufficient(a.env.Now, leap.Inclusions)
	maps.DeleteFunc(a.leaps, func(_ quorum.Hash, old *chain.Leap) bool { return !a.current(old) })
	if a.leaps == nil || len(a.leaps) == maxLeaps {
		a.leaps = map[quorum.Hash]*chain.Leap{}
	}
	a.leaps[key.ID] = checked
}

func (a *Atlas) current(leap *chain.Leap) bool {
	return a.env.Net.Sufficient(a.env.Now, leap.Inclusions) != nil
}

// PassLeap returns the leap that the node has taken to a head, if that would serve a verifier, or else nil.
func (a *Atlas) PassLeap(head chain.Trusted, known chain.Known) *chain.Leap {
	leap, taken := a.leaps[head.Ref.ID]
	if !taken || !a.current(leap) {
		return nil
	}
	from, far := a.LeapHeads(a.env.Now, head, known)
	if !far {
		return nil
	}
	part, _ := leap.From(from)
	return part
}

// NoteSkipped takes links that have not led to a key at an address, in case they fork the line that the node has
// leapt along there.
func (a *Atlas) NoteSkipped(at address.Address, links []chain.Link) {
	if len(a.skipped) == maxSkipped {
		return
	}
	if branch := a.Skipped(at, links); len(branch) > 0 {
		a.skipped, a.changed = append(a.skipped, Skipped{a.Head(at).Prefix, branch}), true
	}
}

// noteTrimmed is NoteSkipped for links that were not worth checking, if the first of them says which section's they are.
func (a *Atlas) noteTrimmed(links []chain.Link) {
	_, rest := a.Sift(links)
	if len(rest) == 0 {
		return
	}
	if parent, accepted := a.Lookup(rest[0].Parent); accepted {
		a.NoteSkipped(parent.Prefix.First(), rest)
	}
}

// NewSkipped returns, once, the branches that only their own sections can judge.
func (a *Atlas) NewSkipped() []Skipped {
	skipped := a.skipped
	a.skipped = nil
	return skipped
}
