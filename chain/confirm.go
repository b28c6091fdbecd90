package chain

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
)

// A branch from live keys cannot be forged, so one trail to its end is plenty. One with a link from an expired key can be, and then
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

// region returns the widest prefix around a section that does not hold the verifier's address, unless the section is its own.
// Witnesses are told apart by that, since a captured section can split into as many as it likes.
func (v *Verifier) region(section address.Prefix) (address.Prefix, bool) {
	distance := section.Distance(v.home.Prefix(address.MaxLen))
	if distance == 0 {
		return section, false
	}
	return section.Shorten(bits.LeadingZeros64(distance) + 1), true
}

// byTrail returns the confirmation that a trail makes, once it has been cut at its start.
func (v *Verifier) byTrail(trail []Vouch) confirmation {
	c := confirmation{Ref: trail[0].For, trail: trail}
	for i := range trail {
		by := trail[i].By.Prefix
		alone := by.Len() == 1 && v.Head(v.home).Prefix == by.Sibling() // in a network of two sections there is nobody else to ask
		if region, other := v.region(by); other && !alone {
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
func (v *Verifier) avoids(c confirmation, section address.Prefix) bool {
	region, other := v.region(section)
	return !other || !slices.Contains(c.through, region)
}

// remember keeps a confirmation, in place of any that rests on the same regions.
func (v *Verifier) remember(c confirmation) {
	v.confirmed = slices.DeleteFunc(v.confirmed, func(old confirmation) bool { return old.Ref == c.Ref && slices.Equal(old.through, c.through) })
	if len(v.confirmed) == maxConfirmed {
		v.confirmed = slices.Delete(v.confirmed, 0, 1)
	}
	v.confirmed = append(v.confirmed, c)
}

// forgeable reports whether some candidate behind a key is from an expired key, or may be.
func (v *Verifier) forgeable(now time.Time, key Trusted) bool {
	traced := func(key Trusted) bool {
		_, whole := v.makers(key.Key)
		return whole || v.accepted(key.Ref.ID)
	}
	return !traced(key) || slices.ContainsFunc(v.pool.ancestry(key.Origins...), func(c *candidate) bool {
		return !now.Before(c.parent.Expiry(v.network)) || !traced(c.parent.Trusted)
	})
}

// seconded reports whether v holds a confirmation that is apart from one, which may be itself if it rests on no region.
func (v *Verifier) seconded(c confirmation) bool { return slices.ContainsFunc(v.confirmed, c.apart) }

// suffices reports whether a confirmation of a candidate key is enough. That is judged when the links are at hand, since a key may have
// expired after the trail came. A live head that the key overlaps is a witness too: the branch must pass through it, and its half of a merge names the other side.
func (v *Verifier) suffices(now time.Time, c confirmation, key Trusted) bool {
	witness := func(h *head) bool { return now.Before(h.Expiry(v.network)) && v.avoids(c, h.Prefix) }
	return v.seconded(c) || v.holder(c.Prefix, witness) != nil || !v.forgeable(now, key) || v.partnered(now, c.Ref) && v.avoids(c, c.Prefix.Sibling())
}

// partnered reports whether a node has accepted a sibling's half of a merge that names a candidate key's pledge, and that pledge is too young
// to have a forged successor. The half then stands for the trail through the sibling, which has gone by the time that the merge is made.
func (v *Verifier) partnered(now time.Time, ref Ref) bool {
	key, held := v.pool.keys[ref.ID]
	if v.reach != Neighbourhood || !held || !key.Pledged() {
		return false
	}
	sibling := v.Head(key.Prefix.Sibling().First())
	link, linked := v.Successor(sibling.Ref.ID)
	if !linked || !link.Kind.Merges() || sibling.Prefix != key.Prefix.Sibling() || link.Half.Pledges[Side(key.Prefix)] != key.Pledge {
		return false
	}
	pledge := v.pool.byDigest[key.Pledge]
	return pledge != nil && now.Before(pledge.Birth.Add(v.network.Params.Lifetime))
}

// Wanting returns a key for which one more trail would bring v nearer to some key: that itself, or the side of a merge that it lacks.
func (v *Verifier) Wanting(now time.Time, key Ref) (Ref, bool) {
	if v.Unseconded(now, key) {
		return key, true
	}
	for _, c := range slices.Backward(v.pool.ancestry(v.pool.origins(key)...)) {
		if c.Kind.Merges() && !v.accepted(c.Parent) && v.partnered(now, c.parent.Ref) {
			return c.parent.Ref, true
		}
	}
	return Ref{}, false
}

// Unseconded reports whether a trail has confirmed a candidate key that needs another.
func (v *Verifier) Unseconded(now time.Time, ref Ref) (needs bool) {
	key, held := v.pool.keys[ref.ID]
	for _, c := range v.confirmed {
		if held && c.Ref == ref && !c.used {
			if needs = !v.suffices(now, c, key.Trusted); !needs {
				break
			}
		}
	}
	return needs
}

// isConfirmed reports whether no further trail or checkpoint could add anything.
func (v *Verifier) isConfirmed(key Ref) bool {
	return slices.ContainsFunc(v.confirmed, func(c confirmation) bool { return c.Ref == key && !c.used && v.seconded(c) })
}

// trailed reports whether v has a trail to a key, and no reason yet to think that it will need another.
func (v *Verifier) trailed(now time.Time, key Ref) bool {
	expired := func(h *head) bool { return !now.Before(h.Expiry(v.network)) }
	return slices.ContainsFunc(v.confirmed, func(c confirmation) bool { return c.Ref == key && !c.used }) &&
		v.holder(key.Prefix, expired) == nil && !v.Unseconded(now, key)
}

// Trails returns the two on which v has lately accepted a key, if it took two. A fellow member will need both.
func (v *Verifier) Trails(key Ref) (trails [2][]Vouch) {
	for _, c := range v.confirmed {
		if c.Ref != key || len(c.through) == 0 {
			continue
		}
		if i := slices.IndexFunc(v.confirmed, c.apart); i >= 0 && len(v.confirmed[i].through) > 0 {
			return [2][]Vouch{c.trail, v.confirmed[i].trail}
		}
	}
	return trails
}

// settle is done with the confirmations of the keys that pass a test. It keeps those that it took two of.
func (v *Verifier) settle(judged func(Ref) bool) {
	for i := range v.confirmed {
		c := &v.confirmed[i]
		if !c.used && judged(c.Ref) {
			if c.used = true; !v.accepted(c.ID) || v.Trails(c.Ref)[0] == nil {
				c.Ref, c.trail = Ref{}, nil
			}
		}
	}
	v.confirmed = slices.DeleteFunc(v.confirmed, func(c confirmation) bool { return c.used && c.trail == nil })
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
