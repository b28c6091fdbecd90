package client

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/sent"
)

// recordBatch is how many missing records share a commit, whose time grows with the square of its writes.
const recordBatch = 1024

// recordedKey is in the state once every pending letter has a record. A store from before format 6 gets those only
// after its format has risen, so the format does not say.
var recordedKey = []byte{tableOwner, 'r'}

// addMissing gives records to the restored letters that lack them. After a failure the next client goes on.
func (rs *Records) addMissing(now time.Time) error {
	c := rs.c
	var missing []*Sending
	err := c.store.view(func(l *sent.Ledger) error {
		missing = slices.DeleteFunc(c.sender.pending(), func(s *Sending) bool {
			return !s.hasRecord() || l.Signed(s.Message.Stream.Recipient, s.Number) != nil
		})
		return nil
	})
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(missing, recordBatch) {
		for _, s := range batch {
			c.store.note(sent.Begin{Record: s.newRecord(), Time: now})
		}
		c.store.add(nil)
		if err := c.store.sync(); err != nil {
			return err
		}
	}
	return c.store.db.View(func(tx *boltfile.Tx) error {
		if tx.Bucket(slotBucket(stateBucket, c.store.slot)).Get(recordedKey) == nil {
			c.store.add([]clientcore.Record{{Key: recordedKey, Value: []byte{1}}})
		}
		return nil
	})
}
