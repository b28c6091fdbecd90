package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/keylog"
)

// callsAboutA are all the calls that can give the receipt of the key "a", and what each says once that is deleted.
var callsAboutA = []struct{ method, path, body, deleted string }{
	{"GET", "/v1/messages/a?wait=0", "", "404"},
	{"GET", "/v1/messages/a/receipt", "", "404"},
	{"GET", "/v1/messages/a/reply?wait=0", "", "404"},
	{"GET", "/v1/messages/a/confirmation?wait=0", "", "404"},
	{"POST", "/v1/messages?wait=0&to=" + bob.String(), "hello", "422"},
	{"POST", "/v1/batches?wait=0", `[{"key": "a", "text": "hello", "to": "` + bob.String() + `"}]`, `"status":422`},
}

func TestNoCallGivesTheReceiptOfAKeyThatAnotherCopyHasDeleted(t *testing.T) {
	for _, c := range callsAboutA {
		g := open(t, offline(t))
		g.hear(receiptOfA)
		g.keys.reread = func(context.Context) error { g.hear(deletedA); return nil }
		var headers []string
		if c.body == "hello" {
			headers = []string{"Idempotency-Key", "a"}
		}
		got := g.call(c.method, "http://localhost"+c.path, c.body, headers...)
		if answer := got.Result().Status + got.Body.String(); !strings.Contains(answer, c.deleted) {
			t.Errorf("%s %s gives %s", c.method, c.path, answer)
		}
	}
}

// Another copy has deleted the key, and no reading ends until the gateway is let through.
// Until then it gives the receipt, of which it may have the only copy. It calls that unchecked.
func TestAGatewayThatIsCutOffGivesAReceiptUntilItHearsOfTheDeletion(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a reading")
	}
	t.Parallel()
	g, through := open(t, offline(t)), make(chan struct{})
	g.hear(receiptOfA)
	var readings atomic.Int32
	g.keys.reread = func(context.Context) error {
		readings.Add(1)
		<-through
		g.hear(deletedA)
		return nil
	}
	g.expect(t, http.StatusOK, "GET")
	g.expect(t, http.StatusOK, "GET")
	if count := readings.Load(); count != 1 {
		t.Errorf("%d calls have waited for a reading", count)
	}
	close(through)
	for g.keys.overdue.Load() > 0 {
		check(t, pause(t.Context(), firstPause))
	}
	g.expect(t, http.StatusNotFound, "GET")
}

func TestAGetThatIsNotToWaitSaysThatTheLogCannotBeRead(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a reading")
	}
	for _, path := range []string{"a", "a/reply", "a/confirmation"} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			g := open(t, offline(t))
			g.keys.reread = g.keys.awaitReading
			g.keys.keyLog.unreadable.Store(new(errors.New("no node answers")))
			got := g.call("GET", "http://localhost/v1/messages/"+path+"?wait=0", "")
			if got.Code != http.StatusServiceUnavailable {
				t.Errorf("got %d: %s", got.Code, got.Body)
			}
		})
	}
}

// In both cases the key is pending, and the client has no message that could end the wait.
func TestAWaitOutlastsAMessageThatTheClientLacks(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, *Gateway){
		"AwaitsRoom": func(t *testing.T, g *Gateway) {
			_, err := g.journal.begin(posted("a", bob, []byte("hello")))
			check(t, err)
		},
		"IsSignedAnew": func(t *testing.T, g *Gateway) {
			check(t, g.sender.submit(posted("a", bob, []byte("hello"))))
			first := g.client.Pending()[0]
			takenBack := make(chan error, 1)
			time.AfterFunc(firstPause, func() { takenBack <- g.sender.takeBack(&record{To: bob}, first) })
			t.Cleanup(func() { check(t, <-takenBack) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := open(t, offline(t))
			prepare(t, g)
			patience, cancel := context.WithCancel(t.Context())
			time.AfterFunc(5*firstPause, cancel)
			r, err := g.sender.await(patience, "a")
			check(t, err)
			if patience.Err() == nil || r.State != pending || strings.Contains(r.Reason, "withdrawn") {
				t.Errorf("the wait ends with %v, as %s: %s", patience.Err(), r.State, r.Reason)
			}
		})
	}
}

// slowPosting has its receipt once it is closed.
type slowPosting chan struct{}

func (p slowPosting) Delivered(ctx context.Context) (client.Delivery, error) {
	select {
	case <-p:
		return client.Delivery{}, nil
	case <-ctx.Done():
		return client.Delivery{}, context.Cause(ctx)
	}
}

func TestAGatewayThatCannotWriteItsLogIsNotReady(t *testing.T) {
	withUser(t, LeastMailbox, func(u *user) {
		page, done := make(slowPosting), make(chan error)
		go func() {
			_, err := u.log.await(u.ctx, page)
			done <- err
		}()
		time.Sleep(defaultWait + time.Second)
		if why := u.log.unreadable.Load(); why == nil {
			t.Error("it gives no reason")
		} else if err := (&Gateway{keys: &keyView{keeper: &keeper{keyLog: u.log}}}).checkReady(); !errors.Is(err, errLogUnwritten) {
			t.Errorf("its readiness is %v", err)
		}
		close(page)
		if u.check(<-done); u.log.unreadable.Load() != nil {
			t.Error("it still says that it cannot write")
		}
	})
}

// After the restart no node answers. A delivery that the log never had must not be told, since a copy could deny it.
func TestAGatewayThatRestartsInAnOutageGivesItsReceipts(t *testing.T) {
	for want, said := range map[int]keylog.Contents{
		http.StatusOK: receiptOfA, http.StatusServiceUnavailable: claimOfA,
	} {
		config := offline(t)
		g := open(t, config)
		g.expect(t, http.StatusAccepted, "POST", "hello")
		g.sender.ended([]client.Outcome{receiptFor(config, g.client.Pending()[0])})
		g.end(delivered)
		g.hear(said)
		check(t, g.Close())
		g = open(t, config)
		g.keys.reread = func(context.Context) error { return problem{errLogUnread, http.StatusServiceUnavailable} }
		g.expect(t, want, "GET")
		g.expect(t, want, "POST", "hello")
	}
}

// receiptFor returns a message's outcome, with a receipt that no section has signed.
func receiptFor(config Config, s *client.Sending) client.Outcome {
	o := client.Outcome{Message: s.Message, Number: s.Number}
	o.Delivery.Key, o.Delivery.Receipt.Message = new(chain.Key), s.Message.Position(config.Client.Network)
	return o
}

// The gateway loses its term to a rival, which then deletes a key. Its pause is drawn out, so that it cannot end by chance.
func TestACopyThatHasLostItsTermStillReadsItsLog(t *testing.T) {
	withUser(t, 64<<20, func(u *user) {
		k, rival := newKeeper(slog.New(slog.DiscardHandler)), u.log
		k.keyLog = u.newLog()
		k.keyLog.standBy = func(ctx context.Context, _ time.Duration) error { return k.standBy(ctx, time.Hour) }
		u.check(k.keyLog.read(u.ctx))
		k.keyLog.OpenTerm()
		u.check(k.keyLog.confirm(u.ctx, keylog.Opening, keylog.Contents{}))
		u.check(rival.read(u.ctx))
		u.use("a")
		go func() { _ = k.keyLog.commit(k.keeping, func() keylog.Contents { return keylog.Contents{} }) }()
		defer k.stop(client.ErrClosed)
		time.Sleep(time.Minute)
		u.forget(1)
		ctx, cancel := context.WithTimeout(u.ctx, briefWait)
		defer cancel()
		u.check(k.awaitReading(ctx))
		if _, stage := k.keyLog.keys.Get("a"); stage != keylog.Spent {
			t.Errorf("the key has stage %d", stage)
		}
	})
}
