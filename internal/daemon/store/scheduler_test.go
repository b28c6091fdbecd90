package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// compactor has room for one compaction, and some that wait.
type compactor struct{ waiting int }

func (*compactor) GetAllowedWithoutPermission() int { return 1 }

func (c *compactor) GetWaitingCompaction() (bool, pebble.WaitingCompaction) {
	return c.waiting > 0, pebble.WaitingCompaction{}
}

func (c *compactor) Schedule(pebble.CompactionGrantHandle) bool {
	c.waiting--
	return true
}

func TestOneCompactionFollowsAnother(t *testing.T) {
	s, db := new(scheduler), &compactor{waiting: 1}
	s.Register(1, db)
	starts := func() bool { started, _ := s.TrySchedule(); return started }
	if !starts() || starts() {
		t.Fatal("want exactly one compaction to start")
	}
	if s.Done(); db.waiting != 0 || starts() {
		t.Fatal("the waiting compaction did not get the place")
	}
	if s.Done(); !starts() {
		t.Fatal("the place was not freed")
	}
	db.waiting = 1
	s.Unregister()
	if s.Done(); db.waiting != 1 {
		t.Fatal("a compaction started in a closed store")
	}
}
