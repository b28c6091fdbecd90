package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/mail"
)

// newRankedMailbox returns one that is read a stream at a time.
func newRankedMailbox() *fakeMailbox {
	b := newFakeMailbox(1<<20, 0)
	b.ranks = map[mail.Stream]int{}
	return b
}

// The copy with the earlier stream writes anew what another wrote, and is stopped while the mailbox is full.
// The next run reads the letters that it needs first, and its reserve behind them.
func TestAReserveIsFoundInAnyOrderOfReading(t *testing.T) {
	for _, deleted := range []int{0, 1} {
		t.Run(fmt.Sprint(deleted, " deleted"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newRankedMailbox()
				l, other := b.newLog(), b.newLog()
				kept := mustSettle(t, l, uses(l, "first"))
				theirs := keep(t, other, 1100)
				if err := other.writeAll(t.Context(), b.deletes(theirs[:deleted])()...); err != nil {
					t.Fatal(err)
				}
				kept = append(kept, theirs[deleted:]...)

				ctx, cancel := context.WithTimeout(t.Context(), fullWait-time.Second)
				defer cancel()
				if err := cmp.Or(l.catchUp(ctx), l.rewrite(ctx)); !errors.Is(err, mail.ErrMailboxFull) {
					t.Fatalf("it is stopped with %d bytes in the log, and without a refusal: %v", l.size, err)
				}
				mustSettle(t, b.newLog(), b.deletes(kept[1:100]))
				kept = slices.Delete(kept, 1, 100)
				b.holds(t, kept)
			})
		})
	}
}

// One copy has used a key, and another has deleted it, by a clock that is behind. The horizon has passed that deletion, and the use is not void.
func TestADeletionStaysWhileAnotherStreamHasItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newRankedMailbox()
		l, other := b.newLog(), b.newLog()
		slow := b.stamp()
		mustSettle(t, l, b.deletes(mustSettle(t, l, uses(l, "before"))))
		mustRewrite(t, l)
		used := mustSettle(t, l, uses(l, "deleted", "kept"))
		mustSettle(t, other, func() []entry { return []entry{{Key: "deleted", Stage: deleted, Stamp: slow}} })
		l.own.horizon = l.own.seal
		mustSettle(t, l, func() []entry { return []entry{horizonEntry(l.own.horizon)} })
		if err := l.dropSpare(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
		b.holds(t, used[1:])
	})
}

// One copy has opened an epoch when a late letter comes with a key's outcome. Another copy merges that, and lets go of the key's first letter.
func TestALateLetterStaysUntilItsKeysAreWrittenAnew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, ctx := newRankedMailbox(), t.Context()
		first, second := b.newLog(), b.newLog()
		kept := mustSettle(t, first, uses(first, "kept"))
		mustSettle(t, first, b.deletes(mustSettle(t, first, uses(first, "deleted"))))
		late, _ := started(t, b)
		outcome := slices.Clone(kept)
		outcome[0].Stage = arrived

		err := errors.Join(first.openEpoch(ctx), late.writeAll(ctx, outcome...), second.catchUp(ctx), second.dropSpare(ctx, 0), first.dropSpare(ctx, 0))
		if err != nil {
			t.Fatal(err)
		}
		b.holds(t, kept)
	})
}

func TestASpareLetterTakesNoneOfAnotherStreamWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newRankedMailbox()
		l, other := b.newLog(), b.newLog()
		kept := mustSettle(t, l, uses(l, "first"))
		kept = append(kept, mustSettle(t, other, uses(other, "twice"))...)
		mustSettle(t, other, uses(other, "twice"))
		if err := other.dropSpare(t.Context(), 0); err != nil {
			t.Fatal(err)
		}
		if b.holds(t, kept); len(b.letters) != 2 {
			t.Errorf("%d letters are left, want 2", len(b.letters))
		}
	})
}

// A run has written all keys in a new epoch, and is killed before its seal. The next writes them again, so the whole reserve is of that epoch,
// and is killed once the mailbox is full. A late letter of the old epoch then has a key's outcome.
func TestALateLetterHidesNoReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, ctx := newRankedMailbox(), t.Context()
		l := b.newLog()
		kept := keep(t, l, 1500)
		mustSettle(t, l, b.deletes(mustSettle(t, l, uses(l, "deleted"))))
		late, _ := started(t, b)
		outcome := kept[0]
		outcome.Stage = arrived

		err := l.openEpoch(ctx)
		entries, _ := l.needed(0)
		if err := errors.Join(err, l.writeAnew(ctx, entries), l.dropSpare(ctx, 0)); err != nil {
			t.Fatal(err)
		}
		short, cancel := context.WithTimeout(ctx, fullWait-time.Second)
		defer cancel()
		if _, err := settleWithin(short, b.newLog(), noChores); !errors.Is(err, mail.ErrMailboxFull) {
			t.Fatalf("it is killed without a refusal: %v", err)
		}
		if err := late.writeAll(ctx, outcome); err != nil {
			t.Fatal(err)
		}
		mustSettle(t, b.newLog(), b.deletes(kept[1:100]))
		b.holds(t, slices.Delete(kept, 1, 100))
	})
}

// One copy has written a deletion anew, and has yet to seal. A late letter of the old epoch then has a horizon that passes it.
func TestAHorizonThatMayBecomeVoidStandsForNoDeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, ctx := newRankedMailbox(), t.Context()
		first, second, last := b.newLog(), b.newLog(), b.newLog()
		old := mustSettle(t, first, b.deletes(mustSettle(t, first, uses(first, "old"))))
		mustRewrite(t, first)
		mustSettle(t, first, b.deletes(mustSettle(t, first, uses(first, "new"))))
		late, _ := started(t, b)

		err := errors.Join(first.openEpoch(ctx), first.writeAll(ctx, old...))
		entries, _ := first.needed(0)
		entries = slices.DeleteFunc(entries, func(e entry) bool { return e.Key == "old" })
		err = errors.Join(err, first.writeAnew(ctx, entries), late.writeAll(ctx, horizonEntry(old[0].Stamp)),
			second.catchUp(ctx), second.dropSpare(ctx, 0), first.sealEpoch(ctx), last.catchUp(ctx))
		if _, known := last.get("old"); err != nil || !known && last.horizon() < old[0].Stamp {
			t.Errorf("the deletion is forgotten: %v", err)
		}
	})
}
