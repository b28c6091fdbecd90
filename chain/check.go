package chain

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/quorum"
)

// proofChecker turns a proof into a page. It changes nothing that a verifier trusts.
type proofChecker struct {
	*basis
	keyring   *keyring
	pool      *pool
	branches  branches
	confirmed *confirmations
	trails    *trailChecker
}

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

// check does all that can find a proof invalid, and changes nothing.
func (pc *proofChecker) check(now time.Time, proof *Proof, start *address.Address) (*page, error) {
	if len(proof.Links) > PageLinks || len(proof.Trail) > MaxDepth || len(proof.Bases) > MaxBases {
		return nil, fmt.Errorf("%w: the proof is longer than a page", ErrInvalid)
	}
	p := &page{batch: quorum.Batch{Domain: pc.network.Domain}}
	if err := pc.checkBases(now, p, proof, start); err != nil {
		return nil, err
	}
	for _, link := range proof.Links {
		if err := pc.checkLink(now, p, &link); err != nil {
			return nil, err
		}
	}
	if err := p.batch.Verify(); err != nil {
		return nil, fmt.Errorf("links: %w", invalid(err))
	}
	if checkpoint := proof.Checkpoint; checkpoint != nil && pc.needs(p, checkpoint.For) && !checkpoint.Stale(pc.network, now) {
		if err := pc.trails.checkCheckpoint(now, checkpoint); err != nil {
			return nil, err
		}
		p.confirmed = append(p.confirmed, checkpoint.For)
	}
	if len(proof.Trail) > 0 && pc.needs(p, proof.Trail[0].For) && !pc.confirmed.trailed(now, proof.Trail[0].For) {
		p.trail = pc.trails.cut(now, proof.Trail, p)
		if err := pc.trails.checkVouches(p.trail); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// needs notes a target, and reports whether confirming it would be news.
func (pc *proofChecker) needs(p *page, target Ref) bool {
	if pc.archive.accepted(target.ID) {
		return false
	}
	p.targets = append(p.targets, target)
	return !pc.confirmed.complete(target)
}

func (pc *proofChecker) checkLink(now time.Time, p *page, link *Link) error {
	if link.Parent == (quorum.Hash{}) && p.last.Key != nil {
		link.Parent = p.last.Ref.ID
	}
	parent, ok := pc.branches.lead(p, link.Parent)
	if p.last = (lead{}); !ok || !pc.network.judges(now, parent.Key, link) {
		p.orphans = true
		return nil
	}
	c := &candidate{Link: link, digest: link.Digest(pc.network), parent: parent, seen: now}
	children, err := link.children(pc.network, parent.Trusted, c.digest)
	if err != nil {
		return err
	}
	if twin := p.byDigest[c.digest]; twin != nil {
		if !link.Kind.Merges() {
			p.last = twin.children[len(twin.children)-1]
		}
		return nil
	}
	if successor, ok := pc.archive.successor(link.Parent); ok {
		if c.accepted = successor.Digest(pc.network) == c.digest; !c.accepted {
			c.parent.conflict = conflict{forked: link.Parent}
		}
	}
	if old := pc.pool.byDigest[c.digest]; old != nil {
		c.Link = old.Link // whose certificate has been checked
	} else if !c.accepted {
		if err := link.addTo(&p.batch, pc.network, parent.Key, c.digest); err != nil {
			return fmt.Errorf("link from key %v: %w", parent.Ref, invalid(err))
		}
	}
	for _, child := range children {
		p.last = pc.keyring.descend(pc.network.named(child), c.parent)
		c.children = append(c.children, p.last)
	}
	if link.Kind.Merges() {
		c.children = pc.mergers(p, c)
	}
	p.add(c)
	return nil
}

// mergers returns the keys that half of a merge makes with the accepted other
// half, and with the one seen last. A prover sends halves together, so a fake
// cannot come between them, and n fakes make only n keys.
func (pc *proofChecker) mergers(p *page, c *candidate) []lead {
	var keys []lead
	if key, ok := pc.keyring.mergeWithAccepted(c.parent, c.Link); ok {
		keys = append(keys, key)
	}
	other := p.otherHalf(c)
	if other == nil {
		other = pc.pool.otherHalf(c)
	}
	if other == nil {
		return keys
	}
	if key, ok := pc.network.merge(c.parent.Key, c.Link, other.parent.Key, other.Link); ok {
		keys = append(keys, pc.keyring.descend(key, c.parent, other.parent))
	}
	return keys
}
