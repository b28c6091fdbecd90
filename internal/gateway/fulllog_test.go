package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/keylog"
)

// fillWithABacklog claims long keys until the log is full, each batch's receipts coming so many batches later.
// It then deletes all, and fails if that makes no room.
func (u *user) fillWithABacklog(lag int, wait func()) {
	var batches [][]string
	for !u.log.isFull() {
		if late := len(batches) - lag; late >= 0 {
			for _, key := range batches[late] {
				u.log.Receipts[key] = keylog.Entry{Key: key, Receipt: &keylog.Receipt{Verified: time.Now()}}
			}
		}
		var offers []keylog.Offer
		for _, key := range randomKeys(keylog.MaxClaims) {
			offers = append(offers, keylog.Offer{
				Entry: keylog.Entry{Key: strings.Repeat(key, 6), Place: new(keylog.Place)},
			})
		}
		var keys []string
		for i, verdict := range u.settle(offers) {
			if verdict == keylog.Granted {
				keys = append(keys, offers[i].Key)
			}
		}
		batches = append(batches, keys)
	}
	u.live = append(u.live, slices.Concat(batches...)...)
	u.forget(len(u.live))
	wait()
	if u.use(randomKeys(1)...) == 0 {
		u.t.Fatalf("the log can make no room: %d bytes hold %d deleted keys", u.log.letters.size, len(u.spent))
	}
}

// rest runs a keeper that has no chores for a minute.
func (u *user) rest() {
	k := &keeper{keyLog: u.log, chores: newChoreList(), keeping: u.ctx}
	end := time.Now().Add(time.Minute)
	time.AfterFunc(time.Minute, func() { signal(k.chores.wake) })
	for time.Now().Before(end) {
		u.check(k.rest(false))
	}
}

func TestDeletionsFreeALogThatABacklogHasFilled(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills mailboxes")
	}
	for _, limit := range []int{LeastMailbox, 1 << 20, 4 << 20} {
		for _, lag := range []int{1, 2, 4, 10, 100} {
			t.Run(fmt.Sprint(limit, "/", lag), func(t *testing.T) {
				withUser(t, limit, func(u *user) {
					wait := func() { time.Sleep(time.Minute) }
					if limit == LeastMailbox { // the pages that were refused fill it a second time
						wait = u.rest
					}
					for range 3 {
						u.fillWithABacklog(lag, wait)
					}
					u.isWhole()
				})
			})
		}
	}
}

// grant makes offers until the log grants no more, and returns those that it has granted.
func (u *user) grant(offers []keylog.Offer) []keylog.Offer {
	for count := 0; ; {
		more := slices.Index(append(u.settle(offers[count:]), keylog.Undecided), keylog.Undecided)
		if more == 0 {
			return offers[:count]
		}
		count += more
	}
}

// The claims take a tenth of the log, and up to all of it. Each restart has to restate them, or do without a term.
func TestABacklogIsSentAndRecordedHoweverOftenItsGatewayRestarts(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills mailboxes")
	}
	for count := 600; count <= 7200; count += 600 {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			withUser(t, 1<<20, func(u *user) {
				var offers []keylog.Offer
				for _, key := range randomKeys(count) {
					offers = append(offers, keylog.Offer{Entry: keylog.Entry{Key: key, Place: new(keylog.Place)}})
				}
				claimed := u.grant(offers)
				for restarts := range 12 {
					u.restart()
					if again := u.grant(claimed); len(again) < len(claimed) {
						u.t.Fatalf("after restart %d only %d of %d may leave", restarts, len(again), len(claimed))
					}
				}
				for _, o := range claimed {
					u.log.Receipts[o.Key] = keylog.Entry{Key: o.Key, Receipt: &keylog.Receipt{Verified: time.Now()}}
					u.live = append(u.live, o.Key)
				}
				u.isWhole()
				for len(u.live) > 0 {
					u.forget(min(len(u.live), 100))
				}
				time.Sleep(time.Minute)
				if u.use(randomKeys(1)...) == 0 {
					u.t.Fatal("the log can make no room")
				}
				u.isWhole()
			})
		})
	}
}

// Each writer that is refused goes on offering its pages, which a section without room must be spared.
func TestASectionThatRefusesEverySenderGetsNoCrowdOfSpares(t *testing.T) {
	withUser(t, 1<<20, func(u *user) {
		u.use(randomKeys(2 * keylog.DeletionBatch)...)
		u.locked(func() { u.closed = true })
		u.forget(len(u.live))
		u.locked(func() { u.closed = false })
		u.isWhole()
		if u.senders() > mainWriters+1 {
			t.Errorf("%d writers have offered the deletions", u.senders())
		}
	})
}

// A rival has opened a term, and may yet make it whole without the claim that came after its reading.
func TestAReadingGrantsOnlyClaimsThatEveryLaterTermHasSeen(t *testing.T) {
	withUser(t, 1<<20, func(u *user) {
		offers := []keylog.Offer{{Entry: keylog.Entry{Key: "early"}}, {Entry: keylog.Entry{Key: "late"}}}
		u.settle(offers[:1])
		first := u.log
		u.restart()
		u.log.Term = keylog.Term{Count: first.Term.Count + 1}
		u.check(u.log.confirm(u.ctx, keylog.Opening, keylog.Contents{}))
		u.check(first.writeAs(u.ctx, keylog.Whole, first.NewClaims(offers)))
		verdicts, err := first.grantByReading(u.ctx, offers)
		if err != nil || !slices.Equal(verdicts, []keylog.Verdict{keylog.Granted, keylog.Undecided}) {
			t.Errorf("the verdicts are %v: %v", verdicts, err)
		}
	})
}
