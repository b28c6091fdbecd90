package client_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// Two of seven members lie, and a third is away and loses the questions that it was asked. The others answer nothing
// meanwhile, as those do that have lost power. The liars give too few words, at once or as late as they may. Then all come back.
func TestLiarsCannotPutOffAClientsNextQuestion(t *testing.T) {
	for _, late := range []time.Duration{0, 900 * time.Millisecond, 6 * time.Second, time.Minute} {
		for _, outage := range []time.Duration{0, 5 * time.Second, 50 * time.Second} {
			t.Run(fmt.Sprint("liars take ", late, " in an outage of ", outage), func(t *testing.T) { outlastLiars(t, late, outage) })
		}
	}
}

// The liars answer just before the client would call another, and the outage ends at any point of its laps.
func TestLiarsGetNoTwoTurnsInARowAtAQuestion(t *testing.T) {
	for outage := 40 * time.Second; outage < 140*time.Second; outage += time.Second {
		t.Run(outage.String(), func(t *testing.T) { outlastLiars(t, 6900*time.Millisecond, outage) })
	}
}

func outlastLiars(t *testing.T, late, outage time.Duration) {
	inWorld(t, func(w *world) {
		members := w.members(alice())
		var back atomic.Bool
		back.Store(outage == 0)
		w.do(func() {
			for seat, n := range members {
				if seat < 2 {
					n.says = func(word *call.Word) bool { word.Past.Top.Rank = 99; return true }
				}
				n.conduct = func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
					switch _, question := request.(call.Marks); {
					case question && seat < 2:
						time.Sleep(late)
						n.gathering(members[:4]...)(request, emit, honest)
					case !question || back.Load():
						honest(request, emit)
					}
				}
			}
		})
		sending := w.send(w.connected(client.Config{Secret: alice()}), "hello")
		time.Sleep(outage)
		back.Store(true)
		w.delivered(sending, 30*time.Second)
	})
}
