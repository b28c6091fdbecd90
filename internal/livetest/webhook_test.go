package livetest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
)

func TestAStrangerCannotFillAMailboxBehindALetterThatTheWebhookRefuses(t *testing.T) {
	t.Parallel()
	l := fourNodesUnderLimit(t, 4096)
	for _, node := range l.net.Nodes() {
		l.check(errors.Join(os.WriteFile(l.net.Dir(node.ID).SettingsFile(), []byte("mailbox = \"1MiB\"\n"), 0o600), l.net.Kill(node.ID), l.net.Restart(node.ID)))
	}
	_, err := l.net.Settle(l.ctx, func(int, int) {})
	l.check(err)
	for name, size := range map[string]int{"control": 20_000, "refused": 60_000} {
		t.Run(name, func(t *testing.T) {
			bob, taken := client.IdentityOf(l.name(name, "0")), make(chan struct{})
			hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var letter struct{ Text string }
				if json.NewDecoder(http.MaxBytesReader(w, r.Body, 200_000)).Decode(&letter) != nil {
					w.WriteHeader(http.StatusRequestEntityTooLarge)
				} else if letter.Text == "honest" {
					close(taken)
				}
			}))
			defer hook.Close()
			defer l.gateway(name, "--webhook", hook.URL).kill()
			stranger := l.open(client.Config{})
			for range 1_200_000 / size {
				ctx, cancel := context.WithTimeout(l.ctx, 3*time.Second)
				if sending, err := stranger.Send(ctx, bob, make([]byte, size)); err == nil {
					_, _ = sending.Delivered(ctx)
				}
				cancel()
			}
			l.check(stranger.Close())
			sending, err := l.open(client.Config{}).Send(l.ctx, bob, []byte("honest"))
			l.check(err)
			select {
			case <-taken:
			case <-time.After(40 * time.Second):
				_, err := sending.Accepted(l.ctx)
				t.Errorf("the honest letter has not reached the webhook in 40 s, and its sender is told: %v", err)
			}
		})
	}
}

func TestAWebhookThatOftenFailsGetsEachSendersMailInOrder(t *testing.T) {
	const senders, each = 5, 60
	t.Parallel()
	l := fourNodesUnderLimit(t, 4096)
	bob := client.IdentityOf(l.name("bob", "0"))
	var mu sync.Mutex
	var last [senders]int
	var taken, repeats, failed int
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		var letter struct{ Text string }
		var from, number int
		if json.NewDecoder(r.Body).Decode(&letter) != nil || rand.IntN(4) == 0 {
			w.WriteHeader(http.StatusInternalServerError)
			failed++
			return
		}
		switch _, _ = fmt.Sscan(letter.Text, &from, &number); number {
		case last[from] + 1:
			last[from], taken = number, taken+1
		case last[from]:
			repeats++
		default:
			t.Errorf("letter %d of sender %d came after %d", number, from, last[from])
		}
	}))
	defer hook.Close()
	gateway := l.gateway("bob", "--webhook", hook.URL)
	for from := range senders {
		c := l.open(client.Config{})
		go func() {
			for number := range each {
				_, _ = c.Send(l.ctx, bob, fmt.Append(nil, from, number+1))
				time.Sleep(time.Duration(rand.IntN(300)) * time.Millisecond)
			}
		}()
	}
	for kills, done := 0, false; !done; {
		l.check(l.ctx.Err())
		if time.Sleep(time.Duration(rand.IntN(2000)) * time.Millisecond); kills < 10 {
			gateway.kill()
			gateway.start()
			kills++
		}
		mu.Lock()
		if done = taken == senders*each; done {
			t.Logf("%d calls failed, and %d letters came again after %d kills", failed, repeats, kills)
		}
		mu.Unlock()
	}
}
