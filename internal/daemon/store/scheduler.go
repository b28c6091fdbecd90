package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// restFor is how long compactions pause after one has found no room.
const restFor = 10 * time.Second

// scheduler lets Pebble start a compaction when it has room for one, and again whenever one ends. Pebble's
// own also wakes ten times a second to notice a changed limit, which an idle node would pay for. Ours never changes.
type scheduler struct {
	db pebble.DBForCompaction
	// running is not under the lock, since Pebble calls TrySchedule with a lock that its Schedule takes too.
	running atomic.Int32
	resting atomic.Bool

	granting sync.Mutex
	closed   bool
}

func (s *scheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

func (s *scheduler) Unregister() {
	s.granting.Lock()
	defer s.granting.Unlock()
	s.closed = true
}

func (s *scheduler) hasRoom() bool {
	return !s.resting.Load() && int(s.running.Load()) < s.db.GetAllowedWithoutPermission()
}

// rest starts no compaction for a while. Pebble would repeat one that has failed at once.
func (s *scheduler) rest() {
	s.resting.Store(true)
	time.AfterFunc(restFor, func() {
		s.granting.Lock()
		defer s.granting.Unlock()
		s.resting.Store(false)
		s.grant()
	})
}

func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.hasRoom() {
		return false, nil
	}
	s.running.Add(1)
	return true, s
}

// Done passes a compaction's place on. It counts the next only once that has started, so
// that nothing is turned away for a place that stays empty. At worst one too many runs.
func (s *scheduler) Done() {
	s.granting.Lock()
	defer s.granting.Unlock()
	s.running.Add(-1)
	s.grant()
}

func (s *scheduler) grant() {
	if s.closed || !s.hasRoom() {
		return
	}
	if waiting, _ := s.db.GetWaitingCompaction(); waiting && s.db.Schedule(s) {
		s.running.Add(1)
	}
}

func (*scheduler) UpdateGetAllowedWithoutPermission()                {}
func (*scheduler) Started()                                          {}
func (*scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
