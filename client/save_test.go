package client_test

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain/chaintest"
	"github.com/lanternet/lanternet/client"
)

// crash opens what a kill at this moment would leave of a client.
func (w *world) crash(config client.Config) *client.Client {
	w.Helper()
	left := w.TempDir()
	if err := os.CopyFS(left, os.DirFS(config.Dir)); err != nil {
		w.Fatal(err)
	}
	config.Dir = left
	return w.open(config)
}

func TestSuccessMeansSavedAlsoOffline(t *testing.T) {
	to := client.IdentityOf(bob())
	for name, sendFive := range map[string]func(*world, *client.Client){
		"InALoop": func(w *world, c *client.Client) {
			for range 5 {
				w.send(c, "x")
			}
		},
		"AtOnce": func(w *world, c *client.Client) {
			var group sync.WaitGroup
			for range 5 {
				group.Go(func() { w.send(c, "x") })
			}
			group.Wait()
		},
		"QueuedAndThenSaved": func(w *world, c *client.Client) {
			var last *client.Sending
			for range 5 {
				last, _ = c.Queue(w.Context(), to, []byte("x"))
			}
			if err := last.Save(); err != nil {
				w.Fatal(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				config, members := client.Config{Secret: alice(), Dir: w.TempDir()}, w.members(alice())
				setDead := func(dead bool) {
					w.do(func() {
						for _, n := range members {
							n.dead = dead
						}
					})
				}
				setDead(true)
				c := w.open(config)
				sendFive(w, c)
				restarted := w.crash(config)
				_ = c.Close()
				pending := restarted.Pending()
				if len(pending) != 5 {
					w.Fatalf("%d of 5 have outlasted the crash", len(pending))
				}
				setDead(false)
				w.delivered(pending[4], time.Minute)
				w.expect(w.open(client.Config{Secret: bob()}).Drain(w.within(time.Minute)), "x", "x", "x", "x", "x")
			})
		})
	}
}

// BenchmarkSave times messages to the disk of $TMPDIR. They are held, so it needs no network.
func BenchmarkSave(b *testing.B) {
	const perRecipient = 50_000 // which is within the backlog
	network := chaintest.New(chaintest.Config{Seats: seats, Founded: time.Now()}).Network
	run := func(b *testing.B, goroutines int, send func(*client.Client, client.Identity) (*client.Sending, error)) {
		c, err := client.Open(client.Config{Network: network, Dir: b.TempDir(), Hold: true})
		if err != nil {
			b.Fatal(err)
		}
		var recipients []client.Identity
		for i := range b.N/perRecipient + 1 {
			recipients = append(recipients, client.IdentityOf(secretIn(fmt.Sprintf("%b", i))))
		}
		var sent atomic.Int64
		var group sync.WaitGroup
		b.ResetTimer()
		for range goroutines {
			group.Go(func() {
				for i := int(sent.Add(1)); i <= b.N; i = int(sent.Add(1)) {
					if _, err := send(c, recipients[i/perRecipient]); err != nil {
						b.Error(err)
					}
				}
			})
		}
		group.Wait()
		if err := c.Close(); err != nil {
			b.Error(err)
		}
	}
	payload := make([]byte, 100)
	send := func(c *client.Client, to client.Identity) (*client.Sending, error) {
		return c.Send(b.Context(), to, payload)
	}
	queue := func(c *client.Client, to client.Identity) (*client.Sending, error) {
		return c.Queue(b.Context(), to, payload)
	}
	b.Run("Send", func(b *testing.B) { run(b, 1, send) })
	b.Run("Send/64", func(b *testing.B) { run(b, 64, send) })
	b.Run("Queue", func(b *testing.B) { run(b, 1, queue) })
}

func TestNothingIsSavedInADirectoryThatWasDeleted(t *testing.T) {
	inWorld(t, func(w *world) {
		config := client.Config{Secret: alice(), Dir: w.TempDir()}
		c := w.open(config)
		w.send(c, "before")
		if err := os.RemoveAll(config.Dir); err != nil {
			w.Fatal(err)
		}
		_, err := c.Send(w.Context(), client.IdentityOf(bob()), []byte("after"))
		if err == nil || !strings.Contains(err.Error(), "was deleted") {
			w.Errorf("Send ends with %v", err)
		}
	})
}
