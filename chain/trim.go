package chain

import (
	"slices"
	"time"
)

// Trim returns a proof with only the links that are worth checking. Whoever kept an old key can
// sign a branch without end. Where v holds a live key, no branch that starts behind it can become
// v's own, so v takes only a link that shows a fork, or a rival that a trail or a checkpoint confirms.
func (v *Verifier) Trim(now time.Time, proof *Proof) *Proof {
	accepted, rest := v.Sift(proof.Links)
	if len(rest) == 0 || len(proof.Bases) > 0 {
		return proof
	}
	first := slices.IndexFunc(rest, func(link Link) bool { return v.leadsOn(now, &link) })
	if first == 0 || v.confirmsNews(now, proof) {
		return proof
	}
	trimmed := *proof
	trimmed.Links = accepted
	if first > 0 {
		trimmed.Links = append(accepted, rest[first:]...)
	} else if i := slices.IndexFunc(rest, v.showsFork); i >= 0 {
		trimmed.Links, trimmed.Trail = append(accepted, rest[i]), nil
	}
	return &trimmed
}

// leadsOn reports whether a link that is not accepted might lead to a new head.
func (v *Verifier) leadsOn(now time.Time, link *Link) bool {
	parent, known := v.branches.lead(new(page), link.Parent)
	if !known {
		return false
	}
	return slices.ContainsFunc(v.Heads(parent.Prefix), func(head Trusted) bool {
		ahead := parent.Generation >= head.Generation && !parent.conflict.found()
		return ahead || !head.Live(v.network, now)
	})
}

// showsFork reports whether a link that is not accepted is the first evidence that its parent has forked.
func (v *Verifier) showsFork(link Link) bool {
	return v.archive.has(linkShelf, link.Parent) && !v.archive.has(forkShelf, link.Parent)
}

// confirmsNews reports whether a proof's checkpoint or trail is good, and is for a key that v has not accepted.
func (v *Verifier) confirmsNews(now time.Time, proof *Proof) bool {
	if c := proof.Checkpoint; c != nil && !v.archive.accepted(c.For.ID) && v.trails.checkCheckpoint(now, c) == nil {
		return true
	}
	return len(proof.Trail) > 0 && !v.archive.accepted(proof.Trail[0].For.ID) && v.CheckTrail(now, proof.Trail[0].For, proof.Trail) == nil
}
