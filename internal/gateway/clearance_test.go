package gateway

import (
	"context"
	"crypto/sha256"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/dossier"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
	"github.com/lanternet/lanternet/internal/protocol/sent"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// end gives the first pending record an outcome, as the client would. The client keeps the message.
func (g *Gateway) end(outcome sent.State) { g.endAs(outcome, quorum.Hash{}) }

func (g *Gateway) endAs(outcome sent.State, id quorum.Hash) {
	_ = g.journal.change(func(b books) error {
		first := b.Pending(nil)[0]
		letter := sent.Letter{To: first.Address, Number: first.Number}
		if outcome != delivered {
			sent.GiveUp{Letter: letter, Reason: mail.ErrConflict, Time: time.Now()}.Apply(b.Ledger)
			return nil
		}
		receipt := &mail.Receipt{Message: mail.Position{Hash: id}}
		receipt.Attestation.Box = mail.Inbox
		sent.Deliver{Letter: letter, Proof: &dossier.Dossier{Receipt: receipt, Made: time.Now()}}.Apply(b.Ledger)
		kept := b.Get(first.Serial)
		b.Enqueue(kept, sent.NotQueued) // no anchor answers
		b.Put(kept)
		return nil
	})
}

// hear has the gateway know what some page says.
func (g *Gateway) hear(c keylog.Contents) {
	g.keys.keyLog.keys.Merge(keylog.Page{Kind: keylog.Whole, Contents: c}, [8]byte{})
}

// The key in these tests is "a", and its content "hello".
var (
	hello      = sha256.Sum256([]byte("hello"))
	claimOfA   = keylog.Contents{Entries: []keylog.Entry{{Key: "a", To: bob, Digest: hello}}}
	receiptOfA = keylog.Contents{
		Entries: []keylog.Entry{{Key: "a", To: bob, Digest: hello, Receipt: &keylog.Receipt{}}},
	}
	deletedA = keylog.Contents{Spent: keylog.BlocksOf([]string{"a"})}
)

// expect makes a call about the key. A post has some content.
func (g *Gateway) expect(t *testing.T, status int, method string, content ...string) {
	t.Helper()
	target := map[string]string{"POST": "?wait=0&to=" + bob.String(), "GET": "/a?wait=0", "DELETE": "/a"}[method]
	got := g.call(method, "http://localhost/v1/messages"+target, strings.Join(content, ""), "Idempotency-Key", "a")
	if got.Code != status {
		t.Errorf("%s %q gets %d, want %d: %s", method, content, got.Code, status, got.Body)
	}
}

// The gateway is a copy, and the original has sent so much since that no member can give a recount.
func TestTheLogGivesTheOutcomeThatTheClientCannotLearn(t *testing.T) {
	g := open(t, offline(t))
	g.sender.submit(posted("a", bob, []byte("hello")))
	g.end(unknown)
	g.keys.reread = func(context.Context) error { g.hear(receiptOfA); return nil }
	r, err := g.sender.follow(t.Context(), expired(errNoReceiptYet), "a")
	if err != nil || r.State != delivered || r.Contested {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestNoDeliveryIsToldBeforeTheLogHasIt(t *testing.T) {
	g := open(t, offline(t))
	g.sender.submit(posted("a", bob, []byte("hello")))
	g.end(delivered)
	for i, said := range []keylog.Contents{claimOfA, receiptOfA} {
		g.hear(said)
		g.expect(t, []int{http.StatusAccepted, http.StatusOK}[i], "GET")
		// The file is no real one, so it is enough that it is looked at.
		got := g.call("GET", "http://localhost/v1/messages/a/receipt", "")
		if (got.Code == http.StatusConflict) != (i == 0) {
			t.Errorf("for the receipt it answers %d: %s", got.Code, got.Body)
		}
	}
}

func TestADeletedKeyIsSpent(t *testing.T) {
	for name, remove := range map[string]func(*Gateway){
		"here":            func(g *Gateway) { g.journal.forget("a") },
		"by another copy": func(g *Gateway) { g.hear(deletedA); g.expect(t, http.StatusNotFound, "GET") },
	} {
		t.Run(name, func(t *testing.T) {
			config := offline(t)
			g := open(t, config)
			g.sender.submit(posted("a", bob, []byte("hello")))
			g.end(delivered)
			remove(g)
			g.Close()
			g = open(t, config)
			g.expect(t, http.StatusUnprocessableEntity, "POST", "hello")
			g.expect(t, http.StatusUnprocessableEntity, "POST", "other")
			g.expect(t, http.StatusNotFound, "GET")
			g.sender.submit(posted("a", bob, []byte("hello"))) // as a repeat does that the deletion has overtaken
			if sent := g.client.Sent(bob); sent != 1 {
				t.Errorf("%d messages were sent", sent)
			}
		})
	}
}

func TestARefusedKey(t *testing.T) {
	refusing := func(t *testing.T) *Gateway {
		g := open(t, offline(t))
		g.keys.keyLog.refused[0].Store(true)
		g.expect(t, http.StatusTooManyRequests, "POST", "hello")
		g.keys.keyLog.refused[0].Store(false)
		return g
	}
	t.Run("IsFreeForOtherContent", func(t *testing.T) { refusing(t).expect(t, http.StatusAccepted, "POST", "other") })
	t.Run("IsNotSpentByItsDeletion", func(t *testing.T) {
		g := refusing(t)
		g.expect(t, http.StatusNoContent, "DELETE")
		g.expect(t, http.StatusAccepted, "POST", "hello")
	})
	t.Run("MayHaveBeenUsedByAnotherCopy", func(t *testing.T) {
		for status, said := range map[int]keylog.Contents{410: claimOfA, 200: receiptOfA, 404: deletedA} {
			g := refusing(t)
			g.keys.reread = func(context.Context) error { g.hear(said); return nil }
			g.expect(t, status, "GET")
		}
	})
}

func TestAFullLogIsReadBeforeAKeyIsRefused(t *testing.T) {
	g := open(t, offline(t))
	g.keys.keyLog.refused[0].Store(true)
	g.keys.reread = func(context.Context) error { g.hear(receiptOfA); return nil }
	g.expect(t, http.StatusOK, "POST", "hello")
}

// The deletion waits for a network that there is not.
func TestAGatewayThatStopsGivesAWaitingCallerNoAnswer(t *testing.T) {
	g := open(t, offline(t))
	g.sender.submit(posted("a", bob, []byte("hello")))
	g.end(delivered)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Second)
	defer stop()
	go g.Serve(ctx, listener)
	request, _ := http.NewRequest(http.MethodDelete, "http://"+listener.Addr().String()+"/v1/messages/a", nil)
	if response, err := http.DefaultClient.Do(request); err == nil {
		response.Body.Close()
		t.Errorf("it answers %s", response.Status)
	}
}
