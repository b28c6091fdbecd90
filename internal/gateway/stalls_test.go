package gateway

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/client"
)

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
	for name, c := range map[string]struct {
		perByte, work time.Duration
		status        int
	}{
		"InTime":       {100 * time.Microsecond, 9 * time.Second, http.StatusNoContent},
		"Late":         {100 * time.Microsecond, 11 * time.Second, http.StatusNotFound},
		"StopsReading": {time.Second, 0, http.StatusNotFound},
	} {
		synctest.Test(t, func(t *testing.T) {
			g.leaseOut(t, client.Letter{Payload: make([]byte, 1e6)})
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
