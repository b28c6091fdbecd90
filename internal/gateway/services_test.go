package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/client"
)

func TestHealthAndMetrics(t *testing.T) {
	g := open(t, offline(t))
	g.call("POST", "http://localhost/v1/messages?wait=0&to="+bob.String(), "", "Idempotency-Key", "a")
	told := g.call("GET", "http://localhost/metrics", "").Body.String()
	for _, want := range []string{"pending_messages 1", `request_seconds_count{call="POST /v1/messages",code="202"} 1`} {
		if !strings.Contains(told, "\nlanternet_gateway_"+want+"\n") {
			t.Errorf("the metrics lack %s", want)
		}
	}
	g.config.Token = "secret"
	g.keys.stop(errors.New("no node answers")) // which spares the wait for one
	for path, want := range map[string]int{"/livez": 200, "/readyz": 503, "/metrics": 401} {
		if got := g.call("GET", "http://balancer"+path, ""); got.Code != want {
			t.Errorf("without the token %s gives %d: %s", path, got.Code, got.Body)
		}
	}
}

func TestAWebPageCanPostNothing(t *testing.T) {
	g := open(t, offline(t))
	for _, path := range []string{"/v1/batches", "/v1/leases"} {
		if got := g.call("POST", "http://localhost"+path, "", "Origin", "https://example.org"); got.Code != 403 {
			t.Errorf("%s gives %d", path, got.Code)
		}
	}
}

// The vector is that of the Standard Webhooks libraries.
func TestAWebhooksCallIsSigned(t *testing.T) {
	secret, err := ParseWebhookSecret("whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw")
	got, _ := secret.sign("msg_p5jXN8AQM9LWM0D4loKWxJek", "1614265330", strings.NewReader(`{"test": 2432232314}`))
	if err != nil || got != "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=" {
		t.Errorf("got %s, %v", got, err)
	}
	hook := newWebhook(&Config{Webhook: "http://localhost", WebhookSecret: secret})
	request, _ := hook.request(t.Context(), &client.Job{Letter: client.Letter{Payload: []byte("hello")}}, time.Unix(17, 0))
	want, _ := secret.sign(request.Header.Get("Webhook-Id"), "17", request.Body)
	if request.Header.Get("Webhook-Signature") != want || request.Header.Get("Webhook-Timestamp") != "17" {
		t.Errorf("the headers are %v", request.Header)
	}
	for _, bad := range []string{"whsec_c2hvcnQ=", "a long passphrase is still not base64"} {
		if _, err := ParseWebhookSecret(bad); err == nil {
			t.Errorf("%q is taken", bad)
		}
	}
}

// The program hangs on the letters of twenty strangers. Four friends' come five minutes later, and take a second each.
func TestWorkersKeepEachSendersOrderAndHalfAreFreeOfFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const friends, each = 4, 10
		b := &backlog{arrived: make(chan client.Letter, 100), workers: 2 * friends}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute+each*time.Second)
		defer cancel()
		for i := range byte(20) {
			b.arrived <- client.Letter{From: client.Identity{friends + i}}
		}
		time.AfterFunc(5*time.Minute, func() {
			for i := range byte(friends * each) {
				b.arrived <- client.Letter{From: client.Identity{i / each}, Payload: []byte{i % each}}
			}
		})
		var next [friends]byte
		_ = b.offer(ctx, func(_ context.Context, letter *client.Letter) (bool, error) {
			from := letter.From[0]
			if from >= friends {
				time.Sleep(webhookTime)
				return false, nil
			}
			if letter.Payload[0] != next[from] {
				t.Errorf("letter %d is offered before %d is taken", letter.Payload[0], next[from])
			}
			time.Sleep(time.Second)
			next[from]++
			return true, nil
		})
		if next != [friends]byte{each, each, each, each} {
			t.Errorf("in %d s the program has taken %v", each, next)
		}
	})
}

func TestALeaseLastsUntilItIsFinishedOrRunsOut(t *testing.T) {
	g := open(t, offline(t))
	synctest.Test(t, func(t *testing.T) {
		job := client.Letter{Payload: []byte("job")}
		taken := g.leaseOut(t, job, job)
		borrow := func() string {
			var got []struct {
				Lease  string
				Letter struct{ Text string }
			}
			answer := g.call("POST", "http://localhost/v1/leases?for=10&max=5", "").Body
			if err := json.Unmarshal(answer.Bytes(), &got); err != nil || len(got) != 1 || got[0].Letter.Text != "job" {
				t.Fatalf("got %s, %v", answer, err)
			}
			return "http://localhost/v1/leases/" + got[0].Lease
		}
		expect := func(seconds time.Duration, method, url string, status, total int) {
			t.Helper()
			time.Sleep(seconds * time.Second)
			if got := g.call(method, url, ""); got.Code != status || int(taken.Load()) != total {
				t.Errorf("got %d with %d taken: %s", got.Code, taken.Load(), got.Body)
			}
		}
		expect(11, "DELETE", borrow(), 404, 0)
		returned := borrow()
		expect(0, "PUT", returned+"?for=0", 204, 0)
		expect(0, "DELETE", returned, 404, 0)
		renewed := borrow()
		expect(0, "PUT", renewed+"?for=30s", 400, 0)
		expect(9, "PUT", renewed+"?for=20", 204, 0)
		expect(19, "DELETE", renewed, 204, 1)
		expect(0, "DELETE", renewed, 404, 1)
		expect(0, "GET", "http://localhost/v1/mail", 409, 1)
	})
}

func batchOf(messages ...string) string {
	return strings.ReplaceAll("[{"+strings.Join(messages, "},{")+"}]", "BOB", `"to":"`+bob.String()+`"`)
}

func (g *Gateway) postBatch(t *testing.T, body string) (statuses []int) {
	t.Helper()
	var results []result
	answer := g.call("POST", "http://localhost/v1/batches?wait=0", body).Body
	if err := json.Unmarshal(answer.Bytes(), &results); err != nil {
		t.Fatalf("got %s", answer)
	}
	for _, r := range results {
		statuses = append(statuses, r.Status)
	}
	return statuses
}

func TestABatchAndSinglePostsShareTheirKeys(t *testing.T) {
	config := offline(t)
	g := open(t, config)
	send := "http://localhost/v1/messages?wait=0&to=" + bob.String()
	g.call("POST", send+"&type=text/plain&deadline=2030-01-01T00:00:00Z", "hi", "Idempotency-Key", "a")
	g.call("POST", send, "hi", "Idempotency-Key", "b")
	body := "\uFEFF" + batchOf(
		`"key":"a",BOB,"payload":"aGk=","type":"text/plain","deadline":"2030-01-01T00:00:00Z"`,
		`"key":"b",BOB,"text":"other"`, `"key":"c",BOB,"text":""`, `"key":"d",BOB,"payload":""`,
		fmt.Sprintf(`"key":"e","to":"%v","text":"to no key"`, client.Identity{2}),
	)
	for range 2 {
		if got := g.postBatch(t, body); !slices.Equal(got, []int{202, 422, 202, 202, 429}) {
			t.Errorf("got %v", got)
		}
		if sent := len(g.client.Pending()); sent != 4 {
			t.Errorf("%d messages were sent", sent)
		}
		g.Close()
		g = open(t, config)
	}
}

func TestAMalformedBatchSendsNothing(t *testing.T) {
	g := open(t, offline(t))
	const good = `"key":"a",BOB,"text":"hi"`
	for body, cause := range map[string]string{
		batchOf(good, good):                                 "twice",
		batchOf(good, `"key":"b",BOB`):                      "message 2: give either",
		batchOf(good, `"key":"b","to":"bob","text":""`):     "message 2: to",
		batchOf(good, `"key":"b",BOB,"text":"","ttl":1`):    "unknown field",
		batchOf(good, `"key":"b",BOB,"text":"`+"caf\xe9\""): "UTF-8",
		batchOf(good, `"key":"b",BOB,"text":"","group":""`): "the group is empty",
		batchOf(good) + "[]":                                "does not end",
		strings.TrimSuffix(batchOf(good), "]"):              "does not end",
		"{}":                                                "not a JSON array",

		batchOf(slices.Repeat([]string{good}, maxBatch+1)...):                "at most 1000",
		batchOf(good, `"key":"b",BOB,"text":"`+strings.Repeat("x", 1e5)+`"`): "at most 65484",
	} {
		got := g.call("POST", "http://localhost/v1/batches?wait=0", body)
		if got.Code < http.StatusBadRequest || !strings.Contains(got.Body.String(), cause) || len(g.client.Pending()) > 0 {
			t.Errorf("want %q, and got %d: %s", cause, got.Code, got.Body)
		}
	}
}

// No node answers, so the client's room for one recipient runs out in the middle of a batch.
func TestNoMessageOfABatchOvertakesARefusedOne(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for room")
	}
	config := offline(t)
	g := open(t, config)
	var statuses []int
	for !slices.Contains(statuses, http.StatusTooManyRequests) {
		messages := make([]string, 999)
		for i := range messages {
			messages[i] = fmt.Sprintf(`"key":"k%d",BOB,"text":"%s"`, len(statuses)+i, strings.Repeat("x", i%2*20_000))
		}
		statuses = append(statuses, g.postBatch(t, batchOf(messages...))...)
	}
	g.Close()
	accepted, kept := slices.Index(statuses, http.StatusTooManyRequests), len(open(t, config).client.Pending())
	if !slices.IsSorted(statuses) || accepted == 0 || kept != accepted {
		t.Errorf("%d messages are kept, and the first refusal is at %d: %v", kept, accepted, statuses[accepted:])
	}
}
