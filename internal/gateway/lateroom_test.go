package gateway

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/keylog"
)

// refusesAPost reports what a new key is told, while the keeper has no chores.
func (u *user) refusesAPost() (full bool) {
	k := &keeper{keyLog: u.log, chores: newChoreList(), keeping: u.ctx}
	posting, answered := context.WithCancel(u.ctx)
	var caller sync.WaitGroup
	caller.Go(func() {
		full = u.log.staysFull(u.ctx)
		answered()
		signal(k.chores.wake)
	})
	for posting.Err() == nil {
		u.check(k.rest(false))
	}
	caller.Wait()
	return full
}

func TestAFullLogHasRoomAsSoonAsItsKeysAreDeleted(t *testing.T) {
	for _, lag := range []int{1, 2, 100} {
		t.Run(fmt.Sprint(lag), func(t *testing.T) {
			withUser(t, LeastMailbox, func(u *user) {
				u.fillWithABacklog(lag, func() {
					for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(refusalPoll) {
						u.settle(nil)
						if u.refusesAPost() {
							u.t.Fatal("a new key is refused, though all keys are deleted")
						}
					}
				})
			})
		})
	}
}

func TestALogThatIsFullOfLiveKeysRefusesAtOnce(t *testing.T) {
	withUser(t, LeastMailbox, func(u *user) {
		u.fill(keylog.MaxClaims)
		began := time.Now()
		if !u.log.staysFull(u.ctx) || time.Since(began) > 0 {
			u.t.Errorf("a new key is taken, or has waited: %v", time.Since(began))
		}
	})
}

// A gateway that has had nothing to send has not read its log either.
func TestALogWhoseMailboxIsIdleReadsItAndGoesOn(t *testing.T) {
	withUser(t, LeastMailbox, func(u *user) {
		u.locked(func() { u.idle = true })
		u.use("first")
		if u.refusesAPost() {
			u.t.Fatal("a new key is refused")
		}
		if u.use("second") != 1 {
			u.t.Error("a new key is not granted")
		}
	})
}
