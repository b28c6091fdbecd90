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
	t.Run("for a webhook", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			b := newBacklog(letterOverhead, nil, slog.New(slog.DiscardHandler))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			go func() {
				for i := range 3 {
					_ = b.add(ctx, numbered(i+1))
				}
			}()
			var posted []uint64
			_ = b.offer(ctx, func(_ context.Context, letter *client.Letter) (bool, error) {
				b.gone.note([]client.Span{{To: 2}})
				b.room.Release(heldSize(letter))
				posted = append(posted, letter.Position.Number)
				return true, nil
			})
			if !slices.Equal(posted, []uint64{1, 3}) {
				t.Errorf("the webhook gets %v", posted)
			}
		})
	})
}
