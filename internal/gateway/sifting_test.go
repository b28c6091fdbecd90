package gateway

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/mail"
)

// The webhook refuses the first letter, which another program has discarded.
func TestALetterThatIsDiscardedElsewhereStopsBeingRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog(maxHeld, func(context.Context, []mail.Stream) (map[mail.Stream]uint64, error) {
			return map[mail.Stream]uint64{{}: 1}, nil
		}, slog.New(slog.DiscardHandler))
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		go b.keepSifting(ctx)
		go func() {
			for number := range uint64(2) {
				b.add(ctx, &client.Letter{Position: mail.Position{Number: number + 1}})
			}
		}()
		var taken []uint64
		_ = b.offer(ctx, func(_ context.Context, letter *client.Letter) (bool, error) {
			if letter.Position.Number > 1 {
				taken = append(taken, letter.Position.Number)
			}
			return letter.Position.Number > 1, nil
		})
		if !slices.Equal(taken, []uint64{2}) {
			t.Errorf("the webhook has taken %v", taken)
		}
	})
}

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
	synctest.Test(t, func(t *testing.T) {
		r, d := newReading(), &lessor{offered: make(chan *lease)}
		go func() {
			for t.Context().Err() == nil {
				r.whileListed(d.lend)(t.Context(), new(client.Letter), nil)
			}
		}()
		lends := func() bool {
			synctest.Wait()
			return len(d.borrow(expired(errNoReceiptYet), 1, time.Minute)) > 0
		}
		synctest.Wait()
		resume := r.suspend()
		r.refuse()
		if lends() {
			t.Error("it lends a letter")
		}
		resume()
		if !lends() {
			t.Error("once it is added again, it lends none")
		}
	})
}
