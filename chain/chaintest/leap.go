package chaintest

import (
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// Inclusions has just enough anchors of the latest revision sign a root over the current keys, with the Past that
// a verifier holds for each. It returns the inclusions of one of those keys.
func (b *Builder) Inclusions(anchor *chain.Verifier, key chain.Ref) (inclusions []chain.Inclusion) {
	var keys []chain.Ref
	var pasts [][]quorum.Hash
	at := 0
	for i, head := range b.heads {
		keys, pasts = append(keys, head.Ref), append(pasts, anchor.Past(head).Roots())
		if head.Ref == key {
			at = i
		}
	}
	terms := b.Network.Latest()
	for _, signer := range terms.Signers()[:terms.Threshold] {
		inclusions = append(inclusions, chain.SignRoot(b.Network, b.Secret(signer), b.Now, keys, pasts)[at])
	}
	return inclusions
}

// Leap returns the leap to a current key for a receiver, on the word of anchors that have seen all of Links.
// It returns nil if the receiver would be sent the links.
func (b *Builder) Leap(key chain.Trusted, known chain.Known) *chain.Leap {
	prover := b.Prover()
	heads, far := prover.LeapHeads(b.Now, key, known)
	if !far {
		return nil
	}
	leap, ok := prover.ProveLeap(b.Now, key, heads, b.Inclusions(prover, key.Ref))
	if !ok {
		return nil
	}
	return leap
}
