package chain

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// A leap takes a verifier from expired keys of a distant section to its live one, at a cost that does not depend on
// the number of links between them. It takes both of these, and neither is enough alone:
//
//   - the anchors' word that they hold the live key, and have checked every link from the verifier's keys to it;
//   - a trail to the live key.

// MinLeap is the number of links up to which a walk is about as cheap as a leap, and needs no anchors.
const MinLeap = 32

// Leap stands for the links from some expired keys to a live one.
type Leap struct {
	Key Key
	// Starts has one for each key that the receiver holds under Key's prefix.
	Starts []LeapStart
	// Inclusions are the anchors' word for Key. Every start's path passes through the Past of each.
	Inclusions []Inclusion
}

// LeapStart is the link from an expired key, with its path in the Past of a later key. The receiver keeps the link,
// and so has evidence against any other from the same key.
type LeapStart struct {
	Link Link
	Path Path
}

// Code implements the canonical encoding.
func (l *Leap) Code(c *wire.Coder) {
	l.Key.Code(c)
	wire.List(c, &l.Starts, MaxBases)
	wire.List(c, &l.Inclusions, quorum.MaxSeats)
}

// Code implements the canonical encoding.
func (s *LeapStart) Code(c *wire.Coder) {
	s.Link.Code(c)
	s.Path.Code(c)
}

// From returns l with only the starts at some keys. It reports false if one is lacking.
func (l *Leap) From(keys []Ref) (*Leap, bool) {
	part := &Leap{Key: l.Key, Inclusions: l.Inclusions}
	for _, key := range keys {
		i := slices.IndexFunc(l.Starts, func(s LeapStart) bool { return s.Link.Parent == key.ID })
		if i < 0 {
			return nil, false
		}
		part.Starts = append(part.Starts, l.Starts[i])
	}
	return part, true
}

// covering returns those of some inclusions whose Past holds a start.
func (s *LeapStart) covering(n *Network, inclusions []Inclusion) []Inclusion {
	link := s.Link.Digest(n)
	misses := func(in Inclusion) bool { return !s.Path.reaches(n, link, in.Past) }
	return slices.DeleteFunc(slices.Clone(inclusions), misses)
}

// MayLeap reports whether v would leap to a key with some prefix: every head there has expired, and is not followed.
func (v *Verifier) MayLeap(now time.Time, p address.Prefix) bool {
	walked := func(h *head) bool {
		return now.Before(h.Expiry(v.network)) || slices.Contains(v.keyring.following(), h)
	}
	return v.keyring.holder(p, walked) == nil
}

// Leap takes a leap with a trail to its key, and returns the keys that became heads. The verdicts are those of Add.
// A leap that is not taken leaves nothing behind, so the trail must come with it.
func (v *Verifier) Leap(now time.Time, leap *Leap, trail []Vouch) ([]Trusted, error) {
	key := v.network.named(new(leap.Key))
	if v.archive.accepted(key.Ref.ID) {
		return nil, nil
	}
	p, err := v.checkLeap(now, key, leap, trail)
	if err != nil {
		return nil, err
	}
	u := v.newUpdate()
	u.leap(now, key, p)
	return u.conclude(now)
}

// checkLeap returns the page of a leap's first links, if the leap is to be taken. It changes nothing.
func (v *Verifier) checkLeap(now time.Time, key Trusted, leap *Leap, trail []Vouch) (*page, error) {
	if !key.Roster.Valid() || key.Prefix.Len() > MaxDepth {
		return nil, fmt.Errorf("%w: a leap to %v, which is no possible key", ErrInvalid, key.Ref)
	}
	leap, lands := v.landing(now, key, leap)
	if !lands {
		return nil, v.missing(now, key.Ref, true)
	}
	word, err := v.CheckIncluded(now, key.Ref, leap.Inclusions)
	if err != nil {
		return nil, err
	}
	var links []Link
	for _, start := range leap.Starts {
		if len(start.covering(v.network, word)) < len(word) {
			return nil, fmt.Errorf("%w: the leap to key %v has a false path", ErrInvalid, key.Ref)
		}
		links = append(links, start.Link)
	}
	if err := v.CheckTrail(now, key.Ref, trail); err != nil {
		return nil, err
	}
	p, err := v.proofs.check(now, &Proof{Links: links}, nil)
	if err == nil && p.orphans {
		return nil, v.missing(now, key.Ref, true)
	}
	return p, err
}

// landing returns the part of a leap that starts at v's heads, if its key is live and later than each of them.
func (v *Verifier) landing(now time.Time, key Trusted, leap *Leap) (*Leap, bool) {
	if !key.Live(v.network, now) || !v.MayLeap(now, key.Prefix) {
		return nil, false
	}
	var heads []Ref
	for _, h := range v.Heads(key.Prefix) {
		if h.Generation >= key.Generation || !h.Before(key.Key) {
			return nil, false
		}
		heads = append(heads, h.Ref)
	}
	return leap.From(heads)
}

// leap accepts the first links of a leap that has been checked, and then its key.
func (u *update) leap(now time.Time, key Trusted, first *page) {
	u.take(now, first)
	var links, starts []quorum.Hash
	for _, c := range first.links {
		links, starts = append(links, c.digest), append(starts, c.Parent)
	}
	if found := u.acceptAncestry(links...); found.found() {
		u.refuse(found)
		return
	}
	u.inherit(key)
	if u.archive.accepted(key.Ref.ID) {
		u.archive.save(leapShelf, key.Ref.ID, idList(&starts))
	}
}

func idList(ids *[]quorum.Hash) wire.Value {
	return wire.Func(func(c *wire.Coder) { wire.List(c, ids, MaxMarks) })
}

// LeapStarts returns the keys from which v has leapt to a key, if it has and still holds them all. A walk counts as
// a leap over the links that v has checked and had no room for.
func (v *Verifier) LeapStarts(key Ref) (starts []Trusted) {
	var ids []quorum.Hash
	v.archive.load(leapShelf, key.ID, idList(&ids))
	for _, id := range ids {
		start, held := v.Lookup(id)
		if !held {
			return nil
		}
		starts = append(starts, start)
	}
	return starts
}

// Leapt returns the Gap behind an accepted key, and reports whether a leap has left it.
func (v *Verifier) Leapt(key Ref) (gap Ref, leapt bool) {
	gap, open := v.Gap(key)
	return gap, open && v.archive.has(leapShelf, gap.ID)
}

// Skipped returns the links of a branch that v cannot compare with the line at an address, since they may start among
// the links that it has leapt over. They have not been checked. The section there can tell whether they fork its line.
func (v *Verifier) Skipped(at address.Address, links []Link) []Link {
	_, rest := v.Sift(links)
	if len(rest) == 0 || v.archive.has(linkShelf, rest[0].Parent) {
		return nil
	}
	gap, leapt := v.Leapt(v.Head(at).Ref)
	if !leapt {
		return nil
	}
	if parent, known := v.branches.lead(new(page), rest[0].Parent); known && parent.Generation >= gap.Generation {
		return nil
	}
	return rest
}

// LeapHeads returns the heads of a receiver from which a leap to an accepted key would start. It reports false if
// the receiver needs the links: they are few, or one of its heads is live, or is not an accepted key.
func (v *Verifier) LeapHeads(now time.Time, target Trusted, known Known) (heads []Ref, ok bool) {
	described := known.Scope.Covers(target.Prefix)
	for _, h := range known.Heads {
		if !h.Prefix.Overlaps(target.Prefix) || slices.Contains(heads, h) {
			continue
		}
		held, accepted := v.Lookup(h.ID)
		if !accepted || held.Ref != h || len(heads) == MaxBases {
			return nil, false
		}
		if now.Add(v.network.Params.Skew).Before(held.Expiry(v.network)) {
			return nil, false
		}
		heads, described = append(heads, h), described || h.Prefix.Covers(target.Prefix)
	}
	if !described || len(heads) == 0 || !target.Live(v.network, now) {
		return nil, false
	}
	_, near := v.Bases(target.Ref, Known{Heads: heads}, MinLeap, nil)
	return heads, !near
}

// ProveLeap returns the leap to an accepted key from some of its ancestors, with as few of the key's inclusions as
// will do. It reports false if too few of them go back that far. It reads O(log² n) records once the key is indexed.
func (v *Verifier) ProveLeap(now time.Time, target Trusted, heads []Ref, inclusions []Inclusion) (*Leap, bool) {
	if v.network.Sufficient(now, inclusions) == nil {
		return nil, false
	}
	leap, trees := &Leap{Key: *target.Key}, v.pasts.of(target).trees()
	for _, h := range heads {
		link, linked := v.Successor(h.ID)
		if !linked {
			return nil, false
		}
		var best LeapStart
		var covering []Inclusion
		for _, tree := range trees {
			if !tree.holds(h.Generation) {
				continue
			}
			path, _ := v.pasts.path(tree, h.Generation)
			start := LeapStart{*link, path}
			if some := start.covering(v.network, inclusions); len(some) > len(covering) {
				best, covering = start, some
			}
		}
		leap.Starts, inclusions = append(leap.Starts, best), covering
	}
	leap.Inclusions = v.network.Sufficient(now, inclusions)
	return leap, leap.Inclusions != nil
}

// Branches returns the unproved branches under a prefix, each as Branch does.
func (v *Verifier) Branches(p address.Prefix) (branches [][]Link) {
	for _, t := range v.pool.tips {
		if t.Prefix.Overlaps(p) && !t.accepted {
			branches = append(branches, v.Branch(t.Ref))
		}
	}
	return branches
}
