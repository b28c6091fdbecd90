package gateway

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

// clearAfter saves a post, and only then reads what the log has. It returns the entries that are to be written, and whether the message may go.
func clearAfter(t *testing.T, g *Gateway, log func(stamp uint64) entry) (entries []entry, sent bool) {
	t.Helper()
	g.submit("a", bob, []byte("hello"), 0)
	r, _ := g.journal.get("a")
	g.keys.merge(page{entries: []entry{log(r.Stamp)}}, 1)
	cleared, _, entries, err := g.clear(&chores{held: []held{{r, g.client.Pending()[0]}}})
	if err != nil {
		t.Fatal(err)
	}
	return entries, len(cleared) > 0
}

func deletion(stamp uint64) entry { return entry{Key: "a", Use: 3, Stage: deleted, Stamp: stamp} }

func TestAPostFromBeforeADeletionIsNotSent(t *testing.T) {
	for name, log := range map[string]func(uint64) entry{"deletion": deletion, "horizon": horizonEntry} {
		for later, status := range map[time.Duration]int{-time.Second: http.StatusAccepted, time.Second: http.StatusGone} {
			g := open(t, offline(t))
			_, sent := clearAfter(t, g, func(post uint64) entry { return log(post + uint64(later)) })
			if got := g.call("GET", "http://localhost/v1/messages/a?wait=0", "").Code; sent != (later < 0) || got != status {
				t.Errorf("with a %s %v later, a post gets %d, and is sent: %v", name, later, got, sent)
			}
		}
	}
}

// The other copy sent the message and deleted its key a second after the post, but its clock is a minute behind.
func TestAPostFromBeforeADeletionByASlowClockIsNotSent(t *testing.T) {
	_, sent := clearAfter(t, open(t, offline(t)), func(post uint64) entry { return deletion(post + uint64(time.Second) - uint64(time.Minute)) })
	knownbug.Expect(t, "GA1", "sent again", knownbug.If(sent, "the message is sent again"))
}

// Both copies know the horizon. The old one read the log while that still had a deletion from before it.
func TestANewUseOutranksADeletionThatHasLeftTheLog(t *testing.T) {
	old := newKeyLog(nil)
	old.merge(page{entries: []entry{deletion(900), horizonEntry(1000)}}, 1)
	entries, _ := clearAfter(t, open(t, offline(t)), func(uint64) entry { return horizonEntry(1000) })
	old.merge(page{entries: entries}, 2)
	if e, _ := old.get("a"); e.Stage == deleted {
		t.Error("the old copy takes the key for deleted, and would send it again")
	}
}

func TestOnlyLettersThatNoEntryNeedsAreSpare(t *testing.T) {
	l := newKeyLog(nil)
	for i, step := range []struct {
		entry entry
		spare int
	}{
		{entry{Key: "kept"}, 0},
		{deletion(900), 0},
		{entry{Key: "kept"}, 1},
		{horizonEntry(899), 1},
		{horizonEntry(900), 2},
		{entry{Key: "kept", Stage: arrived}, 4},
	} {
		serial := uint64(i + 1)
		l.letters = append(l.letters, logLetter{serial: serial, size: 1})
		l.merge(page{edition: edition{Count: serial}, entries: []entry{step.entry}}, serial)
		if l.countSpare(); l.spare != step.spare {
			t.Errorf("after letter %d, %d bytes are spare, want %d", serial, l.spare, step.spare)
		}
	}
}

func TestANewUseKeepsWhatTheDeletionSaid(t *testing.T) {
	entries, _ := clearAfter(t, open(t, offline(t)), func(uint64) entry { return entry{Key: "a", Ticket: 7, Stage: deleted, Stamp: 900} })
	l := newKeyLog(nil)
	if l.merge(page{entries: entries}, 1); !l.gone(&record{Key: "a", Ticket: 7, Stamp: 1000, State: pending}) {
		t.Error("the ticket of the earlier use is forgotten")
	}
	e, _ := l.get("a")
	for stamp, want := range map[uint64]bool{899: false, 901: true} {
		r := &record{Key: "a", Ticket: 8, Stamp: stamp, State: pending}
		if r.adopt(&e); r.Contested != want {
			t.Errorf("a post of other content at %d contests the key: %v", stamp, r.Contested)
		}
	}
}

// The caller asks while the key is pending in a backup. The client then gets the old receipt again, but the key has been deleted.
func TestNoOutcomeIsToldOfAUseThatWasDeleted(t *testing.T) {
	g := open(t, offline(t))
	g.submit("a", bob, []byte("hello"), 0)
	r, _ := g.journal.get("a")
	g.keys.merge(page{entries: []entry{{Key: "a", Ticket: r.Ticket, Stage: deleted}}}, 1)
	g.journal.end([]client.Outcome{{Message: g.client.Pending()[0].Message}}, func(r *record, _ *client.Outcome) { r.State = delivered })
	if r, err := g.await(expired(errBacklog), "a"); !errors.Is(err, errNoSuchKey) {
		t.Errorf("the caller is told %+v, %v", r, err)
	}
}
