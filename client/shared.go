package client

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/quorum"
)

// openStore returns the store that a client is to have, and its secret.
func (c *Config) openStore() (*store, *quorum.Secret, error) {
	if c.DB == nil {
		return openStore(c.Dir, c.Network.ID, c.Secret)
	}
	if c.Dir == "" {
		return nil, nil, errors.New("a client with a DB needs a Dir too")
	}
	if err := rawio.MakeDir(c.Dir, 0o700); err != nil {
		return nil, nil, err
	}
	db := boltfile.Borrow(c.DB)
	if err := db.Update(c.moveState); err != nil {
		return nil, nil, err
	}
	return prepareStore(db, c.Slot, c.Dir, c.Network.ID, c.Secret)
}

// slotBucket names one of a slot's buckets.
func slotBucket(name string, slot uint8) []byte {
	if slot == 0 {
		return []byte(name)
	}
	return fmt.Append(nil, name, slot)
}

// moveState copies the directory's records to the application's file, unless that has some.
func (c *Config) moveState(tx *boltfile.Tx) error {
	state, err := tx.CreateBucketIfNotExists(slotBucket(stateBucket, c.Slot))
	if err != nil || state.Get([]byte{tableOwner}) != nil {
		return err
	}
	own, _, err := openStore(c.Dir, c.Network.ID, c.Secret)
	if err != nil {
		return err
	}
	for _, name := range []string{stateBucket, sentBucket} {
		records, unread := own.load(name)
		bucket, unmade := tx.CreateBucketIfNotExists(slotBucket(name, c.Slot))
		if err = cmp.Or(err, unread, unmade); err == nil {
			err = apply(bucket, records)
		}
	}
	return errors.Join(err, own.close())
}
