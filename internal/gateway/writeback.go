package gateway

import (
	"bytes"

	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/internal/wire"
)

// A kill or an outage can keep a receipt or a deletion from the log, and a rollback can take it out again. So each start
// gives the log all that the journal has and the log lacks, except what belongs to an earlier log.

// logSpan tells the journal's keys of the present log from those of earlier logs.
type logSpan struct {
	number uint8
	scope  string
	since  uint64 // as in logName
}

// follows reports whether the log was begun after a record was made.
func (s *logSpan) follows(r *record) bool { return r.kept != nil && r.kept.Place < s.since }

// spent says where the journal has the keys that were deleted with this log, in the log's own blocks.
// For an identity's own first log, those are all of its deleted keys.
func (s *logSpan) spent() (bucket, prefix []byte) {
	if s.number <= 1 && s.scope == "" {
		return spentBucket, nil
	}
	return logSpentBucket, []byte{s.number}
}

// nextPlace is above that of every record with a key, and at most that of the next. Unlike a serial it needs no clock.
func (b books) nextPlace() (place uint64) {
	for _, kept := range b.Keyed() {
		place = max(place, kept.Place)
	}
	return place + 1
}

// eachDelivered visits the delivered records that have keys. It keeps no transaction open for long.
func (j *journal) eachDelivered(visit func(*record)) error {
	q := sent.Query{States: []sent.State{delivered}, Limit: sent.MaxPage}
	for {
		var page []*sent.Record
		if err := j.view(func(b books) error { page, q.Before = b.List(q); return nil }); err != nil {
			return err
		}
		for _, kept := range page {
			if kept.Key == "" {
				continue
			}
			r, err := recordOf(kept)
			if err != nil {
				return err
			}
			visit(r)
		}
		if q.Before == 0 {
			return nil
		}
	}
}

// spentBeyond returns the blocks of the present log's deleted keys, unless a set has them.
func (j *journal) spentBeyond(set *keylog.Set) (blocks []keylog.Block, err error) {
	bucket, prefix := j.span.spent()
	err = j.view(func(b books) error {
		return b.Bucket(bucket).ForEach(func(key, value []byte) error {
			id, present := bytes.CutPrefix(key, prefix)
			if !present {
				return nil
			}
			block := keylog.Block{ID: keylog.BlockID(id)}
			err := wire.Decode(value, &block.Numbers)
			if err == nil && !set.HasSpent(block) {
				blocks = append(blocks, block)
			}
			return err
		})
	})
	return blocks, err
}

// ahead adds to some chores what only the journal knows, given the identity's entries in the log.
func (v *keyView) ahead(entries []keylog.Entry, c *chores) error {
	var receipted []string
	for _, e := range entries {
		if _, key := keylog.SplitScope(e.Key); e.Receipt != nil {
			receipted = append(receipted, key)
		}
	}
	err := v.journal.eachDelivered(func(r *record) {
		if _, stage := v.inLog(r.Key); stage == keylog.Claimed || stage == keylog.Free && !v.journal.span.follows(r) {
			receipted, c.receipts = append(receipted, r.Key), append(c.receipts, v.entry(r))
		}
	})
	if err != nil {
		return v.journal.mustSave(err)
	}
	v.reconciler.add(receipted...)
	spent, err := v.journal.spentBeyond(v.keyLog.keys)
	c.spent = append(c.spent, spent...)
	return v.journal.mustSave(err)
}
