package gateway

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternet/lanternet/client"
)

// The webhook hangs on the letters of twenty strangers, and refuses a friend's once, at each second of their cycle.
func TestARetryWaitsForAtMostOneCallThatHangs(t *testing.T) {
	for _, workers := range []int{1, 2, 8} {
		t.Run(fmt.Sprint(workers), func(t *testing.T) {
			for offset := -firstPause / 2; offset < 2*webhookTime; offset += time.Second {
				synctest.Test(t, func(t *testing.T) {
					calls := callsOfAFriend(t.Context(), workers, 30*time.Minute+offset)
					if len(calls) != 2 || calls[1].Sub(calls[0]) > webhookTime+firstPause {
						t.Errorf("at %v the friend's calls came at %v", offset, calls)
					}
				})
			}
		})
	}
}

func callsOfAFriend(ctx context.Context, workers int, arrival time.Duration) (calls []time.Time) {
	const strangers = 20
	friend := client.Identity{strangers}
	b := &backlog{arrived: make(chan client.Letter, strangers), workers: workers}
	ctx, cancel := context.WithTimeout(ctx, 2*arrival)
	defer cancel()
	for i := range byte(strangers) {
		b.arrived <- client.Letter{From: client.Identity{i}}
	}
	time.AfterFunc(arrival, func() { b.arrived <- client.Letter{From: friend} })
	_ = b.offer(ctx, func(_ context.Context, letter *client.Letter) (bool, error) {
		if letter.From != friend {
			time.Sleep(webhookTime)
			return false, nil
		}
		calls = append(calls, time.Now())
		return len(calls) > 1, nil
	})
	return calls
}

// The webhook takes 2 s to refuse each of twenty strangers, and hangs once on a friend's letter.
func TestALetterThatHasTimedOutOnceWaitsOneRoundOfTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const strangers, refusing = 20, 2 * time.Second
		b := &backlog{arrived: make(chan client.Letter, strangers+1), workers: 2}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		for i := range byte(strangers + 1) {
			b.arrived <- client.Letter{From: client.Identity{i}}
		}
		var calls []time.Time
		_ = b.offer(ctx, func(_ context.Context, letter *client.Letter) (bool, error) {
			if letter.From != (client.Identity{strangers}) {
				time.Sleep(refusing)
				return false, nil
			}
			calls = append(calls, time.Now())
			time.Sleep(webhookTime)
			return len(calls) > 1, nil
		})
		if len(calls) != 2 || calls[1].Sub(calls[0]) > webhookTime+(strangers+1)*refusing {
			t.Errorf("the friend's calls came at %v", calls)
		}
	})
}
