package gateway

import (
	"context"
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
		_ = offer(ctx, arrived, func(letter *client.Letter) (bool, error) {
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
