package chain

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/quorum"
)

// page is a proof whose signatures have been checked.
type page struct {
	pool
	batch     quorum.Batch
	bases     []Trusted // those that are warranted
	last      lead      // the last key that the link before made, if any
	orphans   bool      // some link's parent is unknown
	targets   []Ref     // what the trail and the checkpoint are for, unless accepted
	trail     []Vouch   // as much of the trail as may be needed
	confirmed []Ref     // by the checkpoint
}

// full reports whether the prover may have had more to send.
func (p *page) full() bool { return len(p.links) >= PageLinks-1 }

// news reports whether p could change what a verifier holds.
func (p *page) news() bool {
	return p.full() || len(p.trail)+len(p.confirmed)+len(p.bases) > 0 ||
		slices.ContainsFunc(p.links, func(c *candidate) bool { return !c.accepted })
}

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
	if v.reach == Home {
		return v.add(source, now, proof, &v.home)
	}
	return v.add(source, now, proof, nil)
}

// add is Add. If start is set, the anchors' word will do for the key at that address.
func (v *Verifier) add(source any, now time.Time, proof *Proof, start *address.Address) ([]Trusted, error) {
	p, err := v.check(now, proof, start)
	if err != nil {
		return nil, err
	}
	u := update{Verifier: v}
	if !p.news() && !u.follow(now, u.following()) && !u.acceptConfirmed(now) {
		return nil, v.lacks(now, p) // the common case, whose cost must not depend on the pool
	}
	if u.takeBases(p) {
		u.take(now, p)
		u.markTips(source, now, p)
	}
	u.finish(now.Add(-v.network.Params.Lifetime))
	if u.fork != nil {
		return u.newHeads(), u.fork
	}
	return u.newHeads(), v.lacks(now, p)
}

// check does all that can find a proof invalid, and changes nothing.
func (v *Verifier) check(now time.Time, proof *Proof, start *address.Address) (*page, error) {
	if len(proof.Links) > PageLinks || len(proof.Trail) > MaxDepth || len(proof.Bases) > MaxBases {
		return nil, fmt.Errorf("%w: the proof is longer than a page", ErrInvalid)
	}
	p := &page{batch: quorum.Batch{Domain: v.network.Domain}}
	if err := v.checkBases(now, p, proof, start); err != nil {
		return nil, err
	}
	for _, link := range proof.Links {
		if err := v.checkLink(now, p, &link); err != nil {
			return nil, err
		}
	}
	if err := p.batch.Verify(); err != nil {
		return nil, fmt.Errorf("links: %w", invalid(err))
	}
	if checkpoint := proof.Checkpoint; checkpoint != nil && v.needs(p, checkpoint.For) && !checkpoint.Stale(v.network, now) {
		if err := checkpoint.Check(v.network, now); err != nil {
			return nil, err
		}
		p.confirmed = append(p.confirmed, checkpoint.For)
	}
	if len(proof.Trail) > 0 && v.needs(p, proof.Trail[0].For) && !v.trailed(now, proof.Trail[0].For) {
		p.trail = v.cut(now, proof.Trail, p)
		if err := v.checkVouches(p.trail); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// needs notes a target, and reports whether confirming it would be news.
func (v *Verifier) needs(p *page, target Ref) bool {
	if v.accepted(target.ID) {
		return false
	}
	p.targets = append(p.targets, target)
	return !v.isConfirmed(target)
}

func (v *Verifier) accepted(id quorum.Hash) bool { return v.archive.has(keyShelf, id) }

func (v *Verifier) checkLink(now time.Time, p *page, link *Link) error {
	if link.Parent == (quorum.Hash{}) && p.last.Key != nil {
		link.Parent = p.last.Ref.ID
	}
	parent, ok := v.lead(p, link.Parent)
	if p.last = (lead{}); !ok || !v.network.judges(now, parent.Key, link) {
		p.orphans = true
		return nil
	}
	c := &candidate{Link: link, digest: link.Digest(v.network), parent: parent, seen: now}
	children, err := link.children(v.network, parent.Trusted, c.digest)
	if err != nil {
		return err
	}
	if twin := p.byDigest[c.digest]; twin != nil {
		if !link.Kind.Merges() {
			p.last = twin.children[len(twin.children)-1]
		}
		return nil
	}
	if successor, ok := v.Successor(link.Parent); ok {
		if c.accepted = successor.Digest(v.network) == c.digest; !c.accepted {
			c.parent.conflict = conflict{forked: link.Parent}
		}
	}
	if old := v.pool.byDigest[c.digest]; old != nil {
		c.Link = old.Link // whose certificate has been checked
	} else if !c.accepted {
		if err := link.addTo(&p.batch, v.network, parent.Key, c.digest); err != nil {
			return fmt.Errorf("link from key %v: %w", parent.Ref, invalid(err))
		}
	}
	for _, child := range children {
		p.last = v.descend(v.network.named(child), c.parent)
		c.children = append(c.children, p.last)
	}
	if link.Kind.Merges() {
		c.children = v.mergers(p, c)
	}
	p.add(c)
	return nil
}

// lead finds a key among those that are accepted, in the page, or candidates.
func (v *Verifier) lead(p *page, id quorum.Hash) (lead, bool) {
	if key, ok := v.Lookup(id); ok {
		accepted := root(key)
		accepted.conflict = v.replaced(key)
		return accepted, true
	}
	key, ok := p.keys[id]
	if !ok {
		key, ok = v.pool.keys[id]
	}
	return key, ok
}

// mergers returns the keys that half of a merge makes with the accepted other
// half, and with the one seen last. A prover sends halves together, so a fake
// cannot come between them, and n fakes make only n keys.
func (v *Verifier) mergers(p *page, c *candidate) []lead {
	var keys []lead
	if key, ok := v.mergeWithAccepted(c.parent, c.Link); ok {
		keys = append(keys, key)
	}
	other := p.otherHalf(c)
	if other == nil {
		other = v.pool.otherHalf(c)
	}
	if other == nil {
		return keys
	}
	if key, ok := v.network.merge(c.parent.Key, c.Link, other.parent.Key, other.Link); ok {
		keys = append(keys, v.descend(key, c.parent, other.parent))
	}
	return keys
}

func (v *Verifier) mergeWithAccepted(parent lead, half *Link) (lead, bool) {
	sibling, ok := v.keyVia(halfShelf, half.Half.Pledges[1-Side(parent.Prefix)])
	if !ok {
		return lead{}, false
	}
	other, ok := v.Successor(sibling.Ref.ID)
	if !ok {
		return lead{}, false
	}
	key, ok := v.network.merge(parent.Key, half, sibling.Key, other)
	if !ok {
		return lead{}, false
	}
	return v.descend(key, parent, root(sibling)), true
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
		if !c.accepted && u.accepted(c.Parent) {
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
		u.remember(confirmation{Ref: ref})
	}
	// Following comes first, since it may show that the trail's start has retired.
	for u.follow(now, u.advancing()) || u.acceptConfirmed(now) || u.useTrail(now, p) || u.acceptOtherSide(now) {
	}
}

// follow accepts one link from each of some heads that counts. If there are two it accepts
// neither, and only a trail, a checkpoint or the sibling that has absorbed the section can tell them apart.
func (u *update) follow(now time.Time, heads []*head) (progress bool) {
	for _, h := range heads {
		links := u.pool.from[h.Ref.ID]
		if len(links) == 0 || !u.counts(now, h) {
			continue
		}
		next := links[0]
		if len(links) > 1 || u.archive.has(forkShelf, h.Ref.ID) {
			next = u.absorbedYield(h)
		}
		if next == nil || u.network.early(now, next.Birth) {
			continue
		}
		if found, _ := u.review([]*candidate{next}); !found.found() {
			u.acceptCandidate(next)
			progress = true
		}
	}
	return progress
}

// absorbedYield returns the candidate from a head that the sibling's accepted absorption names, or nil. A live key
// that has forked is captured, and would otherwise cut the honest sibling off from all who have heard of the fork.
// It starts from the absorption, since the captured key can fill the pool with yields.
func (v *Verifier) absorbedYield(h *head) *candidate {
	if !h.Asking() {
		return nil
	}
	absorption, ok := v.Successor(v.Head(h.Prefix.Sibling().First()).Ref.ID)
	if !ok || absorption.Kind != Absorb {
		return nil
	}
	yield := v.pool.byDigest[absorption.Half.Yield]
	if yield == nil || yield.Kind != Yield || yield.Parent != h.Ref.ID {
		return nil
	}
	if _, ok := v.mergeWithAccepted(yield.parent, yield.Link); !ok {
		return nil
	}
	return yield
}

// advancing returns the heads that have candidates.
func (v *Verifier) advancing() (heads []*head) {
	if v.reach == 0 {
		return nil
	}
	for _, c := range v.pool.links {
		if h := v.heads.find(c.parent.Ref); h != nil && !c.accepted {
			heads = append(heads, h)
		}
	}
	return heads
}

// acceptOtherSide accepts the sibling's links that the own section's half of a merge names, and
// those behind them. No vouch for a section outlives it, so the half stands in for a trail.
func (u *update) acceptOtherSide(now time.Time) bool {
	own, half := u.ownHalf()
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

// ownHalf returns the key of the verifier's own section, and its half of a merge if that is accepted.
func (v *Verifier) ownHalf() (Trusted, *Half) {
	own := v.Head(v.home)
	if v.reach == 0 || !own.Pledged() {
		return own, nil
	}
	link, ok := v.Successor(own.Ref.ID)
	if !ok {
		return own, nil
	}
	return own, link.Half
}

func (u *update) useTrail(now time.Time, p *page) bool {
	trail := u.cut(now, p.trail, nil)
	if len(trail) == 0 {
		return false
	}
	u.remember(u.byTrail(slices.Clone(trail)))
	p.trail = nil
	return true
}

// acceptConfirmed accepts one confirmed key that is live and that a chain leads to.
func (u *update) acceptConfirmed(now time.Time) bool {
	for _, confirmed := range u.confirmed {
		if confirmed.used {
			continue
		}
		ref := confirmed.Ref
		judged := func(other Ref) bool { return other == ref }
		// One trail is enough to have a rival reported as confirmed, since that is refused.
		key, ok := u.pool.keys[ref.ID]
		if ok && key.Ref == ref && key.Live(u.network, now) && (key.conflict.found() || u.suffices(now, confirmed, key.Trusted)) {
			u.acceptBranch(key)
			u.settle(judged)
			return true
		}
		// A yield makes no key until it is absorbed, so if its parent has expired by then, a checkpoint names the link itself.
		if c := u.pool.byDigest[ref.ID]; c != nil && c.Kind == Yield && !c.accepted && !u.network.early(now, c.Birth) && confirmed.trail == nil {
			u.acceptAncestry(ref.ID)
			u.settle(judged)
			return true
		}
	}
	return false
}

// markTips notes where the page ended. A full page may end at an old key that
// is already accepted, and without a tip there the same page would come for ever.
func (u *update) markTips(source any, now time.Time, p *page) {
	for _, end := range p.ends() {
		if accepted := u.accepted(end.Ref.ID); !accepted || (p.full() && u.heads.find(end.Ref) == nil) {
			u.pool.mark(tip{end, now, accepted, source})
		}
	}
}

// lacks returns the verdict on what a page has left unproved.
func (v *Verifier) lacks(now time.Time, p *page) error {
	for _, target := range p.targets {
		if !v.accepted(target.ID) {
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
		return v.missing(now, Ref{Prefix: v.Head(v.home).Prefix}, true)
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
