package gateway

import (
	"fmt"
	"testing"
	"testing/synctest"
)

// started returns a log that has been read, and its client.
func started(t *testing.T, b *fakeMailbox) (*keyLog, *fakeClient) {
	t.Helper()
	l := b.newLog()
	mustSettle(t, l, noChores)
	return l, l.client.(*fakeClient)
}

func mustRewrite(t *testing.T, l *keyLog) {
	t.Helper()
	mustSettle(t, l, noChores)
	if err := l.rewrite(t.Context()); err != nil {
		t.Fatal(err)
	}
}

// The gateway is frozen with the letter of a deletion ready. Another copy seals an epoch meanwhile, so that letter is void.
func TestAGatewayWhoseLetterIsVoidWritesItAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newFakeMailbox(1<<20, 0)
		other := b.newLog()
		used := mustSettle(t, other, uses(other, "a", "b", "kept"))
		l, c := started(t, b)
		c.posting = func() {
			mustSettle(t, other, b.deletes(used[1:2]))
			mustRewrite(t, other)
		}
		journal, err := openJournal(t.TempDir(), false)
		if err != nil {
			t.Fatal(err)
		}
		defer journal.close()
		g := &Gateway{log: l.log, journal: journal, keys: l, chores: newChores()}
		done := g.chores.add(func() { g.chores.deleted = []*record{{Key: "a", Ticket: used[0].Ticket}} })
		if err := g.settleChores(t.Context()); err != nil {
			t.Fatalf("it does not try again: %v", err)
		}
		<-done
		b.holds(t, used[2:])
	})
}

// Another copy writes the keys anew after the drain has found where to end, and acknowledges their old letter before the drain gets to it.
func TestADrainThatHasMissedLettersIsFollowedByAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newFakeMailbox(1<<20, 0)
		l, c := started(t, b)
		other := b.newLog()
		moved := mustSettle(t, other, uses(other, "moved"))
		mustSettle(t, other, uses(other, "stays"))
		c.draining = func() {
			mustSettle(t, other, func() []entry { return moved })
			if err := other.dropSpare(t.Context(), 0); err != nil {
				t.Fatal(err)
			}
		}
		mustSettle(t, l, noChores)
		if _, known := l.get("moved"); !known {
			t.Error("it lacks a key, and would send it again")
		}
	})
}

// A letter that is behind one of a stopped copy waits for room too, but is told of no refusal.
func TestALetterThatOnlyWaitsHasTheReserveGiveWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newFakeMailbox(1<<20, 0)
		l, c := started(t, b)
		c.silent = true
		kept := keep(t, l, 1200)
		for round := range 10 {
			mustSettle(t, l, b.deletes(mustSettle(t, l, uses(l, longKeys(fmt.Sprint(round), 100)...))))
		}
		b.holds(t, kept)
	})
}
