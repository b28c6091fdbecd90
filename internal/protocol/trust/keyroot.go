package trust

import (
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// rootAge is for how long an anchor answers from one signed root.
	rootAge = 15 * time.Second
	// rootPause is how long an anchor waits, for each key in a root, before it makes another for a key that is newer.
	// Making roots so takes under a twentieth of its time.
	rootPause = 200 * time.Microsecond
)

// keyRoot is an anchor's signed root over the live keys of all sections. One is made only when a section asks.
type keyRoot struct {
	view
	inclusions map[quorum.Hash]chain.Inclusion  // by key
	signatures map[quorum.Hash]quorum.Signature // of the checkpoints that have gone with those
	expiry     env.Timer
	pause      env.Timer
	waiters    env.Waitlist // for the end of the pause
}

// include runs then with the inclusion of a key, if that is a live head.
func (r *keyRoot) include(key chain.Ref, then func(chain.Inclusion)) {
	head := r.atlas.Head(key.Prefix.First())
	if head.Ref != key || !r.atlas.Live(head.Key) {
		return
	}
	if _, included := r.inclusions[key.ID]; !included {
		if r.pause.Running() {
			r.env.Wait(&r.waiters, func() { r.include(key, then) })
			return
		}
		r.sign()
	}
	then(r.inclusions[key.ID])
}

// checkpointSignature returns the anchor's for a key in the root. It is made once, however often it is asked for.
func (r *keyRoot) checkpointSignature(key chain.Ref) quorum.Signature {
	if _, signed := r.signatures[key.ID]; !signed {
		r.signatures[key.ID] = r.env.Net.Sign(r.env.Anchor, chain.CheckpointDigest(r.env.Net, key))
	}
	return r.signatures[key.ID]
}

func (r *keyRoot) sign() {
	var keys []chain.Ref
	var pasts [][]quorum.Hash
	for _, head := range r.atlas.Heads(address.Prefix{}) {
		if r.atlas.Live(head.Key) {
			keys, pasts = append(keys, head.Ref), append(pasts, r.atlas.Past(head).Roots())
		}
	}
	r.inclusions = make(map[quorum.Hash]chain.Inclusion, len(keys))
	r.signatures = map[quorum.Hash]quorum.Signature{}
	for i, inclusion := range chain.SignRoot(r.env.Net, r.env.Anchor, r.env.Now, keys, pasts) {
		r.inclusions[keys[i].ID] = inclusion
	}
	r.env.Set(&r.expiry, rootAge, func() { r.inclusions, r.signatures = nil, nil })
	r.env.Set(&r.pause, time.Duration(len(keys))*rootPause, func() { r.env.Resume(&r.waiters) })
}
