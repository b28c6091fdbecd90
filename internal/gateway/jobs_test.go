package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/mail"
)

const lastPause = clientcore.LastBackoff

var idleNetwork = chaintest.New(chaintest.Config{}).Network

// idleQueue returns a queue of a client with no network, and its letters. They are salvaged ones, of which the
// network hears nothing.
func idleQueue(
	ctx context.Context, config client.WorkConfig, arrived <-chan client.Letter,
) (*client.WorkQueue, iter.Seq2[client.Letter, error]) {
	c, err := client.Open(client.Config{Network: idleNetwork})
	if err != nil {
		panic(err)
	}
	context.AfterFunc(ctx, func() { _ = c.Close() })
	q, err := client.NewWorkQueue(c, config)
	if err != nil {
		panic(err)
	}
	return q, func(yield func(client.Letter, error) bool) {
		for {
			select {
			case letter := <-arrived:
				letter.Proof, letter.Message.Stream.Sender = client.BySender, [32]byte(letter.From)
				if !yield(letter, nil) {
					return
				}
			case <-ctx.Done():
				yield(client.Letter{}, ctx.Err())
				return
			}
		}
	}
}

// backlog is a webhook's queue, whose letters come from a channel.
type backlog struct {
	arrived chan client.Letter
	workers int
}

// offer has post called as a webhook is, until ctx ends.
func (b *backlog) offer(ctx context.Context, post func(context.Context, *client.Letter) (bool, error)) error {
	q, letters := idleQueue(ctx, client.WorkConfig{Workers: b.workers}, b.arrived)
	return q.Work(ctx, letters, func(job *client.Job) error {
		if taken, _ := post(job.Context(), &job.Letter); !taken {
			return errors.New("not taken")
		}
		return nil
	})
}

// leaseOut has a gateway lend some letters within a bubble. It returns the count of those that have been taken.
func (g *Gateway) leaseOut(t *testing.T, letters ...client.Letter) *atomic.Int64 {
	arrived, taken := make(chan client.Letter, len(letters)), new(atomic.Int64)
	for _, letter := range letters {
		arrived <- letter
	}
	config := client.WorkConfig{Workers: MaxWorkers, Ended: func(*client.Letter, bool) { taken.Add(1) }}
	jobs, all := idleQueue(t.Context(), config, arrived)
	g.config.Leases, g.jobs.queue, g.reading = true, jobs, newReading()
	t.Cleanup(g.jobs.lessor.recall)
	go jobs.Run(t.Context(), all)
	synctest.Wait()
	return taken
}

func TestGroupsAreLentSideBySideAndADelayHoldsUpItsOwn(t *testing.T) {
	g := open(t, offline(t))
	synctest.Test(t, func(t *testing.T) {
		var letters []client.Letter
		for _, job := range []string{"a1", "a2", "b1", "b2"} {
			letters = append(letters, client.Letter{Payload: []byte(job), Envelope: mail.Envelope{Group: job[:1]}})
		}
		g.leaseOut(t, letters...)
		leases := map[string]string{}
		borrow := func(want string, after time.Duration) {
			t.Helper()
			var got []struct {
				Lease  string
				Letter Event
			}
			began, told := time.Now(), ""
			err := json.Unmarshal(g.call("POST", "http://localhost/v1/leases?max=9&wait=99", "").Body.Bytes(), &got)
			for _, l := range got {
				leases[l.Letter.Text], told = l.Lease, told+fmt.Sprintf("%s/%d ", l.Letter.Text, l.Letter.Attempt)
			}
			if err != nil || told != want || time.Since(began) != after {
				t.Fatalf("got %q after %v, %v", told, time.Since(began), err)
			}
		}
		expect := func(method, job, rest string, status int) {
			t.Helper()
			if got := g.call(method, "http://localhost/v1/leases/"+leases[job]+rest, ""); got.Code != status {
				t.Fatalf("%s%s gives %d: %s", method, rest, got.Code, got.Body)
			}
		}
		borrow("a1/1 b1/1 ", 0)
		for _, bad := range []string{"?delay=60", "?for=5&reason=x", "?for=0&delay=86401", "?for=0&delay=1m"} {
			expect("PUT", "a1", bad, http.StatusBadRequest)
		}
		expect("PUT", "a1", "?for=0&delay=60", http.StatusNoContent)
		expect("DELETE", "b1", "", http.StatusNoContent)
		borrow("b2/1 ", 0)
		expect("DELETE", "b2", "", http.StatusNoContent)
		borrow("a1/2 ", time.Minute)
		expect("POST", "a1", "/dead", http.StatusConflict) // it is salvaged
		borrow("a1/3 ", 200*time.Millisecond)
	})
}

func TestAWebhookThatIsDownOrBusyCostsNoAttempt(t *testing.T) {
	for status, counts := range map[int]bool{0: false, 429: false, 500: true} {
		synctest.Test(t, func(t *testing.T) {
			hook := newWebhook(&Config{Webhook: "http://program.test"})
			hook.web.Transport = &scriptedHook{t: t, began: time.Now(), answer: func(int, time.Duration) hookAnswer {
				return hookAnswer{status: status, retryAfter: time.Second}
			}}
			if status == 0 {
				hook.web.Transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
					return nil, &net.OpError{Op: "dial", Err: errors.New("refused")}
				}}
			}
			err := hook.call(context.WithValue(t.Context(), senderKey{}, 0), new(client.Job))
			if err == nil || errors.Is(err, client.ErrNotAttempted) == counts {
				t.Errorf("%d gives %v", status, err)
			}
		})
	}
}
