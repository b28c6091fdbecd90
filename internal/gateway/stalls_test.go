package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/client"
)

// The webhook answers a stranger's letter with a Retry-After each time, and takes a second for each of a friend's.
func TestALetterThatAlwaysGetsARetryAfterPausesOthersOnce(t *testing.T) {
	const many, asked = 1000, 5 * time.Minute
	for _, workers := range []int{1, 2, 8} {
		t.Run(fmt.Sprint(workers), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := &backlog{arrived: make(chan client.Letter, many), workers: workers}
				b.arrived <- client.Letter{}
				time.AfterFunc(time.Second, func() {
					for range many {
						b.arrived <- client.Letter{From: bob}
					}
				})
				// With several workers the first retry may be refused before anything has been taken.
				ctx, cancel := context.WithTimeout(t.Context(), 2*asked+(many+1)*time.Second)
				defer cancel()
				var taken atomic.Int32
				began, until := time.Now(), time.Now()
				_ = b.offer(ctx, func(_ context.Context, letter *client.Letter) (bool, error) {
					if letter.From == bob {
						if time.Since(began) < asked {
							t.Error("the first pause does not hold everyone back")
						}
						time.Sleep(time.Second)
						taken.Add(1)
						return true, nil
					}
					if time.Now().Before(until) {
						t.Errorf("the letter comes again %v early", time.Until(until))
					}
					until = time.Now().Add(asked)
					return false, busyError{until: until}
				})
				if taken.Load() != many || time.Now().After(until) {
					t.Errorf("%d letters are taken, and the retry is due in %v", taken.Load(), time.Until(until))
				}
			})
		})
	}
}

// slowResponse takes some time for each byte.
type slowResponse struct {
	http.ResponseWriter
	perByte time.Duration
}

func (w slowResponse) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * w.perByte)
	return w.ResponseWriter.Write(p)
}

// The lease is for 10 s, and its letter takes minutes to reach the worker.
func TestALeasesTermBeginsOnceItsLetterHasLeft(t *testing.T) {
	g := open(t, offline(t))
	g.config.Leases = true
	for name, c := range map[string]struct {
		perByte, work time.Duration
		status        int
	}{
		"InTime":       {100 * time.Microsecond, 9 * time.Second, http.StatusNoContent},
		"Late":         {100 * time.Microsecond, 11 * time.Second, http.StatusNotFound},
		"StopsReading": {time.Second, 0, http.StatusNotFound},
	} {
		synctest.Test(t, func(t *testing.T) {
			g.lessor.offered = make(chan *lease)
			go g.lessor.lend(t.Context(), &client.Letter{Payload: make([]byte, 1e6)}, func() error { return nil })
			answer := httptest.NewRecorder()
			request := httptest.NewRequest(http.MethodPost, "http://localhost/v1/leases?for=10", nil)
			g.handler().ServeHTTP(slowResponse{answer, c.perByte}, request)
			var got []struct{ Lease string }
			if err := json.Unmarshal(answer.Body.Bytes(), &got); err != nil || len(got) != 1 {
				t.Fatalf("%s: got %v, %v", name, got, err)
			}
			time.Sleep(c.work)
			if status := g.call("DELETE", "http://localhost/v1/leases/"+got[0].Lease, "").Code; status != c.status {
				t.Errorf("%s: the acknowledgement gets %d", name, status)
			}
		})
	}
}
