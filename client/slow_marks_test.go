package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/call"
)

// The members are far behind, each further than the last. To ask them again would put them further behind still.
func TestSlowMembersAreNotAskedForTheirMarksOverAndOver(t *testing.T) {
	inWorld(t, func(w *world) {
		c, members := w.connected(client.Config{Secret: alice()}), w.members(alice())
		var asked atomic.Int64
		w.do(func() {
			for seat, member := range members {
				member.conduct = func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
					if _, question := request.(call.Marks); question {
						asked.Add(1)
						time.Sleep(2*time.Second + 25*time.Second*time.Duration(seat)/time.Duration(len(members)))
					}
					honest(request, emit)
				}
			}
		})
		if w.delivered(w.send(c, "hello"), 30*time.Second); int(asked.Load()) > 2*len(members) {
			w.Errorf("%d members were asked %d questions", len(members), asked.Load())
		}
	})
}
