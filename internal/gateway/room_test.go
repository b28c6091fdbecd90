package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

// seeds is how many timings each test of a full mailbox tries.
const seeds = 2

func eachSeed(t *testing.T, test func(*testing.T, *fakeMailbox)) {
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, newFakeMailbox(1<<20, seed)) })
		})
	}
}

func noChores() []entry { return nil }

func mustSettle(t *testing.T, l *keyLog, chores func() []entry) []entry {
	t.Helper()
	written, err := settle(t, l, chores)
	if err != nil {
		t.Fatal(err)
	}
	return written
}

// keep uses keys until there are so many, or the log is full.
func keep(t *testing.T, l *keyLog, count int) (kept []entry) {
	t.Helper()
	for keys := longKeys("kept", count); len(kept) < count && !l.full.Load(); {
		kept = append(kept, mustSettle(t, l, uses(l, keys[len(kept):]...))...)
	}
	return kept
}

// Each run ends before it has used half of its slack, and so before its second rewrite. Between them others are killed at any moment.
func TestAGatewayThatHasJustStartedKeepsItsDeletionsWithinItsMailbox(t *testing.T) {
	eachSeed(t, func(t *testing.T, b *fakeMailbox) {
		kept := keep(t, b.newLog(), 1200)
		for spell := range 70 {
			if spell%3 == 0 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(spell)*200*time.Millisecond)
				_, _ = settleWithin(ctx, b.newLog(), noChores)
				cancel()
			}
			l := b.newLog()
			if mustSettle(t, l, noChores); l.slack() < leastReserve*3/4 {
				t.Fatalf("run %d goes on without its reserve: its slack is %d bytes", spell, l.slack())
			}
			keys := longKeys(fmt.Sprint(spell), min(1+l.slack()/1500, 150))
			mustSettle(t, l, b.deletes(mustSettle(t, l, uses(l, keys...))))
		}
		b.holds(t, kept)
	})
}

// Each run forgets that the mailbox has a limit, and takes keys until it finds out. At last they are all deleted.
func TestRestartsDoNotFillAMailboxWithKeys(t *testing.T) {
	eachSeed(t, func(t *testing.T, b *fakeMailbox) {
		var kept []entry
		for spell := range 40 {
			l := b.newLog()
			kept = append(kept, mustSettle(t, l, uses(l, longKeys(fmt.Sprint(spell), 200)...))...)
		}
		b.holds(t, kept)
		for some := range slices.Chunk(kept, 200) {
			mustSettle(t, b.newLog(), b.deletes(some))
		}
		b.holds(t, keep(t, b.newLog(), 1000))
	})
}

// It is always another copy's letter that the mailbox refuses.
func TestALogThatIsNeverRefusedStopsTakingKeys(t *testing.T) {
	eachSeed(t, func(t *testing.T, b *fakeMailbox) {
		l, c := started(t, b)
		c.silent = true
		for some := range slices.Chunk(keep(t, l, 5000), 200) {
			mustSettle(t, l, b.deletes(some))
		}
		b.holds(t, nil)
	})
}

func TestARefusalOutlastsAnotherCopysRewrite(t *testing.T) {
	eachSeed(t, func(t *testing.T, b *fakeMailbox) {
		l, other := b.newLog(), b.newLog()
		kept := keep(t, l, 5000)
		mustSettle(t, other, b.deletes(kept[:1]))
		mustRewrite(t, other)
		if err := l.catchUp(t.Context()); err != nil || !l.isLimited() {
			t.Errorf("it has forgotten the refusal: %v", err)
		}
	})
}

func TestALogThatHasRoomKeepsItsDeletions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newFakeMailbox(256<<20, 0)
		atOnce(2, func(name int) {
			l := b.newLog()
			for round := range 40 {
				used, err := settle(t, l, uses(l, longKeys(fmt.Sprint(name, "-", round), 100)...))
				if err == nil {
					_, err = settle(t, l, b.deletes(used[:len(used)/2]))
				}
				if err != nil || l.isLimited() || l.horizon() > 0 {
					t.Errorf("in round %d it is limited: %v, its horizon is %d, and its error %v", round, l.isLimited(), l.horizon(), err)
					return
				}
			}
		})
	})
}

func atOnce(copies int, do func(name int)) {
	var group sync.WaitGroup
	for name := range copies {
		group.Go(func() { do(name) })
	}
	group.Wait()
}

// Both take keys for as long as they will, through several refusals, and then delete them.
func TestTwoCopiesDoNotSpendOneReserveTwice(t *testing.T) {
	for name, deleting := range map[string]int{"no key is deleted": 0, "half are deleted": 1} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, func(t *testing.T, b *fakeMailbox) {
				logs, kept := []*keyLog{b.newLog(), b.newLog()}, make([][]entry, 2)
				atOnce(len(logs), func(name int) {
					l := logs[name]
					for round := 0; round < 60 && !t.Failed(); round++ {
						used, err := settle(t, l, uses(l, longKeys(fmt.Sprint(name, "-", round), 100)...))
						gone := deleting * len(used) / 2
						if kept[name] = append(kept[name], used[gone:]...); err == nil {
							_, err = settle(t, l, b.deletes(used[:gone]))
						}
						if err != nil {
							t.Error(err)
						} else if l.full.Load() {
							time.Sleep(time.Until(l.limited))
						}
					}
				})
				if all := slices.Concat(kept...); t.Failed() || len(all) < 1000 {
					t.Fatalf("they took %d keys", len(all))
				}
				b.holds(t, slices.Concat(kept...))
				atOnce(len(logs), func(name int) {
					for some := range slices.Chunk(kept[name], 100) {
						if _, err := settle(t, logs[name], b.deletes(some)); err != nil {
							t.Error(err)
							return
						}
					}
				})
				b.holds(t, nil)
			})
		})
	}
}

// The nodes are given a lower limit than the keys take already, and later the old one again.
func TestKeysCanBeDeletedFromAMailboxThatHasShrunk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newFakeMailbox(256<<20, 0)
		kept := keep(t, b.newLog(), 3000)
		b.limit = 1 << 20
		_, err := settle(t, b.newLog(), b.deletes(kept[:100]))
		knownbug.Expect(t, "GB5", "can make none", err)
		b.limit = 256 << 20
		mustSettle(t, b.newLog(), b.deletes(kept[:100]))
		b.holds(t, kept[100:])
	})
}
