package gateway

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/mail"
)

// The gateway says only what it has read in its log, or says that it has not read it. It always answers.

func (g *Gateway) withdrawA() (status int, unchecked bool) {
	got := g.call("DELETE", "http://localhost/v1/messages/a?withdraw=true", "")
	return got.Code, got.Header().Get("Lanternet-Unchecked") != ""
}

func TestAWithdrawalAsksTheLogWhetherACopyHasSentTheKey(t *testing.T) {
	for name, c := range map[string]struct {
		wasRead, reachable, used, unchecked bool
		status                              int
	}{
		"NeverRead":  {status: http.StatusConflict},
		"Used":       {wasRead: true, reachable: true, used: true, status: http.StatusConflict},
		"Free":       {wasRead: true, reachable: true, status: http.StatusNoContent},
		"InAnOutage": {wasRead: true, unchecked: true, status: http.StatusNoContent},
	} {
		g := open(t, offline(t))
		g.expect(t, http.StatusAccepted, "POST", "hello")
		g.keys.keyLog.wasRead.Store(c.wasRead)
		var offered []held
		g.keys.reread = func(context.Context) error {
			if offered = g.keys.chores.take().held; c.used {
				g.hear(receiptOfA)
			}
			g.keys.overdue.Store(1) // which spares the wait for the deletion
			if !c.reachable {
				return errLogUnread
			}
			return nil
		}
		if status, unchecked := g.withdrawA(); status != c.status || unchecked != c.unchecked || len(offered) > 0 {
			t.Errorf("%s: got %d, unchecked is %v, and the reading has offered %d", name, status, unchecked, len(offered))
		}
		if left := len(g.keys.chores.take().held); (left == 0) != (c.status == http.StatusNoContent) {
			t.Errorf("%s: %d messages go on", name, left)
		}
	}
}

func TestAnIdleGatewayReadsItsLogBeforeA202(t *testing.T) {
	g := open(t, offline(t))
	g.keys.reread = func(context.Context) error { g.hear(receiptOfA); return nil }
	g.keys.keyLog.readAt.Store(new(time.Now().Add(-staleAfter)))
	g.expect(t, http.StatusUnprocessableEntity, "POST", "other")
}

func TestAnAnswerSaysIfTheLogHasNotConfirmedIt(t *testing.T) {
	g := open(t, offline(t))
	expect := func(state string, unchecked bool) {
		t.Helper()
		for _, method := range []string{"POST", "GET"} {
			c := callsAboutA[map[string]int{"GET": 0, "POST": 4}[method]]
			got := g.call(method, "http://localhost"+c.path, c.body, "Idempotency-Key", "a").Body.String()
			if !strings.Contains(got, state) || strings.Contains(got, `"unchecked":true`) != unchecked {
				t.Errorf("%s gives %s", method, got)
			}
		}
	}
	expect("pending", true)
	g.hear(claimOfA)
	expect("pending", false)
	g.end(delivered)
	g.hear(receiptOfA)
	expect("delivered", false)
	g.keys.overdue.Store(1)
	expect("delivered", true)
}

// cutOff runs a test with a gateway whose log cannot be read, and whose waits take no time.
func cutOff(t *testing.T, test func(*testing.T, *Gateway)) {
	if testing.Short() {
		t.Skip("it searches for a log")
	}
	synctest.Test(t, func(t *testing.T) {
		config := offline(t)
		// The system's resolver shares its work among goroutines, which a bubble forbids.
		config.Client.Transport = &client.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			return nil, errors.New("no node answers")
		}}
		g := open(t, config)
		g.keys.reread = g.keys.awaitReading
		test(t, g)
		check(t, g.Close())
		time.Sleep(time.Minute)
	})
}

func TestEveryCallIsAnsweredInAnOutage(t *testing.T) {
	cutOff(t, func(t *testing.T, g *Gateway) {
		g.call("POST", "http://localhost/v1/messages?wait=0&name=f&to="+bob.String(), strings.Repeat("x", 100_000),
			"Idempotency-Key", "f")
		for _, c := range append(callsAboutA, struct{ method, path, body, deleted string }{"DELETE", "/v1/messages/a", "", ""}) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			got := g.callWithin(ctx, c.method, "http://localhost"+c.path, c.body, "Idempotency-Key", "a")
			cancel()
			refused := strings.Contains(got.Body.String(), `"refused"`) && strings.Contains(got.Body.String(), "unchecked")
			if c.method == "POST" && !refused || c.method != "POST" && got.Code != http.StatusServiceUnavailable {
				t.Errorf("%s %s gives %d: %s", c.method, c.path, got.Code, got.Body)
			}
		}
	})
}

func TestARepeatedClaimOutlastsAnOutage(t *testing.T) {
	cutOff(t, func(t *testing.T, g *Gateway) {
		g.expect(t, http.StatusAccepted, "POST", "hello")
		first, claim := g.client.Pending()[0], claimOfA.Entries[0]
		claim.Salt, claim.Place = first.Message.Salt, placeOf(first, nil)
		g.hear(keylog.Contents{Entries: []keylog.Entry{claim}})
		check(t, g.sender.takeBack(&record{To: bob}, first))
		time.Sleep(5 * recoveryTime)
		g.expect(t, http.StatusAccepted, "GET")
		claim.Place = &keylog.Place{Position: mail.Position{Number: 2}}
		if g.sender.followsAGap(&claim, context.DeadlineExceeded) {
			t.Error("an outage counts as a gap")
		}
	})
}

// The first key has its receipt, and the log has yet to hear of that.
func TestAClaimIsInTurnBehindADeliveryThatTheLogLacks(t *testing.T) {
	g := open(t, offline(t))
	g.expect(t, http.StatusAccepted, "POST", "hello")
	g.end(delivered)
	g.hear(keylog.Contents{Entries: []keylog.Entry{claimAt("a", 0, 1), claimAt("b", 1, 2)}})
	got := g.call("POST", "http://localhost/v1/messages?wait=0&to="+bob.String(), "hello", "Idempotency-Key", "b")
	if got.Code != http.StatusAccepted {
		t.Errorf("got %d: %s", got.Code, got.Body)
	}
}

func TestAGatewayWhoseWorkStandsStillIsNotLive(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a lock")
	}
	t.Parallel()
	g := open(t, offline(t))
	g.keys.chores.mu.Lock()
	stuck := g.call("GET", "http://localhost/livez", "").Code
	g.keys.chores.mu.Unlock()
	if free := g.call("GET", "http://localhost/livez", "").Code; stuck != 503 || free != 200 {
		t.Errorf("got %d, and then %d", stuck, free)
	}
}

func TestAKeyIsListedAsPendingUntilTheLogHasItsReceipt(t *testing.T) {
	config := offline(t)
	g := open(t, config)
	check(t, g.sender.submit(posted("a", bob, []byte("hello")), posted("b", bob, nil)))
	g.end(delivered)
	check(t, g.Close())
	g = open(t, config)
	for query, want := range map[string]string{"&limit=1": "b:pending a:pending", "&to=" + g.Identity().String(): ""} {
		if got := g.list(t, "state=pending"+query); got != want {
			t.Errorf("%s lists %q", query, got)
		}
	}
	if g.hear(receiptOfA); g.list(t, "state=pending")+","+g.list(t, "state=delivered") != "b:pending,a:delivered" {
		t.Errorf("it lists %q", g.list(t, ""))
	}
}

func TestATypeWithAPlusMatchesTheKeyThatTheReleaseSaved(t *testing.T) {
	g, old := open(t, offline(t)), &record{Key: "a", To: bob, State: pending}
	old.Envelope = &mail.Envelope{Type: "application/ld json"}
	_, err := g.sender.bodies().fill(old, strings.NewReader("hello"))
	check(t, errors.Join(err, g.sender.submit(old)))
	for content, want := range map[string]int{"hello": http.StatusAccepted, "other": http.StatusUnprocessableEntity} {
		target := "http://localhost/v1/messages?wait=0&type=application/ld+json&to=" + bob.String()
		if got := g.call("POST", target, content, "Idempotency-Key", "a"); got.Code != want {
			t.Errorf("%s gets %d: %s", content, got.Code, got.Body)
		}
	}
}

// The log is empty at each start, as after a rollback. Each run delivers one key and deletes another.
func TestAStartWritesBackTheKeysOfItsOwnLogAlone(t *testing.T) {
	config := offline(t)
	for number := uint8(1); number <= 2; number++ {
		config.KeyLog = number
		kept, deleted := fmt.Sprint("kept-", number), fmt.Sprint("deleted-", number)
		g := open(t, config)
		check(t, g.sender.submit(posted(kept, bob, nil), posted(deleted, bob, nil)))
		for !g.sender.hasState(deleted, delivered) {
			g.end(delivered)
		}
		check(t, errors.Join(g.journal.forget(deleted), g.Close()))
		g = open(t, config)
		g.keys.keyLog.wasRead.Store(true)
		due, replica := newChores(), keylog.NewReplica(keylog.NewSet())
		check(t, g.keys.ahead(nil, due))
		replica.Spend(due.spent)
		if spent := replica.Facts(false).Spent; fmt.Sprint(spent) != fmt.Sprint(keylog.BlocksOf([]string{deleted})) {
			t.Errorf("log %d gets the deletions %v", number, spent)
		}
		if len(due.receipts) != 1 || due.receipts[0].Key != kept {
			t.Errorf("log %d gets the receipts %v", number, due.receipts)
		}
		if got := g.call("GET", "http://localhost/v1/messages/kept-1/confirmation", "").Body; number == 2 &&
			strings.Contains(got.String(), "pending") {
			t.Errorf("a key of the earlier log gives %s", got)
		}
		check(t, g.Close())
	}
}

func TestAFullLogStillMarksAnAnswer(t *testing.T) {
	withUser(t, LeastMailbox, func(u *user) {
		u.settle([]keylog.Offer{{Entry: keylog.Entry{Key: "file", To: bob, Place: new(keylog.Place)}}})
		u.fill(100)
		u.answer(bob, hello)
		if full := u.log.isFull(); !full {
			t.Fatal("the log has room")
		}
		if u.restart(); u.marks() != 1 {
			t.Errorf("the log has %d marks", u.marks())
		}
	})
}
