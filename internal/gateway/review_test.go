package gateway

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lanternet/lanternet/internal/boltfile"
)

// A new receipt comes during each batch, and the journal is opened anew for the next.
func TestAReviewCoversAllReceiptsAndHoldsUpNoNewOne(t *testing.T) {
	const kept = 3*stampBatch + 7
	config, judged := offline(t), map[string]bool{}
	for batch := range 5 {
		j, err := openJournal(config.Client.Dir, config.Client.Log)
		check(t, err)
		check(t, j.db.Update(func(tx *boltfile.Tx) (err error) {
			for i := 0; i < kept && batch == 0; i++ {
				err = errors.Join(err, tx.Bucket(recordBucket).Put(fmt.Appendf(nil, "old-%04d", i), []byte("{}")))
			}
			return err
		}))
		check(t, j.review(config.Client.Network))
		places, _, err := j.queued(unstampedBucket)
		check(t, err)
		check(t, j.db.Update(func(tx *boltfile.Tx) error {
			for _, place := range places {
				judged[string(tx.Bucket(unstampedBucket).Get(place))] = true
			}
			return queueReceipt(tx, unstampedBucket, fmt.Append(nil, "new-", batch))
		}))
		check(t, errors.Join(j.keepStamps(config.Client.Network, unstampedBucket, places, nil), j.close()))
		if batch > 0 && !judged[fmt.Sprint("new-", batch-1)] {
			t.Fatalf("batch %d lacks the receipt that came during the one before", batch)
		}
	}
	if len(judged) != kept+4 {
		t.Errorf("%d receipts are judged, want %d", len(judged), kept+4)
	}
}
