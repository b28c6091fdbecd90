package gateway

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/client"
)

// The webhook hangs on the letters of two strangers. A friend's hundred, which it takes at once, come five minutes later.
func TestLettersOnWhichAWebhookHangsDelayOthersOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const many = 100
		friend, arrived := client.Identity{9}, make(chan client.Letter, many)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute+webhookTime+2*time.Second)
		defer cancel()
		arrived <- client.Letter{From: client.Identity{1}}
		arrived <- client.Letter{From: client.Identity{2}}
		time.AfterFunc(5*time.Minute+time.Second/2, func() {
			for range many {
				arrived <- client.Letter{From: friend}
			}
		})
		calls := map[client.Identity]int{}
		_ = (&backlog{arrived: arrived}).offer(ctx, func(_ context.Context, letter *client.Letter) (bool, error) {
			if ctx.Err() != nil {
				return false, ctx.Err()
			}
			if calls[letter.From]++; letter.From != friend {
				time.Sleep(webhookTime)
			}
			return letter.From == friend, nil
		})
		if calls[friend] != many || calls[client.Identity{1}] < 3 || calls[client.Identity{2}] < 3 {
			t.Errorf("the friend had %d calls, and the strangers %d and %d", calls[friend], calls[client.Identity{1}], calls[client.Identity{2}])
		}
	})
}

// The webhook takes 10 kB a second, so a letter of 1 MB needs over two minutes.
func TestOnlyAWebhookThatMakesNoProgressTimesOut(t *testing.T) {
	for name, c := range map[string]struct {
		seconds int
		answer  string
		want    error
	}{
		"Slow":         {1000, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n", nil},
		"StopsReading": {50, "", context.DeadlineExceeded},
		"NeverAnswers": {1000, "", context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				near, far := net.Pipe()
				defer far.Close()
				go func() {
					request, _ := http.ReadRequest(bufio.NewReader(far))
					for range c.seconds {
						if _, err := io.CopyN(io.Discard, request.Body, 10_000); err != nil {
							break
						}
						time.Sleep(time.Second)
					}
					_, _ = io.WriteString(far, c.answer)
				}()
				h := newWebhook(&Config{Webhook: "http://program.test"})
				h.web.Transport = &http.Transport{
					DialContext: func(context.Context, string, string) (net.Conn, error) { return near, nil },
				}
				if err := h.call(t.Context(), &client.Job{Letter: client.Letter{Payload: make([]byte, 1e6)}}); !errors.Is(err, c.want) {
					t.Errorf("the call ended with %v", err)
				}
			})
		})
	}
}
