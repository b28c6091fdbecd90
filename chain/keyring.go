package chain

import (
	"math/bits"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/quorum"
)

// keyring holds the newest accepted key at each address, and says which keys count and which are followed.
// It knows nothing of unproved links, and checks no signatures.
type keyring struct {
	*basis
	heads *table
	pasts *pastIndex
	// loose are the ends of chains that an inherited key has passed over. A later merge may lead back to one.
	loose []Ref

	home     address.Address
	reach    Reach
	followed []*head // nil when it must be worked out again
}

// setHead puts a head at a prefix, or clears the prefix if h is nil.
func (k *keyring) setHead(p address.Prefix, h *head) { k.heads, k.followed = k.heads.set(p, 0, h), nil }

func (k *keyring) setHome(home address.Address, reach Reach) {
	k.home, k.reach, k.followed = home, reach, nil
}

func (k *keyring) head(a address.Address) Trusted {
	h, _ := k.heads.holder(a)
	return h.Trusted
}

// holder returns the first head that holds part of a prefix and passes a test, or nil.
func (k *keyring) holder(p address.Prefix, test func(*head) bool) *head {
	heads := k.heads.holders(p.Overlaps)
	if i := slices.IndexFunc(heads, test); i >= 0 {
		return heads[i]
	}
	return nil
}

func (k *keyring) following() []*head {
	if k.followed != nil || k.reach == 0 {
		return k.followed
	}
	own, centre := k.heads.holder(k.home)
	heads := []*head{own}
	if k.reach == Neighbourhood {
		if own.Pledged() && centre == own.Prefix {
			centre = centre.Parent()
		}
		heads = k.heads.holders(func(p address.Prefix) bool { return bits.OnesCount64(centre.Distance(p)) <= 1 })
	}
	for _, h := range heads {
		if h.Pledged() {
			heads = append(heads, k.heads.holders(h.Prefix.Sibling().Overlaps)...)
		}
	}
	k.followed = inTreeOrder(heads)
	return k.followed
}

// ownHalf returns the key of the verifier's own section, and its half of a merge if that is accepted.
func (k *keyring) ownHalf() (Trusted, *Half) {
	own := k.head(k.home)
	if k.reach == 0 || !own.Pledged() {
		return own, nil
	}
	link, ok := k.archive.successor(own.Ref.ID)
	if !ok {
		return own, nil
	}
	return own, link.Half
}

func (k *keyring) counts(now time.Time, h *head) bool {
	return !k.retired(now, h) && !k.network.early(now, h.Birth)
}

func (k *keyring) retired(now time.Time, h *head) bool {
	return !now.Before(h.Expiry(k.network)) || k.pastGrace(now, h.superseded)
}

func (k *keyring) pastGrace(now, superseded time.Time) bool {
	return !superseded.IsZero() && !now.Before(superseded.Add(k.network.Params.Grace))
}

// overtaken returns the earliest birth among the other heads that overlap ref
// and are at least as new, or zero if there are none.
func (k *keyring) overtaken(ref Ref) (at time.Time) {
	for _, h := range k.heads.holders(ref.Prefix.Overlaps) {
		if h.Generation >= ref.Generation && h.Ref != ref && (at.IsZero() || h.Birth.Before(at)) {
			at = h.Birth
		}
	}
	return at
}

// advances reports whether a key is later than some head that it overlaps.
func (k *keyring) advances(key Trusted) bool {
	return slices.ContainsFunc(k.heads.holders(key.Prefix.Overlaps), func(h *head) bool { return h.Before(key.Key) })
}

// supersede notes that a newer key than ref was born at some time.
func (k *keyring) supersede(ref Ref, at time.Time) {
	at = Millis(at)
	if old := k.archive.superseded(ref.ID); !old.IsZero() && !at.Before(old) {
		return
	}
	k.archive.save(supersededShelf, ref.ID, timeValue(&at))
	if h := k.heads.find(ref); h != nil && h.shared {
		k.setHead(h.Prefix, &head{Trusted: h.Trusted, superseded: at})
	} else if h != nil {
		h.superseded = at
	}
}

// loosen notes a key that is no head, if its chain ends there or in half of a merge. The other half ties it again.
func (k *keyring) loosen(ref Ref) {
	if link, linked := k.archive.successor(ref.ID); !linked || link.Kind.Merges() {
		k.archive.save(looseShelf, ref.ID, &ref)
		k.loose = append(k.loose, ref)
	}
}

// unlink drops a key's link, if it has one.
func (k *keyring) unlink(key Trusted, link *Link) {
	k.tie(key.Ref)
	if link == nil {
		return
	}
	k.archive.drop(linkShelf, key.Ref.ID)
	k.archive.save(originShelf, link.Digest(k.network), new(quorum.Hash))
	if link.Kind.Merges() {
		k.archive.drop(halfShelf, key.Pledge)
	}
}

func (k *keyring) tie(ref Ref) {
	if i := slices.Index(k.loose, ref); i >= 0 {
		k.archive.drop(looseShelf, ref.ID)
		k.loose = slices.Delete(k.loose, i, i+1)
	}
}
