package chain

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/wire"
	"github.com/lanternet/lanternet/quorum"
)

// Pruning drops from the archive the retired keys of sections beyond a verifier's reach. The followed keys keep all their
// ancestry, and evidence of forks stays. It is a mark and sweep in short steps, between which the verifier may be used.

// pruneStep is how many keys a step marks or drops, which takes about 5 ms. A step reads pruneReads records at most.
const (
	pruneStep  = 64
	pruneReads = 512
)

// pruning is a pass over the archive that is under way.
type pruning struct {
	*basis
	keyring *keyring

	cutoff time.Time
	keep   map[quorum.Hash]bool
	// unmarked are kept keys whose parents are yet to be marked, or were missing.
	unmarked []Trusted
	// needed has the origins of the remaining keys, by their first bytes. A collision only leaves a record behind.
	needed map[uint32]bool
	shelf  shelf  // being swept: the keys, and then the origins
	cursor []byte // on that shelf
}

// Prune does a whole pruning at once. That reads the whole archive.
func (v *Verifier) Prune(cutoff time.Time) {
	for v.StartPruning(cutoff); v.Pruning(); {
		v.PruneStep()
	}
}

// StartPruning begins to drop the keys that expired before cutoff.
func (v *Verifier) StartPruning(cutoff time.Time) {
	// Otherwise these two caches would fill up with what is never asked for again.
	v.prover.reset()
	v.trails.reset()
	v.pruning = &pruning{
		basis: v.basis, keyring: v.keyring,
		cutoff: cutoff, keep: map[quorum.Hash]bool{}, needed: map[uint32]bool{}, shelf: keyShelf,
	}
}

// Pruning reports whether a pruning has steps left.
func (v *Verifier) Pruning() bool { return v.pruning != nil }

// PruneStep takes the next step of a pruning, and returns the keys that it has dropped.
func (v *Verifier) PruneStep() []Trusted {
	if v.pruning.shelf == originShelf {
		if done := v.pruning.sweepOrigins(); done {
			v.pruning = nil
		}
		return nil
	}
	if marked := v.pruning.markAncestry(); !marked {
		return nil
	}
	dropped, unlinked := v.pruning.sweepKeys()
	if unlinked {
		v.prover.reset()
		v.history.reset()
	}
	return dropped
}

func (p *pruning) mark(keys ...Trusted) {
	for _, key := range keys {
		if !p.keep[key.Ref.ID] {
			p.keep[key.Ref.ID], p.unmarked = true, append(p.unmarked, key)
		}
	}
}

// spare keeps a key's origins. It does nothing unless a pruning is under way.
func (p *pruning) spare(key *Key) {
	for i := 0; p != nil && i < len(key.Origins); i++ {
		p.needed[binary.BigEndian.Uint32(key.Origins[i][:])] = true
	}
}

// markAncestry goes on marking the followed keys' ancestors, and reports whether that is done. It comes before
// every step that drops keys, since other sections may be followed by then, and gaps may have been filled.
func (p *pruning) markAncestry() bool {
	p.mark(append(keysOf(p.keyring.following()), p.network.named(p.network.Genesis()))...)
	var orphans []Trusted
	for marked := 0; marked < pruneStep && len(p.unmarked) > 0; {
		key := p.unmarked[0]
		p.unmarked = p.unmarked[1:]
		if parents, ok := p.archive.parents(key.Key); ok {
			p.mark(parents...)
			marked++
		} else {
			orphans = append(orphans, key)
		}
	}
	done := len(p.unmarked) == 0
	p.unmarked = append(p.unmarked, orphans...)
	return done
}

// sweepKeys drops the next few retired keys. It also reports whether any chain in the archive has been cut.
func (p *pruning) sweepKeys() (dropped []Trusted, unlinked bool) {
	var retired []Trusted
	p.cursor = p.archive.scanFrom(keyShelf, p.cursor, pruneReads, func(id quorum.Hash, value []byte) bool {
		key := new(Key)
		if wire.Decode(value, key) != nil {
			return true
		}
		ref := Ref{key.Prefix, key.Generation, id}
		if !p.keep[id] && p.keyring.heads.find(ref) == nil && key.Expiry(p.network).Before(p.cutoff) {
			retired = append(retired, Trusted{key, ref})
		} else {
			p.spare(key)
		}
		return len(retired) < pruneStep
	})
	if p.cursor == nil {
		p.shelf = originShelf
	}
	if len(retired) > 0 {
		p.unroot()
	}
	for _, key := range retired {
		link, linked := p.archive.successor(key.Ref.ID)
		parents, _ := p.archive.parents(key.Key)
		if !slices.ContainsFunc(parents, func(parent Trusted) bool { return p.keep[parent.Ref.ID] }) {
			p.forget(key, link)
			dropped = append(dropped, key)
			continue
		}
		// A key that split from a kept one stays, as the end of what is held of that chain.
		p.spare(key.Key)
		if linked {
			p.keyring.unlink(key, link)
			p.keyring.loosen(key.Ref)
			unlinked = true
		}
	}
	return dropped, unlinked || len(dropped) > 0
}

// unroot forgets that the history of a key is complete, unless it is kept.
func (p *pruning) unroot() {
	for _, id := range p.archive.list(rootedShelf) {
		if !p.keep[id] {
			p.archive.drop(rootedShelf, id)
		}
	}
}

// sweepOrigins drops the origins for which neither a key nor a link remains, and reports whether that ends the pruning.
func (p *pruning) sweepOrigins() (done bool) {
	var unused []quorum.Hash
	p.cursor = p.archive.scanFrom(originShelf, p.cursor, pruneReads, func(origin quorum.Hash, parent []byte) bool {
		if slices.Equal(parent, new(quorum.Hash)[:]) && !p.needed[binary.BigEndian.Uint32(origin[:])] {
			unused = append(unused, origin)
		}
		return true
	})
	for _, origin := range unused {
		p.archive.drop(originShelf, origin)
	}
	return p.cursor == nil
}

// forget drops a key, and its link if it has one.
func (p *pruning) forget(key Trusted, link *Link) {
	p.keyring.unlink(key, link)
	p.archive.drop(keyShelf, key.Ref.ID)
	p.archive.drop(supersededShelf, key.Ref.ID)
	for _, rare := range []shelf{pastShelf, leapShelf} {
		if p.archive.has(rare, key.Ref.ID) {
			p.archive.drop(rare, key.Ref.ID)
		}
	}
}
