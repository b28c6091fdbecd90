package gateway

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/boltfile"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/sentimport"
	"github.com/lanternet/lanternet/quorum"
)

// list returns "KEY:STATE" for the messages of all pages.
func (g *Gateway) list(t *testing.T, query string) string {
	t.Helper()
	var all []string
	for before := ""; ; {
		got := g.call("GET", "http://localhost/v1/messages?"+query+before, "")
		var page struct {
			Messages []struct{ Key, State string }
			Next     string
		}
		if err := json.Unmarshal(got.Body.Bytes(), &page); err != nil || got.Code != http.StatusOK || page.Messages == nil {
			t.Fatalf("%s gets %d: %s", query, got.Code, got.Body)
		}
		for _, m := range page.Messages {
			all = append(all, m.Key+":"+m.State)
		}
		if before = "&before=" + page.Next; page.Next == "" {
			return strings.Join(all, " ")
		}
	}
}

func TestMessagesAreListedByTimeRecipientAndState(t *testing.T) {
	g, carol := open(t, offline(t)), client.IdentityOf(quorum.GenerateSecret())
	check(t, g.sender.submit(posted("a", bob, []byte("hello")), posted("b", bob, nil)))
	time.Sleep(time.Millisecond)
	between := url.QueryEscape(time.Now().Format(time.RFC3339Nano))
	check(t, g.sender.submit(posted("c", carol, nil)))
	g.end(delivered)
	g.end(unknown)
	if got := g.list(t, "state=delivered") + g.list(t, "to="+bob.String()); got != "b:unknown a:pending" {
		t.Errorf("before the log has the receipt, it lists %q", got)
	}
	g.hear(receiptOfA)
	for query, want := range map[string]string{
		"limit=1": "c:pending b:unknown a:delivered", "to=" + carol.String(): "c:pending", "state=refused": "",
		"state=pending,delivered": "c:pending a:delivered", "state=unknown&to=" + bob.String(): "b:unknown",
		"until=0001-01-01T00:00:00Z": "", "since=" + between: "c:pending", "limit=1&until=" + between: "b:unknown a:delivered",
	} {
		if got := g.list(t, query); got != want {
			t.Errorf("%s lists %q, want %q", query, got, want)
		}
	}
	for _, query := range []string{"limit=0", "limit=1001", "state=", "state=sent", "to=bob", "since=today", "before=x"} {
		if got := g.call("GET", "http://localhost/v1/messages?"+query, ""); got.Code != http.StatusBadRequest {
			t.Errorf("%s gets %d", query, got.Code)
		}
	}
}

func TestADeletionErasesAllOfARecord(t *testing.T) {
	g := open(t, offline(t))
	g.call("POST", "http://localhost/v1/messages?wait=0&confirm=true&to="+bob.String(), "", "Idempotency-Key", "a")
	g.readAnswers(t)
	g.endAs(delivered, idOfA)
	check(t, g.journal.forget("a"))
	check(t, g.journal.db.View(func(tx *boltfile.Tx) error {
		for _, name := range [][]byte{sentimport.Bucket, strayBucket} {
			tx.Bucket(name).ForEach(func(key, _ []byte) error {
				if !bytes.Equal(key, []byte("n")) { // the totals
					t.Errorf("%s keeps %q", name, key)
				}
				return nil
			})
		}
		return nil
	}))
}

// No node answers, so the keeper offers nothing unless the test does.
func TestOnlyAMessageThatNoCopyCanHaveSeenIsWithdrawn(t *testing.T) {
	config := offline(t)
	g := open(t, config)
	g.keys.keyLog.wasRead.Store(true)
	post := func(keys ...string) {
		for _, key := range keys {
			check(t, g.sender.submit(posted(key, bob, []byte("hello"))))
		}
	}
	withdraw := func(key string, status int) {
		t.Helper()
		g.keys.overdue.Store(1) // which spares the wait for the log
		if got := g.call("DELETE", "http://localhost/v1/messages/"+key+"?withdraw=true", ""); got.Code != status {
			t.Errorf("%s gets %d, want %d: %s", key, got.Code, status, got.Body)
		}
	}
	post("offered")
	g.keys.chores.take()
	post("first", "a", "b", "claimed", "last")
	g.hear(keylog.Contents{Entries: []keylog.Entry{{Key: "claimed"}}})
	kept := g.saltOf("first")
	for key, status := range map[string]int{"offered": 409, "claimed": 409, "missing": 404} {
		withdraw(key, status)
	}
	withdraw("a", http.StatusNoContent)
	withdraw("b", http.StatusNoContent)
	g.expect(t, http.StatusUnprocessableEntity, "POST", "hello")
	var offers []string
	for _, h := range slices.DeleteFunc(g.keys.chores.take().held, func(h held) bool { return hasEnded(h.sending) }) {
		offers = append(offers, h.record.Key)
	}
	if got := fmt.Sprint(offers, len(g.client.Pending())); got != "[first last] 3" || g.saltOf("first") != kept {
		t.Errorf("the offers and the count of messages are %s", got)
	}
	g.end(delivered)
	g.end(unknown)
	g.hear(keylog.Contents{Entries: []keylog.Entry{{Key: "offered", To: bob, Receipt: new(keylog.Receipt)}}})
	for _, key := range []string{"offered", "first"} {
		if withdraw(key, http.StatusConflict); !strings.Contains(g.list(t, ""), key) {
			t.Errorf("%s is erased", key)
		}
	}
	post("restored")
	check(t, g.Close())
	g = open(t, config)
	withdraw("restored", http.StatusConflict)
}

// The state is lost, and the log has receipts from before the start, and one of a copy that runs.
func TestKeysThatOnlyTheLogHasAreListed(t *testing.T) {
	g, entries := open(t, offline(t)), []keylog.Entry{{Key: formerHorizon, Receipt: new(keylog.Receipt)}}
	for i := range moveBatch + 1 {
		entries = append(entries, keylog.Entry{Key: fmt.Sprint(i), To: bob, Receipt: &keylog.Receipt{Verified: time.Now()}})
	}
	g.hear(keylog.Contents{Entries: entries})
	joined := g.keys.chores.take().joined
	if len(joined) != 1 {
		t.Fatal("the journal is never held against the log")
	}
	check(t, joined[0].ahead(entries, newChores()))
	g.hear(receiptOfA)
	g.expect(t, http.StatusOK, "GET")
	for began := time.Now(); strings.Count(g.list(t, "limit=1000"), ":delivered") != moveBatch+2; time.Sleep(firstPause) {
		if time.Since(began) > time.Minute {
			t.Fatalf("it lists %s", g.list(t, ""))
		}
	}
}
