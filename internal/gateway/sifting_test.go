package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// The first offer waits an hour for a Retry-After, and then fails.
func TestARetryAfterIsServedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, calls := &backlog{arrived: make(chan client.Letter, 1)}, 0
		b.arrived <- client.Letter{}
		ctx, cancel := context.WithTimeout(t.Context(), maxRetryAfter+lastPause+time.Second)
		defer cancel()
		_ = b.offer(ctx, func(context.Context, *client.Letter) (bool, error) {
			calls++
			if calls == 1 {
				time.Sleep(maxRetryAfter)
			}
			return calls > 1, nil
		})
		if calls != 2 {
			t.Error("the letter is not offered again in time")
		}
	})
}

func TestAGatewayThatIsNotListedLendsNothing(t *testing.T) {
	g := open(t, offline(t))
	synctest.Test(t, func(t *testing.T) {
		g.leaseOut(t, client.Letter{})
		lends := func() bool {
			synctest.Wait()
			leases, _ := g.jobs.borrow(expired(errNoReceiptYet), 1, time.Minute)
			return len(leases) > 0
		}
		resume := g.reading.suspend()
		g.reading.refuse()
		if lends() {
			t.Error("it lends a letter")
		}
		resume()
		if !lends() {
			t.Error("once it is added again, it lends none")
		}
	})
}

// The letter that waits for room is discarded meanwhile.
func TestALetterThatWaitsForRoomIsDiscardedToo(t *testing.T) {
	numbered := func(number int) *client.Letter {
		return &client.Letter{Position: mail.Position{Number: uint64(number)}}
	}
	t.Run("for an event stream", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			b := newMailbox()
			go func() {
				for i := range maxUnacknowledged + 2 {
					_ = b.add(t.Context(), numbered(i+1))
				}
			}()
			synctest.Wait()
			b.gone.note([]client.Span{{To: maxUnacknowledged + 1}})
			b.remove(func(l heldLetter) bool { return b.gone.has(l.Letter) })
			synctest.Wait()
			if left, _ := b.after(0); len(left) != 1 || len(b.room) != 1 {
				t.Errorf("%d letters take room for %d, want only the last", len(left), len(b.room))
			}
		})
	})
}
