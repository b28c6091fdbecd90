package store

import (
	"bytes"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/lanternet/lanternet/internal/kv"
)

// pairBytes is what a recent write costs in memory besides its key and value.
const pairBytes = 80

// tables is Pebble, and the recent writes that it has not been given yet.
// Pebble's own table in memory would keep every version of each, to be flushed when full.
type tables struct {
	db     *pebble.DB
	recent *kv.Memory // a nil value is a deletion
	held   int        // bytes in recent

	spilled uint64        // the last turn that Pebble has been given
	flushed atomic.Uint64 // and one that it has made durable
	closed  chan struct{}
}

// get returns nil if there is no such key.
func (t *tables) get(key []byte) ([]byte, error) {
	if value, ok := t.recent.Get(key); ok {
		return value, nil
	}
	value, closer, err := t.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

func (t *tables) set(key, value []byte) {
	t.held += cap(value)
	if old, ok := t.recent.Swap(key, value); ok {
		t.held -= cap(old)
	} else {
		t.held += cap(key) + pairBytes
	}
}

// apply makes the writes of a batch from the log.
func (t *tables) apply(batch []byte) error {
	for reader := batchrepr.Read(batch); ; {
		kind, key, value, ok, err := reader.Next()
		if !ok {
			return err
		}
		if value = append([]byte{}, value...); kind == pebble.InternalKeyKindDelete {
			value = nil
		}
		t.set(bytes.Clone(key), value)
	}
}

func (t *tables) scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	iter, err := t.db.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return err
	}
	going := true
	// older visits Pebble's keys below a key, and skips that one.
	older := func(key []byte) {
		for ; going && iter.Valid() && bytes.Compare(iter.Key(), key) <= 0; iter.Next() {
			if !bytes.Equal(iter.Key(), key) {
				var value []byte
				value, err = iter.ValueAndErr()
				going = err == nil && visit(iter.Key(), value)
			}
		}
		going = going && iter.Error() == nil
	}
	iter.First()
	t.recent.Scan(lo, hi, func(key, value []byte) bool {
		older(key)
		going = going && (value == nil || visit(key, value))
		return going
	})
	older(hi)
	return errors.Join(err, iter.Close())
}

// spill gives Pebble the recent writes, which end with a whole turn, and has it write them out meanwhile.
func (t *tables) spill(turn uint64) (err error) {
	batch := t.db.NewBatchWithSize(t.held)
	t.recent.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		if value == nil {
			err = batch.Delete(key, nil)
		} else {
			err = batch.Set(key, value, nil)
		}
		return err == nil
	})
	if err != nil {
		return err
	}
	if err := errors.Join(batch.Commit(pebble.NoSync), batch.Close()); err != nil {
		return err
	}
	t.recent, t.held, t.spilled = kv.NewMemory(), 0, turn
	flushed, err := t.db.AsyncFlush()
	if err != nil {
		return err
	}
	go t.await(flushed, turn)
	return nil
}

func (t *tables) await(flushed <-chan struct{}, turn uint64) {
	select {
	case <-t.closed:
	case <-flushed:
		for old := t.flushed.Load(); old < turn && !t.flushed.CompareAndSwap(old, turn); {
			old = t.flushed.Load()
		}
	}
}

func (t *tables) close() error {
	close(t.closed)
	return t.db.Close()
}
