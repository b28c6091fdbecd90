package client

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/wire"
)

// migration is given the store, and the client's directory.
type migration func(bucket *boltfile.Bucket, dir string) error

// migrations rewrite a store's records from one format to the next. The first starts from format 1.
// Adding one raises the version.
var migrations = []migration{
	// Format 2 adds the device's key. A client of format 1 would ignore that, and acknowledge for all devices.
	func(*boltfile.Bucket, string) error { return nil },
	// The next adds envelopes and files. An earlier client would take a file's parts for letters, and never finish it.
	func(*boltfile.Bucket, string) error { return nil },
	sumCopies,
	// Format 5 adds groups to envelopes, which an earlier client cannot decode, and the records of a work queue.
	func(*boltfile.Bucket, string) error { return nil },
	// Format 6 adds the records of sent messages. Pending ones get theirs as they are restored.
	func(*boltfile.Bucket, string) error { return nil },
	// Format 7 adds grants and unlocks, and a saved message's secret. One without that is left to its recipient to unlock.
	func(*boltfile.Bucket, string) error { return nil },
	// Format 8 lets files share a copy, and a stream wait behind a file. An earlier client would mix up their parts.
	func(*boltfile.Bucket, string) error { return nil },
}

// sumCopies makes format 4, in which a file's record has the hashes of its parts, once its copy has been whole.
func sumCopies(bucket *boltfile.Bucket, dir string) error {
	var posts []clientcore.Record
	err := bucket.ForEach(func(key, value []byte) error {
		if key[0] != tablePost {
			return nil
		}
		var p post
		if err := wire.Decode(value, wire.Func(p.codeLetter)); err != nil {
			return err
		}
		p.copy = newCopy(dir, p.opening.Salt)
		defer p.copy.close()
		if err := errors.Join(p.copy.open(), p.copy.sumIfWhole(p.opening.Envelope)); err != nil {
			return err
		}
		posts = append(posts, clientcore.Record{Key: bytes.Clone(key), Value: wire.Encode(wire.Func(p.code))})
		return nil
	})
	if err != nil {
		return err
	}
	return apply(bucket, posts)
}

// stateVersion is the format that this client writes.
func stateVersion() byte { return byte(len(migrations) + 1) }

// migrate brings a store to stateVersion. The caller's transaction makes that happen wholly or not at all.
func migrate(bucket *boltfile.Bucket, dir string) error {
	owner := bytes.Clone(bucket.Get([]byte{tableOwner}))
	if len(owner) == 0 || owner[0] == stateVersion() {
		return nil
	}
	if owner[0] < 1 || owner[0] > stateVersion() {
		return fmt.Errorf("it has format %d, and this client reads formats up to %d", owner[0], stateVersion())
	}
	for ; owner[0] < stateVersion(); owner[0]++ {
		if err := migrations[owner[0]-1](bucket, dir); err != nil {
			return fmt.Errorf("migrating it from format %d: %w", owner[0], err)
		}
	}
	return bucket.Put([]byte{tableOwner}, owner)
}
