package chain

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/quorum"
)

// A Refound link cuts the roster of an expired key down to its survivors. The anchors certify the link, since the
// survivors are no quorum. The link makes an interim key, which has its parent's birth and so is never live. The
// survivors close the interim key by an ordinary handover, and its successor needs confirming like any that follows
// an expired key. So a Refound link by itself makes nothing count.

// handInLifetimes is for how many key lifetimes after a refounding lost members are expected back: a day, by default.
const handInLifetimes = 4

// Interim reports whether a Refound link made k.
func (k *Key) Interim() bool { return k.Refounded.After(k.Birth) }

// HandInEnds returns until when no drain under k is complete. The time is long past unless k was refounded.
func (k *Key) HandInEnds(n *Network) time.Time {
	return k.Refounded.Add(handInLifetimes * n.Params.Lifetime)
}

// Refounding says that a section lost its quorum, and was founded again from its survivors.
// Mail for it that had a receipt before that time may be missing.
type Refounding struct {
	Section address.Prefix
	At      time.Time
}

// Refoundings returns one for each newest trusted key that descends from a Refound link, in tree order.
func (v *Verifier) Refoundings() (all []Refounding) {
	for _, key := range v.Heads(address.Prefix{}) {
		if !key.Refounded.IsZero() {
			all = append(all, Refounding{key.Prefix, key.Refounded})
		}
	}
	return all
}

// Continued returns the key whose state and evidence an interim key goes on with: the ancestor that had its root
// first. It returns any other key as it is.
func (v *Verifier) Continued(key Trusted) Trusted {
	ancestor := key
	for ancestor.Interim() || ancestor.Root != key.Root {
		parents, _ := v.Parents(ancestor.Key)
		if len(parents) != 1 {
			return key
		}
		ancestor = parents[0]
	}
	return ancestor
}

// Certified checks l's certificate, given its parent.
func (l *Link) Certified(n *Network, parent *Key) error {
	if l.Entered {
		return n.CheckEntry(parent, l.Digest(n), &l.Certificate)
	}
	if l.Kind != Refound {
		return n.certified(parent.Roster, l.Digest(n), &l.Certificate)
	}
	// A link is kept for good, so its revision need not be in force any more.
	i := slices.Index(n.revisionIDs, l.Under)
	if i < 0 {
		return fmt.Errorf("%w: a refounding names an unknown revision of the network file", ErrInvalid)
	}
	interim, err := l.Apply(n, parent)
	if err != nil {
		return err
	}
	terms, digest := &n.revisions[i], CheckpointDigest(n, interim[0].Ref(n))
	return invalid(n.VerifyAtLeast(terms.Threshold, terms.Signers(), digest, &l.Certificate))
}

// addTo is Certified for a caller that has l's digest, and checks a batch later.
func (l *Link) addTo(batch *quorum.Batch, n *Network, parent *Key, digest quorum.Hash) error {
	if l.ByAnchors() {
		return l.Certified(n, parent)
	}
	return batch.Add(parent.Roster, digest, &l.Certificate)
}

// judges reports whether a link can be a candidate yet. The anchors' must not be a rival to that of a live key.
func (n *Network) judges(now time.Time, parent *Key, l *Link) bool {
	known := l.Entered && parent.Register <= n.Latest().Number || l.Kind == Refound && n.Knows(l.Under)
	return !l.ByAnchors() || known && !now.Before(parent.Expiry(n))
}

func (f *Fork) byAnchors() bool { return f.Links[0].ByAnchors() || f.Links[1].ByAnchors() }
