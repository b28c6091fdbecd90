package client

import (
	"errors"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/quorum"
)

// Each file has one saved message. Format 7 without a ledger is what 16816792 left when it failed on the bucket.
func TestTheLedgerLeavesAnApplicationsBucketAlone(t *testing.T) {
	for name, c := range map[string]struct {
		format     byte
		ownsBucket bool
	}{"Of252d2197": {5, true}, "RefusedBy16816792": {7, true}, "Of16816792": {7, false}} {
		t.Run(name, func(t *testing.T) {
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			db, err := bolt.Open(filepath.Join(t.TempDir(), "app.db"), 0o600, nil)
			must(err)
			defer db.Close()
			config := Config{Network: chaintest.New(chaintest.Config{}).Network, Dir: t.TempDir(), DB: db, Hold: true, Log: noLog}
			client, err := Open(config)
			must(err)
			_, err = client.Records.Queue(t.Context(), "key", IdentityOf(quorum.GenerateSecret()), nil)
			must(errors.Join(err, client.Close(), db.Update(func(tx *bolt.Tx) error {
				state := tx.Bucket([]byte(stateBucket))
				owner := append([]byte{c.format}, state.Get([]byte{tableOwner})[1:]...)
				bucket, err := tx.CreateBucket([]byte(sentBucket))
				if c.ownsBucket {
					err = errors.Join(err, bucket.Put([]byte("delivery-1"), nil))
				} else {
					err = errors.Join(err, tx.Bucket([]byte(apartBucket)).ForEach(bucket.Put))
				}
				return errors.Join(err, state.Put([]byte{tableOwner}, owner), tx.DeleteBucket([]byte(apartBucket)))
			})))
			for range 2 {
				client, err = Open(config)
				must(err)
				page, err := client.Records.List(Query{})
				if must(errors.Join(err, client.Close())); len(page.Records) != 1 || (page.Records[0].Key == "") != c.ownsBucket {
					t.Errorf("the records are %+v", page.Records)
				}
			}
			must(db.View(func(tx *bolt.Tx) error {
				if count := tx.Bucket([]byte(sentBucket)).Stats().KeyN; c.ownsBucket && count != 1 {
					t.Errorf("the application's bucket has %d records", count)
				}
				return nil
			}))
		})
	}
}
