package chain

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Each anchor signs one Merkle root over the live keys of all sections, each with the roots of its Past. The anchors
// need not agree on a root. Their word for a key is its inclusion in the roots of enough of them.

// RootLifetime is how long a signed root counts, beyond the skew.
const RootLifetime = 5 * time.Minute

// Inclusion shows that one anchor holds a key, and has checked the links in some trees behind it.
type Inclusion struct {
	Past []quorum.Hash // the roots of those trees
	Path Path          // from the key with its past to the root that is signed
	Cosignature
}

// Code implements the canonical encoding.
func (in *Inclusion) Code(c *wire.Coder) {
	in.codePast(c)
	in.Path.Code(c)
	in.Cosignature.Code(c)
}

func (in *Inclusion) codePast(c *wire.Coder) { wire.List(c, &in.Past, maxLine+maxJoined) }

func (in *Inclusion) leaf(n *Network, key Ref) quorum.Hash {
	return n.Digest("key-leaf", &key, wire.Func(in.codePast))
}

// signingKeys is the purpose of a root's signature. An anchor cosigns any root at all for a stamp.
const signingKeys quorum.Purpose = "key-root"

// SignRoot signs a root over some keys, given the roots of the Past of each, and returns each key's inclusion.
func SignRoot(n *Network, anchor *quorum.Secret, now time.Time, keys []Ref, pasts [][]quorum.Hash) []Inclusion {
	inclusions, leaves := make([]Inclusion, len(keys)), make([]quorum.Hash, len(keys))
	for i, key := range keys {
		inclusions[i].Past = pasts[i]
		leaves[i] = inclusions[i].leaf(n, key)
	}
	root, paths := NewTree(n, leaves)
	signature := Cosignature{Time: Millis(now)}
	signature.Endorsement = Endorsement{anchor.Public(), n.Sign(anchor, signature.digest(n, signingKeys, root))}
	for i := range inclusions {
		inclusions[i].Path, inclusions[i].Cosignature = paths[i], signature
	}
	return inclusions
}

// Current reports whether in's root has not expired, and is not from the future.
func (in *Inclusion) Current(n *Network, now time.Time) bool {
	return now.Before(in.Time.Add(n.Params.Skew+RootLifetime)) && !n.early(now, in.Time)
}

// Recent reports whether in's root is young enough to show that its key is within its grace, if it has been replaced.
// An anchor signs only for the newest key that it knows, and has the last quarter of the grace to hear of the next.
// The skew is not added: a verifier whose clock is ahead can still ask the key's section.
func (in *Inclusion) Recent(n *Network, now time.Time) bool {
	return now.Before(in.Time.Add(n.Params.Grace * 3 / 4))
}

// Includes reports whether in is signed for a key. Its signer need not be an anchor.
func (in *Inclusion) Includes(n *Network, key Ref) bool {
	return in.signed(n, signingKeys, in.Path.Root(n, in.leaf(n, key)))
}

// Sufficient returns just enough of some inclusions that are current and are by different anchors of one revision in
// force, or nil if there are too few. It checks no signatures.
func (n *Network) Sufficient(now time.Time, inclusions []Inclusion) []Inclusion {
	for _, id := range slices.Backward(n.revisionIDs) {
		terms, inForce := n.InForce(now, id)
		if !inForce {
			continue
		}
		var counted []Inclusion
		for _, signer := range terms.Signers() {
			i := slices.IndexFunc(inclusions, func(in Inclusion) bool { return in.Key == signer && in.Current(n, now) })
			if i >= 0 {
				counted = append(counted, inclusions[i])
			}
		}
		if len(counted) >= terms.Threshold {
			return counted[:terms.Threshold]
		}
	}
	return nil
}

// CheckIncluded returns just enough of some inclusions for the anchors' word on a key, with their signatures checked.
// Too few are no fault of an honest prover, whose clock or revision may differ.
func (v *Verifier) CheckIncluded(now time.Time, key Ref, inclusions []Inclusion) ([]Inclusion, error) {
	word := v.network.Sufficient(now, inclusions)
	if word == nil {
		return nil, v.missing(now, key, true)
	}
	if slices.ContainsFunc(word, func(in Inclusion) bool { return !in.Includes(v.network, key) }) {
		return nil, fmt.Errorf("%w: a false root for key %v", ErrInvalid, key)
	}
	return word, nil
}
