package gateway

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

// sendAndDelete waits until a key's message is the client's, and then ends it and drops its record.
func (g *Gateway) sendAndDelete(key string) {
	for _, ok := g.sendings.Load(key); !ok; _, ok = g.sendings.Load(key) {
		time.Sleep(time.Millisecond)
	}
	r, _ := g.journal.get(key)
	g.journal.end([]client.Outcome{{Message: g.client.Pending()[0].Message}}, func(r *record, _ *client.Outcome) { r.State = delivered })
	g.journal.forget(r)
}

func TestAPostIsNotSentAgainIfItsKeyIsDeletedWhileItWaits(t *testing.T) {
	g := open(t, offline(t))
	ctx, hangUp := context.WithCancel(t.Context())
	go func() {
		defer hangUp()
		g.sendAndDelete("a")
	}()
	got := g.callWithin(ctx, "POST", "http://localhost/v1/messages?to="+bob.String(), "hello", "Idempotency-Key", "a")
	if sent := len(g.client.Pending()); sent != 1 || got.Code != http.StatusGone {
		t.Errorf("%d messages were sent, and the answer is %d", sent, got.Code)
	}
}

func TestARepeatIsNotSentIfItsKeyIsDeletedBeforeItsTurn(t *testing.T) {
	g := open(t, offline(t))
	g.submit("a", bob, []byte("hello"), 0)
	r, _ := g.journal.get("a")
	g.sendAndDelete("a")
	if g.submit("a", bob, []byte("hello"), r.Ticket); len(g.client.Pending()) != 1 {
		t.Errorf("%d messages were sent", len(g.client.Pending()))
	}
}

// The deletion waits for a network that there is not.
func TestAGatewayThatStopsGivesAWaitingCallerNoAnswer(t *testing.T) {
	g := open(t, offline(t))
	g.submit("a", bob, []byte("hello"), 0)
	g.journal.end([]client.Outcome{{Message: g.client.Pending()[0].Message}}, func(r *record, _ *client.Outcome) { r.State = delivered })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Second)
	defer stop()
	go g.Serve(ctx, listener)
	request, _ := http.NewRequest(http.MethodDelete, "http://"+listener.Addr().String()+"/v1/messages/a", strings.NewReader(""))
	if response, err := http.DefaultClient.Do(request); err == nil {
		response.Body.Close()
		t.Errorf("it answers %s", response.Status)
	}
}

// The deletion is settled together with the reading that the repeat waits for.
func TestARepeatIsNotSentIfItsKeyIsDeletedDuringItsReading(t *testing.T) {
	g := open(t, offline(t))
	g.submit("a", bob, []byte("hello"), 0)
	r, _ := g.journal.get("a")
	g.journal.end([]client.Outcome{{Message: g.client.Pending()[0].Message}}, func(r *record, _ *client.Outcome) { r.State = delivered })
	g.reread = func(context.Context) error {
		g.keys.merge(page{entries: []entry{{Key: "a", Ticket: r.Ticket, Stage: deleted, Stamp: g.journal.stamp()}}}, 1)
		return nil
	}
	got := g.call("POST", "http://localhost/v1/messages?wait=0&to="+bob.String(), "hello", "Idempotency-Key", "a")
	if sent := len(g.client.Pending()); sent != 1 || got.Code != http.StatusGone {
		t.Errorf("%d messages were sent, and the answer is %d", sent, got.Code)
	}
}

// Another copy may have deleted the key, so only the log can say that other content is a mistake.
func TestNoPostIsCalledAMistakeBeforeTheLogIsRead(t *testing.T) {
	g := open(t, offline(t))
	g.submit("a", bob, []byte("hello"), 0)
	g.reread = g.awaitReading
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := g.refresh(ctx, "a", func(*record) bool { return false }); err == nil {
		t.Error("it goes on to answer 422")
	}
	ctx, cancel = context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	defer func() {
		if reason := recover(); reason != nil && reason != any(http.ErrAbortHandler) { // which is how a caller gets no answer
			panic(reason)
		}
	}()
	got := g.callWithin(ctx, "POST", "http://localhost/v1/messages?wait=0&to="+bob.String(), "other", "Idempotency-Key", "a")
	t.Errorf("a post that is not to wait gets %d", got.Code)
}
