package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// noteDeleted widens the bounds for Reclaim. Nothing but mail is worth rewriting tables for.
func (s *Store) noteDeleted(key []byte) {
	if key[0] == kv.Bodies || key[0] == kv.Kept || key[0] == kv.Retained {
		s.newlyDeleted = true
		s.widen(key)
	}
}

func (s *Store) widen(key []byte) {
	if s.deleted[0] == nil || bytes.Compare(key, s.deleted[0]) < 0 {
		s.deleted[0] = bytes.Clone(key)
	}
	if bytes.Compare(key, s.deleted[1]) > 0 {
		s.deleted[1] = bytes.Clone(key)
	}
}

// Reclaim starts to free the room of mail that has been deleted, which otherwise waits for further writes. It is
// for a full disk, and may be called often, between turns: it rewrites tables for at most a tenth of the time.
func (s *Store) Reclaim() {
	if len(s.written) > 0 {
		s.fail(s.settle())
	}
	if s.later != nil || s.Err() != nil {
		return
	}
	// A compaction that has no room may need these very deletions, so they never wait for one.
	var spilled <-chan struct{}
	if s.newlyDeleted {
		s.newlyDeleted, spilled = false, s.spillThen(s.dropDeadTables)
	}
	if !s.reclaiming.TryLock() {
		return
	}
	if s.unfreed[0] != nil {
		s.widen(s.unfreed[0])
		s.widen(s.unfreed[1])
	}
	if s.unfreed = [2][]byte{}; s.deleted[0] == nil {
		s.reclaiming.Unlock()
		return
	}
	bounds := s.deleted
	s.deleted = [2][]byte{}
	go func() {
		defer s.reclaiming.Unlock()
		if spilled != nil {
			<-spilled
		}
		worked := s.db.Metrics().Compact.Duration
		if s.db.Compact(s.open, bounds[0], append(bounds[1], 0), true) != nil { // Pebble reports a failure as it does for its own
			s.unfreed = bounds
		}
		select {
		case <-time.After(max(9*(s.db.Metrics().Compact.Duration-worked), restFor)):
		case <-s.open.Done():
		}
	}()
}

// dropDeadTables removes the last level's tables in whose range every key is deleted. Unlike a compaction, that
// needs no room. It changes no key's value, so a crash at any point is harmless.
// Nothing may write to the tables meanwhile, or a new key in such a range would go too.
func (t *tables) dropDeadTables() (err error) {
	levels, err := t.db.SSTables()
	if err != nil {
		return err
	}
	iter, err := t.db.NewIter(nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iter.Close()) }()
	for _, table := range levels[len(levels)-1] {
		span := pebble.KeyRange{Start: table.Smallest.UserKey, End: slices.Concat(table.Largest.UserKey, []byte{0})}
		iter.SetBounds(span.Start, span.End)
		if iter.First() {
			continue
		}
		if err := iter.Error(); err != nil {
			return err
		}
		if err := t.db.Excise(context.Background(), span); err != nil {
			return err
		}
	}
	return nil
}
