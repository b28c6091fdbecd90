package store

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// pairBytes is what a recent write costs in memory besides its key and value.
const pairBytes = 88

// writes are the latest value of some keys, where nil is a deletion.
type writes struct {
	*kv.Memory
	bytes int
	undo  []overwritten // by the turn so far
}

type overwritten struct {
	key, value []byte
	had        bool
}

func newWrites() *writes { return &writes{Memory: kv.NewMemory()} }

func (w *writes) set(key, value []byte) {
	w.bytes += cap(value)
	old, ok := w.Swap(key, value)
	if w.undo = append(w.undo, overwritten{key, old, ok}); ok {
		w.bytes -= cap(old)
	} else {
		w.bytes += cap(key) + pairBytes
	}
}

// endTurn keeps the turn's writes, or undoes them. W may be nil.
func (w *writes) endTurn(keep bool) {
	if w == nil {
		return
	}
	for i := len(w.undo) - 1; i >= 0 && !keep; i-- {
		if old := w.undo[i]; old.had {
			w.bytes += cap(old.value)
			w.Put(old.key, old.value)
		} else {
			w.Delete(old.key)
		}
	}
	const usual = 1024
	if clear(w.undo); cap(w.undo) > usual {
		w.undo = nil
	}
	w.undo = w.undo[:0]
}

// tables is Pebble, and the recent writes that it has not been given yet. It gets them as
// finished tables: its own table in memory would keep every version of each, and copy them all.
type tables struct {
	db      *pebble.DB
	options *pebble.Options
	recent  *writes

	filter, nextFilter *filter // either may be nil

	// While a table is being written, the writes that it will lack are also kept apart.
	later   *writes
	written chan struct{}
	spilled time.Time     // when the latest was begun
	spills  int           // since the last pause
	flushed atomic.Uint64 // the last turn that Pebble has made durable
}

// get returns nil if there is no such key.
func (t *tables) get(key []byte) ([]byte, error) {
	if t.filter.lacks(key) {
		return nil, nil
	}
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
	t.filter.note(key, value)
	t.nextFilter.note(key, value)
	if t.recent.set(key, value); t.later != nil {
		t.later.set(key, value)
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

func (t *tables) scan(lo, hi []byte, visit func(key, value []byte) bool) (err error) {
	iter, err := t.db.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iter.Close()) }() // even if visit panics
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
	return err
}

// tend keeps the recent writes few, and the log short. It waits only if the disk is far behind.
func (s *Store) tend() {
	if len(s.written) > 0 || s.recent.bytes > maxRecentBytes {
		s.fail(s.settle())
	}
	if s.later == nil && s.due() {
		s.spill()
	}
	if s.Err() == nil {
		s.tendFilter()
	}
}

// due reports whether it is time for another table.
func (s *Store) due() bool {
	if s.recent.bytes < recentBytes {
		return s.flushed.Load() < s.log.awaited.Load()
	}
	return s.spills < burstSpills || s.recent.bytes >= busyBytes || time.Since(s.spilled) >= spillEvery
}

// spill starts to write out the recent writes, which end with a whole turn. The channel is closed when that is over.
func (s *Store) spill() <-chan struct{} { return s.spillThen(func() error { return nil }) }

// spillThen is spill with a last step, during which nothing else writes to the tables.
func (s *Store) spillThen(last func() error) <-chan struct{} {
	if s.spills++; time.Since(s.spilled) >= 2*spillEvery {
		s.spills = 0
	}
	snapshot, turn := s.recent.Clone(), s.committed.Load()
	s.later, s.written, s.spilled = newWrites(), make(chan struct{}, 1), time.Now()
	over := make(chan struct{})
	go func() {
		defer close(over)
		if s.fail(s.ingest(s.log.fs.PathJoin(s.log.dir, draftName), snapshot)); s.Err() == nil {
			s.flushed.Store(turn)
			s.fail(last())
			s.written <- struct{}{}
		}
	}()
	return over
}

// settle waits for a spill, if there is one, and forgets what it wrote.
func (s *Store) settle() error {
	if s.later != nil {
		select {
		case <-s.written:
			s.recent, s.later = s.later, nil
		case <-s.failed:
		}
	}
	return s.Err()
}

func (t *tables) ingest(path string, writes *kv.Memory) error {
	file, err := t.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), t.options.MakeWriterOptions(0, t.db.TableFormat()))
	writes.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		if value == nil {
			err = table.Delete(key)
		} else {
			err = table.Set(key, value)
		}
		return err == nil
	})
	if err := errors.Join(err, table.Close()); err != nil {
		return err
	}
	return t.db.Ingest(context.Background(), []string{path})
}
