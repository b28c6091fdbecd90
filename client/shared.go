package client

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/daemon/rawio"
	"github.com/lanternet/lanternet/internal/protocol/sent"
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
	if err := db.Update(func(tx *boltfile.Tx) error { return c.moveState(db, tx) }); err != nil {
		return nil, nil, errors.Join(err, db.Close())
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

// apartBucket has the ledger in an application's file, where the name of sentBucket may be taken.
const apartBucket = "lanternet-sent"

// ledgerIsApart reports whether a slot's ledger belongs in the apartBucket. Formats 6 and 7 kept it in the sentBucket
// of any file, and there it stays. The state's bucket must exist, and must not have been migrated yet.
func ledgerIsApart(db *boltfile.DB, tx *boltfile.Tx, slot uint8) bool {
	const firstWithLedger = 6
	if !db.IsForeign() {
		return false
	}
	owner, plain := tx.Bucket(slotBucket(stateBucket, slot)).Get([]byte{tableOwner}), slotBucket(sentBucket, slot)
	if tx.Has(slotBucket(apartBucket, slot)) || len(owner) == 0 || owner[0] < firstWithLedger {
		return true
	}
	return !tx.Has(plain) || !sent.IsIn(tx.Store(plain))
}

// ledger names the bucket of the records of sent messages.
func (s *store) ledger() []byte {
	if s.apart {
		return slotBucket(apartBucket, s.slot)
	}
	return slotBucket(sentBucket, s.slot)
}

// moveState copies the directory's records to the application's file, unless that has some.
func (c *Config) moveState(db *boltfile.DB, tx *boltfile.Tx) error {
	state, err := tx.CreateBucketIfNotExists(slotBucket(stateBucket, c.Slot))
	if err != nil || state.Get([]byte{tableOwner}) != nil {
		return err
	}
	own, _, err := openStore(c.Dir, c.Network.ID, c.Secret)
	if err != nil {
		return err
	}
	shared := &store{slot: c.Slot, apart: ledgerIsApart(db, tx, c.Slot)}
	for name, to := range map[string][]byte{stateBucket: slotBucket(stateBucket, c.Slot), sentBucket: shared.ledger()} {
		records, unread := own.load(name)
		bucket, unmade := tx.CreateBucketIfNotExists(to)
		if err = cmp.Or(err, unread, unmade); err == nil {
			err = apply(bucket, records)
		}
	}
	return errors.Join(err, own.close())
}
