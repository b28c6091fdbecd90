package gateway

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

// The key is pending in a snapshot, which still takes the log for what it was. The receipt comes again while a caller waits.
func TestAnOutcomeThatComesDuringACallIsCheckedWithTheLog(t *testing.T) {
	for name, c := range map[string]struct {
		trouble error
		status  int
	}{"is read": {nil, http.StatusNotFound}, "cannot be read": {errNoReceiptYet, http.StatusAccepted}} {
		g := open(t, offline(t))
		g.submit("a", bob, []byte("hello"), 0)
		r, _ := g.journal.get("a")
		g.reread = func(context.Context) error {
			if c.trouble == nil {
				g.keys.merge(page{entries: []entry{{Key: "a", Ticket: r.Ticket, Stage: deleted}}}, 1)
			}
			return c.trouble
		}
		ctx := &waitedFor{Context: t.Context(), meanwhile: func() {
			g.journal.end([]client.Outcome{{Message: g.client.Pending()[0].Message}}, func(r *record, _ *client.Outcome) { r.State = delivered })
		}}
		kept, err := g.follow(t.Context(), ctx, "a")
		status := statusOf(err)
		if err == nil {
			status = map[state]int{pending: http.StatusAccepted, delivered: http.StatusOK}[kept.State]
		}
		if status != c.status {
			t.Errorf("if the log %s the caller gets %d, want %d", name, status, c.status)
		}
	}
}

// waitedFor is a context that ends as soon as it is waited for, and has something happen first.
type waitedFor struct {
	context.Context
	meanwhile func()
}

func (w *waitedFor) Done() <-chan struct{} {
	if w.Context.Err() == nil {
		w.meanwhile()
		w.Context = expired(errBacklog)
	}
	return w.Context.Done()
}

// The key is refused in a backup, and has been sent and deleted since.
func TestARefusalDoesNotOutliveItsKeysDeletion(t *testing.T) {
	for name, log := range map[string]func(uint64) entry{"deletion": deletion, "horizon": horizonEntry} {
		for later, status := range map[time.Duration]int{-time.Second: http.StatusTooManyRequests, time.Second: http.StatusNotFound} {
			g := refusing(t)
			r, _ := g.journal.get("a")
			g.keys.merge(page{entries: []entry{log(r.Stamp + uint64(later))}}, 1)
			if got := g.call("GET", "http://localhost/v1/messages/a?wait=0", "").Code; got != status {
				t.Errorf("with a %s %v later, a GET gets %d, want %d", name, later, got, status)
			}
		}
	}
}

// Only the log could say whether the key has been deleted since, and nothing was sent either way.
func TestARefusedKeyIsFreeForOtherContent(t *testing.T) {
	got := refusing(t).call("POST", "http://localhost/v1/messages?wait=0&to="+bob.String(), "other", "Idempotency-Key", "a")
	if got.Code != http.StatusAccepted {
		t.Errorf("it answers %d: %s", got.Code, got.Body)
	}
}

// refusing returns a gateway that has refused the key "a".
func refusing(t *testing.T) *Gateway {
	t.Helper()
	g := open(t, offline(t))
	g.keys.full.Store(true)
	g.submit("a", bob, []byte("hello"), 0)
	g.keys.full.Store(false)
	return g
}
