package gateway

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/lanternet/lanternet/internal/wire"
)

// readPages takes in each batch of pages as one reading does.
func readPages(t *testing.T, readings ...[]page) *keyLog {
	t.Helper()
	l := newKeyLog(nil)
	for _, written := range readings {
		pages := make([]page, len(written))
		for i := range written {
			if err := wire.Decode(wire.Encode(&written[i]), &pages[i]); err != nil {
				t.Fatal(err)
			}
		}
		l.serial += uint64(len(pages))
		l.takeIn(pages)
	}
	return l
}

// A snapshot had the letter ready. Its key has been deleted since, and the deletion has left the log.
func TestALateLetterBringsNoDeletedKeyBack(t *testing.T) {
	late := []page{{epoch: 500, entries: []entry{{Key: "a", Stage: arrived}}}}
	log := []page{{epoch: 1000, entries: []entry{horizonEntry(1000), boundEntry(epochKey, 1000), boundEntry(sealKey, 1000), {Key: "kept"}}}}
	for order, l := range map[string]*keyLog{
		"in a later reading": readPages(t, log, late),
		"after the seal":     readPages(t, slices.Concat(log, late)),
		"before the seal":    readPages(t, slices.Concat(late, log)),
	} {
		if _, back := l.get("a"); back {
			t.Errorf("the key is back, if its letter is read %s", order)
		}
		if _, kept := l.get("kept"); !kept {
			t.Errorf("another key is lost, if the letter is read %s", order)
		}
	}
}

// The gateway was killed while it wrote the log anew.
func TestEarlierLettersCountUntilAnEpochIsSealed(t *testing.T) {
	l := readPages(t, []page{
		{epoch: 500, entries: []entry{boundEntry(sealKey, 500), {Key: "kept"}}},
		{epoch: 1000, entries: []entry{boundEntry(epochKey, 1000)}},
	})
	if _, kept := l.get("kept"); !kept || !l.bounds().isOpen() {
		t.Errorf("the key is kept: %v, and the bounds are %+v", kept, l.bounds())
	}
}

func TestNoDeletionLeavesTheLogWhileALetterFromBeforeItWouldCount(t *testing.T) {
	p := page{epoch: 10, entries: []entry{boundEntry(sealKey, 10), boundEntry(epochKey, 10)}}
	for stamp := range uint64(maxDeleted + 100) {
		p.entries = append(p.entries, spentEntry(stamp, stamp))
	}
	l := logOf(p)
	l.own = l.bounds()
	if horizon := l.safeHorizon(); horizon != 10 {
		t.Errorf("the horizon moves to %d, and the seal is at 10", horizon)
	}
}

// One copy has written all keys anew, and has yet to seal. A late letter then has the outcome of one of them. A second copy reads that,
// begins to write the log anew too, makes room, and is killed. The first then seals the epoch, which makes the late letter void.
func TestALetterThatMayBecomeVoidMakesNoneSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, ctx := newFakeMailbox(1<<20, 0), t.Context()
		first, second := b.newLog(), b.newLog()
		used := mustSettle(t, first, uses(first, "kept", "deleted"))
		mustSettle(t, first, b.deletes(used[1:]))
		late, _ := started(t, b)
		outcome := used[0]
		outcome.Stage = arrived

		err := first.openEpoch(ctx)
		entries, _ := first.needed(0)
		err = errors.Join(err, first.writeAnew(ctx, entries), late.writeAll(ctx, outcome), second.catchUp(ctx), second.openEpoch(ctx))
		if entries, _ = second.needed(0); entries[0].Key != "kept" {
			t.Error("it would write other keys anew before the one that keeps their letters from going")
		}
		entries = slices.DeleteFunc(entries, func(e entry) bool { return e.Key == "kept" })
		if err := errors.Join(err, second.writeAnew(ctx, entries), second.dropSpare(ctx, 0), first.sealEpoch(ctx)); err != nil {
			t.Fatal(err)
		}
		b.holds(t, used[:1])
	})
}
