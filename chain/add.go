package chain

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/quorum"
)

// Add takes a proof, and returns the keys that became heads. An error is the
// verdict on the rest: a *MissingError if links stay unproved or lack a parent.
// An invalid proof changes nothing. A fork is stored, and the accepted branch
// stays. A *ForkError does not say that the proof was the false side: ask Key.
//
// The trail or checkpoint may come before, with or after the links. A link
// born in the future stays a candidate until some later Add finds it due.
func (v *Verifier) Add(now time.Time, proof *Proof) ([]Trusted, error) {
	return v.AddFrom(nil, now, proof)
}

// AddFrom is Add for one who is sent proofs unasked. The room for the ends of
// unproved branches is shared among the sources, which may be any comparable values.
func (v *Verifier) AddFrom(source any, now time.Time, proof *Proof) ([]Trusted, error) {
	if v.keyring.reach == Home {
		return v.add(source, now, proof, &v.keyring.home)
	}
	return v.add(source, now, proof, nil)
}

// add is Add. If start is set, the anchors' word will do for the key at that address.
func (v *Verifier) add(source any, now time.Time, proof *Proof, start *address.Address) ([]Trusted, error) {
	p, err := v.proofs.check(now, proof, start)
	if err != nil {
		return nil, err
	}
	u := v.newUpdate()
	if !p.news() && !u.follow(now, u.keyring.following()) && !u.acceptConfirmed(now) {
		return nil, v.lacks(now, p) // the common case, whose cost must not depend on the pool
	}
	if u.takeBases(p) {
		u.take(now, p)
		u.markTips(source, now, p)
	}
	heads, err := u.conclude(now)
	if err != nil {
		return heads, err
	}
	return heads, v.lacks(now, p)
}

// conclude finishes an update that a proof has made, and returns the new heads with any fork that it has met.
func (u *update) conclude(now time.Time) ([]Trusted, error) {
	u.finish(now.Add(-u.network.Params.Lifetime))
	if u.fork != nil {
		return u.newHeads(), u.fork
	}
	return u.newHeads(), nil
}

func (r *records) accepted(id quorum.Hash) bool { return r.has(keyShelf, id) }

func (k *keyring) mergeWithAccepted(parent lead, half *Link) (lead, bool) {
	sibling, ok := k.archive.keyVia(halfShelf, half.Half.Pledges[1-Side(parent.Prefix)])
	if !ok {
		return lead{}, false
	}
	other, ok := k.archive.successor(sibling.Ref.ID)
	if !ok {
		return lead{}, false
	}
	key, ok := k.network.merge(parent.Key, half, sibling.Key, other)
	if !ok {
		return lead{}, false
	}
	return k.descend(key, parent, root(sibling)), true
}

// merge is Merged for halves in either order.
func (n *Network) merge(a *Key, fromA *Link, b *Key, fromB *Link) (Trusted, bool) {
	if Side(a.Prefix) == 1 {
		a, fromA, b, fromB = b, fromB, a, fromA
	}
	key, err := Merged(n, [2]*Key{a, b}, [2]*Statement{&fromA.Statement, &fromB.Statement})
	if err != nil {
		return Trusted{}, false
	}
	return n.named(key), true
}

// take accepts all that a page proves, alone or with what came before.
func (u *update) take(now time.Time, p *page) {
	u.pool.take(&p.pool)
	for _, c := range p.links {
		if !c.accepted && u.archive.accepted(c.Parent) {
			u.noteFork(c.parent.Trusted)
		}
		for _, child := range c.children {
			if rival := child.conflict.rival; rival != nil && !c.accepted {
				u.reportRival(rival)
			}
		}
	}
	for _, c := range p.links {
		if !c.accepted && u.archive.has(originShelf, c.digest) {
			u.acceptAncestry(c.digest) // an inherited key has fixed it
		}
	}
	for _, ref := range p.confirmed {
		u.confirmed.remember(confirmation{Ref: ref})
	}
	// Following comes first, since it may show that the trail's start has retired.
	for u.follow(now, u.keyring.following()) || u.acceptConfirmed(now) || u.useTrail(now, p) || u.acceptOtherSide(now) {
	}
}

// follow accepts one link from each of some heads that counts. If there are two it accepts
// neither, and only a trail, a checkpoint or the sibling that has absorbed the section can tell them apart.
func (u *update) follow(now time.Time, heads []*head) (progress bool) {
	for _, h := range heads {
		links := u.pool.from[h.Ref.ID]
		if len(links) == 0 || !u.keyring.counts(now, h) {
			continue
		}
		next := links[0]
		if len(links) > 1 || u.archive.has(forkShelf, h.Ref.ID) {
			next = u.branches.absorbedYield(h)
		}
		if next == nil || u.network.early(now, next.Birth) {
			continue
		}
		if found, _ := u.branches.review([]*candidate{next}); !found.found() {
			u.acceptCandidate(next)
			progress = true
		}
	}
	return progress
}

// acceptOtherSide accepts the sibling's links that the own section's half of a merge names, and
// those behind them. No vouch for a section outlives it, so the half stands in for a trail.
func (u *update) acceptOtherSide(now time.Time) bool {
	own, half := u.keyring.ownHalf()
	if half == nil {
		return false
	}
	for _, digest := range []quorum.Hash{half.Yield, half.Pledges[1-Side(own.Prefix)]} {
		c := u.pool.byDigest[digest]
		if c == nil || c.accepted {
			continue
		}
		if c.parent.Prefix == own.Prefix.Sibling() && !u.network.early(now, c.Birth) {
			u.acceptAncestry(digest)
		}
		if c.accepted {
			return true
		}
	}
	return false
}

func (u *update) useTrail(now time.Time, p *page) bool {
	trail := u.trails.cut(now, p.trail, nil)
	if len(trail) == 0 {
		return false
	}
	u.confirmed.remember(u.confirmed.byTrail(slices.Clone(trail)))
	p.trail = nil
	return true
}

// acceptConfirmed accepts one confirmed key that is live and that a chain leads to.
func (u *update) acceptConfirmed(now time.Time) bool {
	for _, confirmed := range u.confirmed.list {
		if confirmed.used {
			continue
		}
		ref := confirmed.Ref
		judged := func(other Ref) bool { return other == ref }
		// One trail is enough to have a rival reported as confirmed, since that is refused.
		key, ok := u.pool.keys[ref.ID]
		if ok && key.Ref == ref && key.Live(u.network, now) && (key.conflict.found() || u.confirmed.suffices(now, confirmed, key.Trusted)) {
			u.acceptBranch(key)
			u.confirmed.settle(judged)
			return true
		}
		// A yield makes no key until it is absorbed, so if its parent has expired by then, a checkpoint names the link itself.
		if c := u.pool.byDigest[ref.ID]; c != nil && c.Kind == Yield && !c.accepted && !u.network.early(now, c.Birth) && confirmed.trail == nil {
			u.acceptAncestry(ref.ID)
			u.confirmed.settle(judged)
			return true
		}
	}
	return false
}

// markTips notes where the page ended. A full page may end at an old key that
// is already accepted, and without a tip there the same page would come for ever.
func (u *update) markTips(source any, now time.Time, p *page) {
	for _, end := range p.ends() {
		if accepted := u.archive.accepted(end.Ref.ID); !accepted || (p.full() && u.keyring.heads.find(end.Ref) == nil) {
			u.pool.mark(tip{end, now, accepted, source})
		}
	}
}

// lacks returns the verdict on what a page has left unproved.
func (v *Verifier) lacks(now time.Time, p *page) error {
	for _, target := range p.targets {
		if !v.archive.accepted(target.ID) {
			_, held := v.pool.keys[target.ID]
			return v.missing(now, target, !held)
		}
	}
	for _, c := range slices.Backward(p.links) {
		switch {
		case c.accepted:
		case len(c.children) > 0:
			return v.missing(now, c.children[0].Ref, p.orphans)
		default:
			return v.missing(now, Ref{Prefix: c.parent.Prefix.Parent()}, true)
		}
	}
	if p.orphans {
		return v.missing(now, Ref{Prefix: v.Head(v.keyring.home).Prefix}, true)
	}
	return nil
}

// certified checks a quorum's certificate, and gives the verdict on a bad one.
func (n *Network) certified(roster quorum.Roster, digest quorum.Hash, cert *quorum.Certificate) error {
	return invalid(n.Verify(roster, digest, cert))
}

func invalid(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalid, err)
}
