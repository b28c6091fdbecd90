package chain

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

// restoreHeads builds the table of the heads with these IDs. Verifiers whose
// archives are kv.Sharers and hold the same heads get one table between them.
func (v *Verifier) restoreHeads(ids []quorum.Hash) (*table, error) {
	sharer, ok := v.archive.Archive.(kv.Sharer)
	if !ok {
		return v.buildHeads(ids)
	}
	built := sharer.Share(v.nameHeads(ids), func([]byte) any {
		heads, err := v.buildHeads(ids)
		if err != nil {
			return err
		}
		heads.share()
		return heads
	})
	if err, failed := built.(error); failed {
		return nil, err
	}
	return built.(*table), nil
}

// sharedCopy returns the copy of an archived key that verifiers have between them, if their archives are kv.Sharers.
func (v *Verifier) sharedCopy(key Trusted) Trusted {
	if _, shares := v.archive.Archive.(kv.Sharer); shares {
		if shared, ok := v.Lookup(key.Ref.ID); ok {
			return shared
		}
	}
	return key
}

func (v *Verifier) buildHeads(ids []quorum.Hash) (heads *table, err error) {
	for _, id := range ids {
		key, ok := v.Lookup(id)
		if !ok || key.ID(v.network) != id {
			return nil, fmt.Errorf("chain: the archive has lost key %v", id)
		}
		heads = heads.set(key.Prefix, 0, &head{Trusted: key, superseded: v.archive.superseded(id)})
	}
	if !heads.covered() {
		return nil, errors.New("chain: the archive's keys do not cover the address space")
	}
	return heads, nil
}

// nameHeads hashes all that a table depends on: the IDs, which are sorted, and when any of them was superseded.
func (v *Verifier) nameHeads(ids []quorum.Hash) []byte {
	hash := sha256.New()
	for i := range ids {
		hash.Write(ids[i][:])
	}
	v.archive.scan(supersededShelf, func(id quorum.Hash, at []byte) {
		if _, isHead := slices.BinarySearchFunc(ids, id, func(a, b quorum.Hash) int { return slices.Compare(a[:], b[:]) }); isHead {
			hash.Write(slices.Concat(id[:], at))
		}
	})
	return hash.Sum(nil)
}
