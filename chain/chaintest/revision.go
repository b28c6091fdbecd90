package chaintest

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// newKey makes up a key that is no node's.
func (b *Builder) newKey() quorum.PublicKey {
	secret := quorum.NewSecret(sha256.Sum256(fmt.Appendf(nil, "chaintest authority %d", len(b.authority))))
	b.authority[secret.Public()] = secret
	return secret.Public()
}

// NewAnchors gives some terms three new anchors, any two of which make a checkpoint.
func (b *Builder) NewAnchors(t *chain.Terms) {
	t.Anchors, t.Threshold = nil, 2
	for range 3 {
		t.Anchors = append(t.Anchors, chain.Anchor{Signer: b.newKey(), Contact: b.NewNode(address.Prefix{}).Contact})
	}
}

// NewOfflineKeys gives some terms three new offline keys, any two of which sign a revision.
func (b *Builder) NewOfflineKeys(t *chain.Terms) {
	t.Offline, t.OfflineThreshold = quorum.Roster{b.newKey(), b.newKey(), b.newKey()}, 2
}

// Draft returns the next revision, unsigned. Unless it is changed, it lasts for a year, and retires the others at once.
func (b *Builder) Draft(changes ...func(*chain.Terms)) *chain.Revision {
	r := &chain.Revision{Terms: *b.Network.Latest()}
	r.Number, r.Expires, r.Retires = r.Number+1, b.Now.Add(chain.RevisionLifetime), b.Now
	for _, change := range changes {
		change(&r.Terms)
	}
	return r
}

// Endorse has some offline keys sign a revision.
func (b *Builder) Endorse(r *chain.Revision, keys ...quorum.PublicKey) *chain.Revision {
	for _, key := range keys {
		r.Sign(b.Network, b.Secret(key))
	}
	return r
}

// Revise has just enough offline keys sign the next revision, and moves Network on to it.
func (b *Builder) Revise(changes ...func(*chain.Terms)) *chain.Revision {
	old, r := b.Network.Latest(), b.Draft(changes...)
	b.Endorse(r, slices.Concat(old.Offline[:old.OfflineThreshold], r.Offline[:r.OfflineThreshold])...)
	b.Network = must(b.Network.Revise(r))
	return r
}
