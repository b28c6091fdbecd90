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
	v.traced, v.goodVouches = nil, nil // or they would fill up with what is never asked for again
	v.pruning = &pruning{cutoff: cutoff, keep: map[quorum.Hash]bool{}, needed: map[uint32]bool{}, shelf: keyShelf}
}

// Pruning reports whether a pruning has steps left.
func (v *Verifier) Pruning() bool { return v.pruning != nil }

// PruneStep takes the next step of a pruning, and returns the keys that it has dropped.
func (v *Verifier) PruneStep() []Trusted {
	if v.pruning.shelf == originShelf {
		v.sweepOrigins()
		return nil
	}
	if marked := v.markAncestry(); !marked {
		return nil
	}
	return v.sweepKeys()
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
func (v *Verifier) markAncestry() bool {
	p := v.pruning
	p.mark(append(v.Followed(), v.network.named(v.network.Genesis()))...)
	var orphans []Trusted
	for marked := 0; marked < pruneStep && len(p.unmarked) > 0; {
		key := p.unmarked[0]
		p.unmarked = p.unmarked[1:]
		if parents, ok := v.Parents(key.Key); ok {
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

func (v *Verifier) sweepKeys() (dropped []Trusted) {
	p := v.pruning
	var retired []Trusted
	p.cursor = v.archive.scanFrom(keyShelf, p.cursor, pruneReads, func(id quorum.Hash, value []byte) bool {
		key := new(Key)
		if wire.Decode(value, key) != nil {
			return true
		}
		ref := Ref{key.Prefix, key.Generation, id}
		if !p.keep[id] && v.heads.find(ref) == nil && key.Expiry(v.network).Before(p.cutoff) {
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
		v.unroot()
	}
	for _, key := range retired {
		link, linked := v.Successor(key.Ref.ID)
		parents, _ := v.Parents(key.Key)
		if !slices.ContainsFunc(parents, func(parent Trusted) bool { return p.keep[parent.Ref.ID] }) {
			v.forget(key, link)
			dropped = append(dropped, key)
			continue
		}
		// A key that split from a kept one stays, as the end of what is held of that chain.
		p.spare(key.Key)
		if linked {
			v.unlink(key, link)
			v.loosen(key.Ref)
		}
	}
	return dropped
}

// unroot forgets that the history of a key is complete, unless it is kept.
func (v *Verifier) unroot() {
	for _, id := range v.archive.list(rootedShelf) {
		if !v.pruning.keep[id] {
			v.archive.drop(rootedShelf, id)
		}
	}
}

// sweepOrigins drops the origins for which neither a key nor a link remains.
func (v *Verifier) sweepOrigins() {
	p := v.pruning
	var unused []quorum.Hash
	p.cursor = v.archive.scanFrom(originShelf, p.cursor, pruneReads, func(origin quorum.Hash, parent []byte) bool {
		if slices.Equal(parent, new(quorum.Hash)[:]) && !p.needed[binary.BigEndian.Uint32(origin[:])] {
			unused = append(unused, origin)
		}
		return true
	})
	for _, origin := range unused {
		v.archive.drop(originShelf, origin)
	}
	if p.cursor == nil {
		v.pruning = nil
	}
}

// forget drops a key, and its link if it has one.
func (v *Verifier) forget(key Trusted, link *Link) {
	v.unlink(key, link)
	v.archive.drop(keyShelf, key.Ref.ID)
	v.archive.drop(supersededShelf, key.Ref.ID)
}

// unlink drops a key's link, if it has one.
func (v *Verifier) unlink(key Trusted, link *Link) {
	v.traced, v.frontiers, v.runs = nil, nil, nil
	if v.tie(key.Ref); link == nil {
		return
	}
	v.archive.drop(linkShelf, key.Ref.ID)
	v.archive.save(originShelf, link.Digest(v.network), new(quorum.Hash))
	if link.Kind.Merges() {
		v.archive.drop(halfShelf, key.Pledge)
	}
}
