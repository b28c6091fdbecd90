package chain

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/quorum"
)

// restore reads from the archive the heads with these IDs, and the loose ends.
func (k *keyring) restore(ids []quorum.Hash) (err error) {
	k.heads, err = k.restoreHeads(ids)
	if err != nil {
		return err
	}
	for _, id := range k.archive.list(looseShelf) {
		if ref := new(Ref); k.archive.load(looseShelf, id, ref) {
			k.loose = append(k.loose, *ref)
		}
	}
	return nil
}

// restoreHeads builds the table of the heads with these IDs. Verifiers whose
// archives are kv.Sharers and hold the same heads get one table between them.
func (k *keyring) restoreHeads(ids []quorum.Hash) (*table, error) {
	sharer, ok := k.archive.Archive.(kv.Sharer)
	if !ok {
		return k.buildHeads(ids)
	}
	built := sharer.Share(k.archive.nameHeads(ids), func([]byte) any {
		heads, err := k.buildHeads(ids)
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
func (r *records) sharedCopy(key Trusted) Trusted {
	if _, shares := r.Archive.(kv.Sharer); shares {
		if shared, ok := r.lookup(key.Ref.ID); ok {
			return shared
		}
	}
	return key
}

func (k *keyring) buildHeads(ids []quorum.Hash) (heads *table, err error) {
	for _, id := range ids {
		key, ok := k.archive.lookup(id)
		if !ok || key.ID(k.network) != id {
			return nil, fmt.Errorf("chain: the archive has lost key %v", id)
		}
		heads = heads.set(key.Prefix, 0, &head{Trusted: key, superseded: k.archive.superseded(id)})
	}
	if !heads.covered() {
		return nil, errors.New("chain: the archive's keys do not cover the address space")
	}
	return heads, nil
}

// nameHeads hashes all that a table depends on: the IDs, which are sorted, and when any of them was superseded.
func (r *records) nameHeads(ids []quorum.Hash) []byte {
	hash := sha256.New()
	for i := range ids {
		hash.Write(ids[i][:])
	}
	r.scan(supersededShelf, func(id quorum.Hash, at []byte) {
		if _, isHead := slices.BinarySearchFunc(ids, id, func(a, b quorum.Hash) int { return slices.Compare(a[:], b[:]) }); isHead {
			hash.Write(slices.Concat(id[:], at))
		}
	})
	return hash.Sum(nil)
}
