package gateway

import (
	"context"
	"iter"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

// backUp returns what puts the mailbox back to this moment, and has the log notice.
func (u *user) backUp() (rollBack func()) {
	var old fakeMailbox
	u.locked(func() {
		old.letters, old.heads = slices.Clone(u.letters), maps.Clone(u.heads)
		old.acked, old.sizes = maps.Clone(u.acked), maps.Clone(u.sizes)
	})
	return func() {
		u.locked(func() { u.letters, u.heads, u.acked, u.sizes = old.letters, old.heads, old.acked, old.sizes })
		u.log.noteRollback(client.Rollback{})
	}
}

func (u *user) useAll(count int) {
	u.t.Helper()
	for left := count; left > 0; left -= 100 {
		if keys := randomKeys(min(left, 100)); u.use(keys...) < len(keys) {
			u.t.Fatalf("the log is full with %d keys in use", len(u.live))
		}
	}
}

// roomFor is how many keys a log of the test's size takes.
func roomFor(t *testing.T, limit int) (count int) {
	withUser(t, limit, func(u *user) {
		u.fill(100)
		count = len(u.live)
	})
	return count
}

func TestARollbackCostsTheLogNeitherKeysNorRoom(t *testing.T) {
	const limit = 1 << 20
	room := roomFor(t, limit)
	// Each is in hundredths of the room: the keys in the backup, those of them that are deleted, and the later keys.
	for name, c := range map[string]struct{ old, deleted, later int }{
		"TheNewestAreLost":    {88, 0, 2},
		"CleanedPagesReturn":  {85, 85, 2},
		"BothExceedTheLimit":  {85, 75, 55},
		"TheBackupHadNothing": {0, 0, 75},
	} {
		t.Run(name, func(t *testing.T) {
			withUser(t, limit, func(u *user) {
				u.useAll(room * c.old / 100)
				rollBack := u.backUp()
				slices.Reverse(u.live) // so that the oldest go
				u.forget(room * c.deleted / 100)
				u.useAll(room * c.later / 100)
				rollBack()
				u.settle(nil)
				other := &user{fakeMailbox: u.fakeMailbox, t: t, live: u.live, spent: u.spent}
				other.restart()
				other.knowsAll()
				u.rest()
				u.useAll(max(room*75/100-len(u.live), 100))
				u.isWhole()
			})
		})
	}
}

// slowToEnd yields what there is from some time on, and then waits, as a reader does in a restored section.
type slowToEnd struct {
	pageReader
	from time.Time
}

func (r slowToEnd) Drain(ctx context.Context) iter.Seq2[client.Letter, error] {
	return func(yield func(client.Letter, error) bool) {
		if pause(ctx, time.Until(r.from)) == nil {
			r.pageReader.Drain(ctx)(yield)
		}
		if err := pause(ctx, time.Minute); err != nil {
			yield(client.Letter{}, err)
		}
	}
}

func TestLostKeysAreWrittenAgainBeforeADrainIsComplete(t *testing.T) {
	withUser(t, LeastMailbox, func(u *user) {
		u.useAll(100)
		rollBack := u.backUp()
		u.useAll(100)
		fresh, _ := u.log.newReader()
		began := time.Now()
		u.log.newReader = func() (pageReader, error) {
			return slowToEnd{fresh, began.Add(1500 * time.Millisecond)}, nil
		}
		rollBack()
		u.settle(nil)
		if took := time.Since(began); took > 5*time.Second {
			t.Errorf("that takes %v", took)
		}
		u.restart()
		u.knowsAll()
	})
}
