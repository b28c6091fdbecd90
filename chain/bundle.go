package chain

import (
	"bytes"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// maxBundlePath allows for far more challenges than a node holds.
const maxBundlePath = 32

// Bundle stands for many challenges, so that a node needs one answer of the anchors however many clients ask it.
// They sign it if they agree with both its times, and so with any between.
type Bundle struct {
	Root             quorum.Hash
	Earliest, Latest time.Time
}

// Code implements the canonical encoding.
func (b *Bundle) Code(c *wire.Coder) {
	b.Root.Code(c)
	c.Time(&b.Earliest)
	c.Time(&b.Latest)
}

// Ref is what the anchors' checkpoint names if they agree. No key has its ID.
func (b *Bundle) Ref(n *Network) Ref { return Ref{ID: n.Digest("bundle", b)} }

// Among shows that a challenge is in a bundle.
type Among struct {
	Earliest, Latest time.Time
	Path             []quorum.Hash // from the challenge up
}

// Code implements the canonical encoding.
func (a *Among) Code(c *wire.Coder) {
	c.Time(&a.Earliest)
	c.Time(&a.Latest)
	wire.List(c, &a.Path, maxBundlePath)
}

// bundleOf returns the bundle that a challenge is shown to be in, or nil if that does not cover its time.
func (a *Among) bundleOf(n *Network, c *Challenge) *Bundle {
	if c.Time.Before(a.Earliest) || c.Time.After(a.Latest) {
		return nil
	}
	return &Bundle{Path(a.Path).Root(n, c.digest(n)), a.Earliest, a.Latest}
}

// hashPair is two hashes, the lesser first.
type hashPair [2]quorum.Hash

// Code implements the canonical encoding.
func (p *hashPair) Code(c *wire.Coder) {
	p[0].Code(c)
	p[1].Code(c)
}

func joinHashes(n *Network, a, b quorum.Hash) quorum.Hash {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	return n.Digest("bundle-pair", &hashPair{a, b})
}

// NewBundle returns the bundle of one or more challenges, and what shows each to be in it.
func NewBundle(n *Network, challenges []*Challenge) (*Bundle, []Among) {
	byTime := func(a, b *Challenge) int { return a.Time.Compare(b.Time) }
	bundle := &Bundle{Earliest: slices.MinFunc(challenges, byTime).Time, Latest: slices.MaxFunc(challenges, byTime).Time}
	digests, among := make([]quorum.Hash, len(challenges)), make([]Among, len(challenges))
	for i, c := range challenges {
		digests[i] = c.digest(n)
	}
	var paths []Path
	bundle.Root, paths = NewTree(n, digests)
	for i, path := range paths {
		among[i] = Among{bundle.Earliest, bundle.Latest, path}
	}
	return bundle, among
}
