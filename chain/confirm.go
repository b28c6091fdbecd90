package chain

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
)

// A branch from live keys is hard to forge, so one trail to its end is enough. One with a link from an expired key is not, and then
// every section on the trail could pass it off alone. So it takes two trails that are apart, unless the anchors or the verifier's
// own section confirm it. Two such trails lead to every section that is no neighbour: see SecondWay.

// maxConfirmed bounds the confirmations that are kept, to about 4 MB at the target's size.
// Only a good trail or checkpoint adds one, and one that is forgotten can be sent again.
const maxConfirmed = 256

// confirmation is a trail or a checkpoint that has been checked.
type confirmation struct {
	Ref
	trail []Vouch
	// through are the regions on whose word it rests.
	through []address.Prefix
	used    bool // its key has been judged, and it is kept only to be passed on
}

// confirmations are the good trails and checkpoints that a verifier has lately seen, and the rule for when they suffice.
type confirmations struct {
	*basis
	keyring  *keyring
	pool     *pool
	branches branches

	list []confirmation // oldest first
}

// region returns the widest prefix around a section that does not hold the verifier's address, unless the section is its own.
// Witnesses are told apart by that, since a captured section can split into as many as it likes.
func (k *keyring) region(section address.Prefix) (address.Prefix, bool) {
	distance := section.Distance(k.home.Prefix(address.MaxLen))
	if distance == 0 {
		return section, false
	}
	return section.Shorten(bits.LeadingZeros64(distance) + 1), true
}

// byTrail returns the confirmation that a trail makes, once it has been cut at its start.
func (cs *confirmations) byTrail(trail []Vouch) confirmation {
	c := confirmation{Ref: trail[0].For, trail: trail}
	for i := range trail {
		by := trail[i].By.Prefix
		alone := by.Len() == 1 && cs.keyring.head(cs.keyring.home).Prefix == by.Sibling() // in a network of two sections there is nobody else to ask
		if region, other := cs.keyring.region(by); other && !alone {
			c.through = append(c.through, region)
		}
	}
	c.through = slices.Compact(c.through)
	return c
}

// apart reports whether two confirmations are of one key, and rest on no region in common.
func (c *confirmation) apart(other confirmation) bool {
	return c.Ref == other.Ref && !slices.ContainsFunc(c.through, func(p address.Prefix) bool { return slices.Contains(other.through, p) })
}

// avoids reports whether a confirmation rests on nothing in a section's region.
func (cs *confirmations) avoids(c confirmation, section address.Prefix) bool {
	region, other := cs.keyring.region(section)
	return !other || !slices.Contains(c.through, region)
}

// remember keeps a confirmation, in place of any that rests on the same regions.
func (cs *confirmations) remember(c confirmation) {
	cs.list = slices.DeleteFunc(cs.list, func(old confirmation) bool { return old.Ref == c.Ref && slices.Equal(old.through, c.through) })
	if len(cs.list) == maxConfirmed {
		cs.list = slices.Delete(cs.list, 0, 1)
	}
	cs.list = append(cs.list, c)
}

// dropTrails forgets all confirmations but checkpoints.
func (cs *confirmations) dropTrails() {
	cs.list = slices.DeleteFunc(cs.list, func(c confirmation) bool { return c.trail != nil })
}

// forgeable reports whether some candidate behind a key is from an expired key, or may be.
func (cs *confirmations) forgeable(now time.Time, key Trusted) bool {
	traced := func(key Trusted) bool {
		_, whole := cs.branches.makers(key.Key)
		return whole || cs.archive.accepted(key.Ref.ID)
	}
	return !traced(key) || slices.ContainsFunc(cs.pool.ancestry(key.Origins...), func(c *candidate) bool {
		return !now.Before(c.parent.Expiry(cs.network)) || !traced(c.parent.Trusted)
	})
}

// Unopposed returns a live candidate key if its whole branch is from live keys, and v has seen no rival of any link.
// Former members may still have signed it, if v has missed the real successor of one of those keys.
func (v *Verifier) Unopposed(now time.Time, ref Ref) (Trusted, bool) {
	key, held := v.pool.keys[ref.ID]
	if !held || key.Ref != ref || key.conflict.found() {
		return Trusted{}, false
	}
	if !key.Live(v.network, now) || v.confirmed.forgeable(now, key.Trusted) {
		return Trusted{}, false
	}
	links := v.pool.ancestry(key.Origins...)
	forked := func(c *candidate) bool { return len(v.pool.from[c.Parent]) > 1 || v.archive.has(forkShelf, c.Parent) }
	if found, _ := v.branches.review(links, key); found.found() || slices.ContainsFunc(links, forked) {
		return Trusted{}, false
	}
	return key.Trusted, true
}

// seconded reports whether v holds a confirmation that is apart from one, which may be itself if it rests on no region.
func (cs *confirmations) seconded(c confirmation) bool { return slices.ContainsFunc(cs.list, c.apart) }

// suffices reports whether a confirmation of a candidate key is enough. That is judged when the links are at hand, since a key may have
// expired after the trail came. A live head that the key overlaps is a witness too: the branch must pass through it, and its half of a merge names the other side.
func (cs *confirmations) suffices(now time.Time, c confirmation, key Trusted) bool {
	witness := func(h *head) bool { return now.Before(h.Expiry(cs.network)) && cs.avoids(c, h.Prefix) }
	return cs.seconded(c) || cs.keyring.holder(c.Prefix, witness) != nil || !cs.forgeable(now, key) || cs.partnered(now, c.Ref) && cs.avoids(c, c.Prefix.Sibling())
}

// partnered reports whether a node has accepted a sibling's half of a merge that names a candidate key's pledge, and that pledge is too young
// to have a forged successor. The half then stands for the trail through the sibling, which has gone by the time that the merge is made.
func (cs *confirmations) partnered(now time.Time, ref Ref) bool {
	key, held := cs.pool.keys[ref.ID]
	if cs.keyring.reach != Neighbourhood || !held || !key.Pledged() {
		return false
	}
	sibling := cs.keyring.head(key.Prefix.Sibling().First())
	link, linked := cs.archive.successor(sibling.Ref.ID)
	if !linked || !link.Kind.Merges() || sibling.Prefix != key.Prefix.Sibling() || link.Half.Pledges[Side(key.Prefix)] != key.Pledge {
		return false
	}
	pledge := cs.pool.byDigest[key.Pledge]
	return pledge != nil && now.Before(pledge.Birth.Add(cs.network.Params.Lifetime))
}

// Wanting returns a key for which one more trail would bring v nearer to some key: that itself, or the side of a merge that it lacks.
func (v *Verifier) Wanting(now time.Time, key Ref) (Ref, bool) {
	if v.Unseconded(now, key) {
		return key, true
	}
	for _, c := range slices.Backward(v.pool.ancestry(v.pool.origins(key)...)) {
		if c.Kind.Merges() && !v.archive.accepted(c.Parent) && v.confirmed.partnered(now, c.parent.Ref) {
			return c.parent.Ref, true
		}
	}
	return Ref{}, false
}

// Unseconded reports whether a trail has confirmed a candidate key that needs another.
func (v *Verifier) Unseconded(now time.Time, ref Ref) bool { return v.confirmed.unseconded(now, ref) }

func (cs *confirmations) unseconded(now time.Time, ref Ref) (needs bool) {
	key, held := cs.pool.keys[ref.ID]
	for _, c := range cs.list {
		if held && c.Ref == ref && !c.used {
			if needs = !cs.suffices(now, c, key.Trusted); !needs {
				break
			}
		}
	}
	return needs
}

// complete reports whether no further trail or checkpoint could add anything.
func (cs *confirmations) complete(key Ref) bool {
	return slices.ContainsFunc(cs.list, func(c confirmation) bool { return c.Ref == key && !c.used && cs.seconded(c) })
}

// trailed reports whether v has a trail to a key, and no reason yet to think that it will need another.
func (cs *confirmations) trailed(now time.Time, key Ref) bool {
	expired := func(h *head) bool { return !now.Before(h.Expiry(cs.network)) }
	return slices.ContainsFunc(cs.list, func(c confirmation) bool { return c.Ref == key && !c.used }) &&
		cs.keyring.holder(key.Prefix, expired) == nil && !cs.unseconded(now, key)
}

// Trails returns the two on which v has lately accepted a key, if it took two. Another member will need both.
func (v *Verifier) Trails(key Ref) [2][]Vouch { return v.confirmed.trails(key) }

func (cs *confirmations) trails(key Ref) (trails [2][]Vouch) {
	for _, c := range cs.list {
		if c.Ref != key || len(c.through) == 0 {
			continue
		}
		if i := slices.IndexFunc(cs.list, c.apart); i >= 0 && len(cs.list[i].through) > 0 {
			return [2][]Vouch{c.trail, cs.list[i].trail}
		}
	}
	return trails
}

// settle is done with the confirmations of the keys that pass a test. It keeps those that it took two of.
func (cs *confirmations) settle(judged func(Ref) bool) {
	for i := range cs.list {
		c := &cs.list[i]
		if !c.used && judged(c.Ref) {
			if c.used = true; !cs.archive.accepted(c.ID) || cs.trails(c.Ref)[0] == nil {
				c.Ref, c.trail = Ref{}, nil
			}
		}
	}
	cs.list = slices.DeleteFunc(cs.list, func(c confirmation) bool { return c.used && c.trail == nil })
}

// SecondWay returns an address in a neighbour of a section that lies, with all the way to it, on home's side of the first bit in
// which the two differ. A packet for the section itself crosses that bit at its first hop, so the two ways share no region.
func SecondWay(home address.Address, section address.Prefix) address.Address {
	crossed := false
	for bit := range section.Len() {
		if mask := byte(0x80 >> (bit % 8)); (home[bit/8]&mask != 0) != (section.Bit(bit) == 1) {
			if crossed {
				home[bit/8] ^= mask
			}
			crossed = true
		}
	}
	return home
}
