package rescue

import (
	"slices"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/quorum"
)

// Renewal returns the key that the section has agreed on but cannot use without a checkpoint, or nil. The link may
// have been fetched: after a restart, too few may be left under the old key to sign it again, or to catch up with.
func (r *Rescue) Renewal() *chain.Ref {
	n, own, home := r.env.Net, r.atlas.Own(), r.atlas.Home()
	decided, link := r.membership.Handover.ExpiredDecision()
	if decided == nil {
		return nil
	}
	if link != nil { // Fakes may have pushed it out of the pool.
		children, _ := decided.Apply(n, own.Key)
		if i := slices.IndexFunc(children, func(key *chain.Key) bool { return key.Prefix.Contains(home) }); i >= 0 {
			return new(children[i].Ref(n))
		}
	}
	digest := decided.Digest(n)
	pending, ok := r.atlas.Unproved(func(key chain.Trusted) bool {
		return key.Prefix.Contains(home) && slices.Contains(key.Origins, digest)
	})
	switch {
	case ok:
		return &pending.Ref
	case decided.Kind == chain.Yield:
		return new(decided.HalfRef(n, own.Ref))
	}
	return nil
}

// agreed returns the link behind the Renewal, or nil, and the Renewal itself.
func (r *Rescue) agreed() (*chain.Link, chain.Ref) {
	own, renewal := r.atlas.Own().Ref, r.Renewal()
	if renewal == nil {
		return nil, chain.Ref{}
	}
	if _, link := r.membership.Handover.ExpiredDecision(); link != nil {
		return link, *renewal
	}
	for _, link := range r.atlas.Branch(*renewal) {
		if link.Parent == own.ID {
			return &link, *renewal
		}
	}
	for _, find := range []func(quorum.Hash) (*chain.Link, bool){r.atlas.Successor, r.atlas.Candidate} {
		if yield, ok := find(own.ID); ok && yield.HalfRef(r.env.Net, own) == *renewal {
			return yield, *renewal
		}
	}
	return nil, chain.Ref{}
}
