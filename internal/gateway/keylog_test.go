package gateway

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/wire"
)

// user keeps the books of one gateway's keys.
type user struct {
	*fakeMailbox
	t     *testing.T
	log   *keyLog
	live  []string
	spent []string
}

func withUser(t *testing.T, limit int, do func(*user)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeoutCause(t.Context(), 24*time.Hour, errors.New("the log is stuck"))
		defer cancel()
		u := &user{fakeMailbox: newFakeMailbox(ctx, limit, 1), t: t}
		u.restart()
		do(u)
	})
}

func (u *user) check(err error) {
	if u.t.Helper(); err != nil {
		u.t.Fatal(err)
	}
}

// restart starts a new log, which is told of the deletions that the journal has and the network lacks.
func (u *user) restart() {
	old := u.log
	u.log = u.newLog()
	if u.check(u.log.read(u.ctx)); old != nil {
		u.log.Deletions = old.Deletions
	}
}

func (u *user) settle(offers []keylog.Offer) []keylog.Verdict {
	verdicts, err := u.log.settle(u.ctx, offers, false)
	for again := err == nil; again && err == nil; {
		again, err = u.log.tidy(u.ctx)
	}
	u.check(err)
	return verdicts
}

// use sends as many of some keys as the log grants, and returns how many that is.
func (u *user) use(keys ...string) (count int) {
	offers := make([]keylog.Offer, len(keys))
	for i, key := range keys {
		offers[i].Entry = keylog.Entry{Key: key, Salt: rand.Uint64()}
	}
	for i, verdict := range u.settle(offers) {
		if verdict == keylog.Granted {
			u.log.Receipts[keys[i]] = keylog.Entry{Key: keys[i], Receipt: &keylog.Receipt{Verified: time.Now()}}
			u.live, count = append(u.live, keys[i]), count+1
		}
	}
	u.settle(nil)
	return count
}

// fill uses new keys, so many at a time, until the log takes no more.
func (u *user) fill(batch int) {
	for u.use(randomKeys(batch)...) > 0 {
	}
	if !u.log.isFull() {
		u.t.Fatal("it refuses keys, and is not full")
	}
}

// forget deletes the last keys that are in use.
func (u *user) forget(count int) {
	for _, key := range u.live[len(u.live)-count:] {
		u.log.Deletions[key], u.spent = true, append(u.spent, key)
	}
	u.live = u.live[:len(u.live)-count]
	u.settle(nil)
}

func randomKeys(count int) (keys []string) {
	for range count {
		keys = append(keys, fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()))
	}
	return keys
}

// isWhole checks what a gateway with no state finds.
func (u *user) isWhole() {
	u.t.Helper()
	time.Sleep(time.Minute)
	u.settle(nil)
	u.restart()
	u.knowsAll()
}

func (u *user) knowsAll() {
	u.t.Helper()
	for want, keys := range map[keylog.Stage][]string{keylog.Arrived: u.live, keylog.Spent: u.spent} {
		for _, key := range keys {
			if _, stage := u.log.keys.Get(key); stage != want {
				u.t.Fatalf("%s is forgotten: its stage is %d, want %d", key, stage, want)
			}
		}
	}
}

func TestRoom(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills mailboxes")
	}
	// The newest keys go first and one at a time, which frees room most slowly.
	for _, batch := range []int{1, 50, 1000} {
		t.Run(fmt.Sprint("DeletionsFreeAFullLog/", batch), func(t *testing.T) {
			withUser(t, 1<<20, func(u *user) {
				for round := range 3 {
					u.fill(batch)
					t.Logf("it is full with %d keys in use, and %d spent", len(u.live), len(u.spent))
					for len(u.live) > 500 {
						if u.forget(1); len(u.live)%900 == 0 {
							u.restart()
						}
					}
					if time.Sleep(time.Minute); u.use(randomKeys(1)...) == 0 {
						t.Fatalf("in round %d the log can make no room", round)
					}
					if u.senders() > mainWriters {
						t.Fatalf("in round %d the log can make no room without spare writers", round)
					}
				}
				u.isWhole()
			})
		})
	}
	// GB5. Keys that take far more than the new limit may need it raised again, but no call waits for that.
	for count, raised := range map[int]bool{6000: false, 10000: true} {
		t.Run(fmt.Sprint("AMailboxThatHasShrunk/", count), func(t *testing.T) {
			withUser(t, 256<<20, func(u *user) {
				for range count / 500 {
					u.use(randomKeys(500)...)
				}
				u.locked(func() { u.limit = 1 << 20 })
				if u.use("more") > 0 || !u.log.isFull() {
					t.Fatal("it takes more keys")
				}
				for len(u.live) > 0 {
					u.forget(10)
				}
				if raised {
					u.locked(func() { u.limit = 256 << 20 })
				}
				if time.Sleep(time.Minute); u.use("after") == 0 {
					t.Fatal("the log can make no room")
				}
				u.isWhole()
			})
		})
	}
	t.Run("KeysThatCountUpNeverFillIt", func(t *testing.T) {
		withUser(t, LeastMailbox, func(u *user) {
			for round := range 200 {
				keys := make([]string, 500)
				for i := range keys {
					keys[i] = fmt.Sprint("order-", round*len(keys)+i)
				}
				if u.use(keys...) < len(keys) {
					t.Fatalf("the log can make no room after %d keys", len(u.spent))
				}
				u.forget(len(keys))
			}
			u.isWhole()
		})
	})
	t.Run("OtherKeysFillAThirdOfIt", func(t *testing.T) {
		withUser(t, 1<<20, func(u *user) {
			for u.use(randomKeys(200)...) > 0 {
				u.forget(len(u.live))
			}
			if t.Logf("it is full with %d spent keys", len(u.spent)); len(u.spent) < 15000 {
				t.Error("that is too few")
			}
			u.live = nil // whose receipts may have found no room
			u.isWhole()
		})
	})
	t.Run("RestartsLeaveFewStreams", func(t *testing.T) {
		withUser(t, 256<<20, func(u *user) {
			for range 3 * maxStreams {
				u.restart()
				u.use(randomKeys(1)...)
			}
			if u.isWhole(); len(u.log.letters.streams) > maxStreams+1 {
				t.Errorf("the log has %d streams", len(u.log.letters.streams))
			}
		})
	})
}

// GA1: the copy has saved its post while it was cut off, and its claim reaches the log after the key's deletion.
func TestALatePostOfADeletedKeyIsNotSentAndLosesNoLaterOne(t *testing.T) {
	withUser(t, 1<<20, func(u *user) {
		u.use("first")
		late := u.log
		u.restart()
		u.use("a")
		u.forget(1)
		offers := []keylog.Offer{{Entry: keylog.Entry{Key: "a", Salt: 1}}, {Entry: keylog.Entry{Key: "b", Salt: 2}}}
		verdicts, err := late.settle(u.ctx, offers, false)
		if _, stage := late.keys.Get("b"); err != nil || verdicts[0] != keylog.Taken || stage != keylog.Free {
			t.Errorf("the verdicts are %v, and the later key's stage is %d: %v", verdicts, stage, err)
		}
	})
}

// The original has sent the first message and deleted its key, and was lost before it sent the second.
func TestAMessageBehindADeletedKeyIsSentFromABackup(t *testing.T) {
	withUser(t, 1<<20, func(u *user) {
		offers := []keylog.Offer{{Entry: keylog.Entry{Key: "a", Salt: 1}}, {Entry: keylog.Entry{Key: "b", Salt: 2}}}
		u.settle(offers)
		u.live = []string{"a"}
		u.forget(1)
		u.restart()
		if verdicts := u.settle(offers); !slices.Equal(verdicts, []keylog.Verdict{keylog.Granted, keylog.Granted}) {
			t.Errorf("the verdicts are %v", verdicts)
		}
	})
}

// The claims take several pages, and the copy that restates them is killed when only the first has arrived.
func TestATermCountsOnlyOnceItIsWhole(t *testing.T) {
	withUser(t, 1<<30, func(u *user) {
		var offers []keylog.Offer
		for _, key := range randomKeys(2 * keylog.MaxClaims) {
			offers = append(offers, keylog.Offer{Entry: keylog.Entry{Key: key}})
		}
		u.settle(offers)
		u.settle(offers)
		u.restart()
		u.settle(offers[:1])
		u.locked(func() { u.letters = u.letters[:len(u.letters)-1] })
		u.restart()
		if slices.Contains(u.log.Judge(offers), keylog.Undecided) {
			t.Error("a claim is forgotten")
		}
	})
}

func TestAStrangersLetterIsDropped(t *testing.T) {
	withUser(t, 1<<20, func(u *user) {
		stranger := &fakeWriter{box: u.fakeMailbox}
		stranger.stream.Sender[1] = 9
		letter, _ := stranger.post(u.ctx, (&keylog.Page{
			Contents: keylog.Contents{Spent: keylog.BlocksOf([]string{"a"})},
		}).Encode())
		letter.Delivered(u.ctx)
		if u.use("a") != 1 || u.sizes[client.Identity{0, 9}] > 0 {
			t.Error("the letter counts, or still takes room")
		}
	})
}

func TestALogOfAnotherFormatIsRefused(t *testing.T) {
	// Format 0 has no epoch between a page's edition and its entries.
	entries := []formerEntry{{Entry: keylog.Entry{Key: "invoice-17"}}}
	format0 := wire.Join([]byte{1, 1}, wire.Func(func(c *wire.Coder) { wire.List(c, &entries, 1) }))
	for want, payload := range map[string][]byte{
		"have format 0, and this build reads 1 to 6; to begin a new log, start it with a higher --key-log": format0,
		"have format 7, and this build reads 1 to 6":                                                       {0, 7, 1},
	} {
		withUser(t, 1<<20, func(u *user) {
			letter, _ := u.log.writers[0].post(u.ctx, payload)
			letter.Delivered(u.ctx)
			if err := u.log.read(u.ctx); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, want %s", err, want)
			}
		})
	}
}
