// Package store keeps a node's state on disk: a synced log, in front of Pebble
// tables that are written at leisure.
//
// Recent writes are held in memory, where most are soon overwritten or deleted.
// Commit ends a turn's writes, which from then on survive together or not at all.
// Sync makes everything committed so far durable, with one write to the log.
// The first error of any kind is final: a store that may have lost a write
// must not be believed again until it has been reopened. A Reserve keeps a full disk from being one.
package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The store's own keys sort before the protocol's tables, which start with a letter.
const (
	versionKey = "\x00version"
	epochKey   = "\x00epoch" // of the log's records
	turnKey    = "\x00turn"  // the number of the last turn applied
)

const (
	// maxUnlogged bounds the committed writes that wait for the log. Beyond it, Commit syncs.
	maxUnlogged = 1 << 20
	// keptBuffer is the size of the largest buffer that is kept for reuse.
	keptBuffer = 256 << 10
)

// ErrLocked says that another process has the store open.
var ErrLocked = errors.New("another node is using this directory")

// Store is a kv.Store on disk. One goroutine reads, writes and commits; another may Sync meanwhile.
type Store struct {
	tables
	turn *pebble.Batch // the writes since the last Commit

	mu       sync.Mutex
	unlogged *pebble.Batch // the writes of the turns after synced, or after those being synced

	files *census

	logging sync.Mutex
	log     log
	spare   *pebble.Batch // takes the place of unlogged during a sync

	committed, synced atomic.Uint64 // numbers of turns; only those that wrote count

	deleted      [2][]byte      // the bounds of the mail that has been, since the last Reclaim
	newlyDeleted bool           // some mail has been since Reclaim last spilled
	unfreed      [2][]byte      // those of the last Reclaim, if it had no room; reclaiming guards them
	reclaiming   sync.Mutex     // held while one is at work
	filling      sync.WaitGroup // a filter
	open         context.Context
	closing      context.CancelFunc

	once   sync.Once
	err    error
	failed chan struct{}
}

// Open opens or creates the store in dir. All that it holds is durable by the
// time it returns, even what an earlier process wrote without syncing. A nil fs is the real one.
func Open(dir string, fs vfs.FS) (*Store, error) {
	if fs == nil {
		fs = Disk()
	}
	s := &Store{failed: make(chan struct{}), files: newCensus(fs, dir), deleted: [2][]byte{{0}, {0xff}}}
	s.log.fs, s.log.dir, s.newlyDeleted = s.files, dir, true
	s.open, s.closing = context.WithCancel(context.Background())
	opened := make(chan error, 1)
	go func() { opened <- s.start() }() // Pebble retries some failures for ever
	var err error
	select {
	case err = <-opened:
	case <-s.failed:
		err = s.err
	}
	if errors.Is(err, syscall.EAGAIN) {
		err = ErrLocked
	}
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", dir, markIncomplete(err))
	}
	return s, nil
}

func (s *Store) start() (err error) {
	s.options = options(s.log.fs, s.fail)
	if s.db, err = pebble.Open(s.log.dir, s.options); err != nil {
		return err
	}
	s.turn, s.unlogged, s.spare, s.recent = s.newBatch(), s.newBatch(), s.newBatch(), newWrites()
	if err := s.recover(); err != nil {
		if s.Err() != nil {
			return err // and Pebble may be stuck
		}
		return errors.Join(err, s.db.Close())
	}
	return nil
}

func (s *Store) newBatch() *pebble.Batch {
	return s.db.NewBatch(pebble.WithMaxRetainedSizeBytes(keptBuffer))
}

// recover moves what the log holds into the tables, migrates them, and begins a new epoch. All of that reaches the disk at once, or not at all.
func (s *Store) recover() (err error) {
	var steps []migration
	if found, ok := s.Get([]byte(versionKey)); ok {
		steps, err = migrationsFrom(string(found))
	} else {
		err = s.log.create()
	}
	if err == nil {
		var old epoch
		stored, _ := s.Get([]byte(epochKey))
		copy(old[:], stored)
		err = s.log.replay(old, s.lastTurn(), s.apply)
	}
	if err != nil {
		return err
	}
	for _, migrate := range steps {
		migrate(s)
	}
	s.committed.Store(s.lastTurn())
	rand.Read(s.log.epoch[:])
	s.Put([]byte(versionKey), []byte(strconv.Itoa(Version)))
	s.Put([]byte(epochKey), s.log.epoch[:])
	if _, err := s.commit(); err != nil || s.Err() != nil {
		return cmp.Or(err, s.Err())
	}
	s.synced.Store(s.committed.Load())
	s.unlogged.Reset()
	if s.spill(); s.settle() != nil {
		return s.Err()
	}
	return errors.Join(s.log.setAside(), s.files.pin(s.log.dir, s.log.path(0), s.log.path(1)), s.files.look())
}

func (s *Store) lastTurn() uint64 {
	stored, _ := s.Get([]byte(turnKey))
	turn, _ := binary.Uvarint(stored)
	return turn
}

// Get implements kv.Store.
func (s *Store) Get(key []byte) ([]byte, bool) {
	value, err := s.get(key)
	s.fail(err)
	return value, value != nil
}

// Put implements kv.Store.
func (s *Store) Put(key, value []byte) {
	if value == nil {
		value = []byte{}
	}
	s.set(key, value)
	s.fail(s.turn.Set(key, value, nil))
}

// Delete implements kv.Store.
func (s *Store) Delete(key []byte) {
	s.set(key, nil)
	s.noteDeleted(key)
	s.fail(s.turn.Delete(key, nil))
}

// Scan implements kv.Store.
func (s *Store) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	if bytes.Compare(lo, hi) < 0 {
		s.fail(s.scan(lo, hi, visit))
	}
}

// Commit ends a turn. It fails if anything has failed so far, reads included.
func (s *Store) Commit() error {
	if s.Err() != nil || s.turn.Empty() {
		return s.Err()
	}
	unlogged, err := s.commit()
	if s.fail(err); err == nil {
		s.tend()
	}
	if unlogged > maxUnlogged {
		return s.Sync()
	}
	return s.Err()
}

func (s *Store) commit() (unlogged int, err error) {
	s.Put([]byte(turnKey), binary.AppendUvarint(nil, s.committed.Load()+1))
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unlogged.Empty() {
		s.unlogged, s.turn = s.turn, s.unlogged
	} else if err := s.unlogged.Apply(s.turn, nil); err != nil {
		return 0, err
	}
	s.committed.Add(1)
	s.endTurn(true)
	return s.unlogged.Len(), nil
}

// Abandon undoes the writes since the last Commit.
func (s *Store) Abandon() { s.endTurn(false) }

func (s *Store) endTurn(keep bool) {
	s.turn.Reset()
	s.recent.endTurn(keep)
	s.later.endTurn(keep)
}

// Synced reports whether every committed turn is durable.
func (s *Store) Synced() bool { return s.synced.Load() == s.committed.Load() }

// Sync returns once the turns committed before the call are durable.
func (s *Store) Sync() error {
	if s.Err() != nil { // an earlier Sync may be stuck, with the lock
		return s.Err()
	}
	s.logging.Lock()
	defer s.logging.Unlock()
	if s.Err() != nil || s.Synced() {
		return s.Err()
	}
	s.mu.Lock()
	batch, last := s.unlogged, s.committed.Load()
	s.unlogged, s.spare = s.spare, batch
	s.mu.Unlock()
	s.fail(s.log.write(s.synced.Load()+1, last, batch.Repr(), s.flushed.Load()))
	batch.Reset()
	if s.Err() == nil {
		s.fail(s.files.check())
	}
	if s.Err() == nil {
		s.synced.Store(last)
	}
	return s.Err()
}

// Check fails the store with ErrGone if the next start would not find its files. It reads the disk.
// Any goroutine may call it.
func (s *Store) Check() error {
	if s.Err() == nil {
		s.fail(s.files.look())
	}
	return s.Err()
}

// Close syncs what was committed and releases the store. A failed store is
// abandoned as it is, since Pebble may then be stuck, and the process should exit.
func (s *Store) Close() error {
	s.closing()
	if s.Sync() != nil || s.settle() != nil {
		return s.Err()
	}
	// A log that loses its end looks like one that a power cut tore, so it is not left as the only copy.
	if s.turn.Empty() && s.flushed.Load() < s.committed.Load() {
		if s.spill(); s.settle() != nil {
			return s.Err()
		}
	}
	s.filling.Wait()
	s.reclaiming.Lock()
	defer s.reclaiming.Unlock()
	return errors.Join(s.log.close(), s.db.Close())
}

// Failed is closed once Err is not nil. After that, any other method may block for ever.
func (s *Store) Failed() <-chan struct{} { return s.failed }

// Err returns the first error.
func (s *Store) Err() error {
	select {
	case <-s.failed:
		return s.err
	default:
		return nil
	}
}

func (s *Store) fail(err error) {
	if err != nil {
		s.once.Do(func() {
			s.err = fmt.Errorf("the disk failed: %w", err)
			close(s.failed)
		})
	}
}
