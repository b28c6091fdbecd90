package client

import (
	"bytes"
	"fmt"

	"github.com/lanternet/lanternet/internal/boltfile"
)

// migrations rewrite a store's records from one format to the next. The first starts from format 1.
// Adding one raises the version.
var migrations = []func(*boltfile.Bucket) error{
	// Format 2 adds the device's key. A client of format 1 would ignore that, and acknowledge for all devices.
	func(*boltfile.Bucket) error { return nil },
	// The next adds envelopes and files. An earlier client would take a file's parts for letters, and never finish it.
	func(*boltfile.Bucket) error { return nil },
}

// stateVersion is the format that this client writes.
func stateVersion() byte { return byte(len(migrations) + 1) }

// migrate brings a store to stateVersion. The caller's transaction makes that happen wholly or not at all.
func migrate(bucket *boltfile.Bucket) error {
	owner := bytes.Clone(bucket.Get([]byte{tableOwner}))
	if len(owner) == 0 || owner[0] == stateVersion() {
		return nil
	}
	if owner[0] < 1 || owner[0] > stateVersion() {
		return fmt.Errorf("it has format %d, and this client reads formats up to %d", owner[0], stateVersion())
	}
	for ; owner[0] < stateVersion(); owner[0]++ {
		if err := migrations[owner[0]-1](bucket); err != nil {
			return fmt.Errorf("migrating it from format %d: %w", owner[0], err)
		}
	}
	return bucket.Put([]byte{tableOwner}, owner)
}
