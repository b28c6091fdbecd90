package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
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

// Each member that a reader calls runs a round for its letters, which would only make the answer later.
func TestAReaderThatWaitsForItsMarksReadsFromNoFurtherMembers(t *testing.T) {
	inWorld(t, func(w *world) {
		w.post("1")
		reader, members := w.connected(client.Config{Secret: bob()}), w.members(bob())
		var reads atomic.Int64
		w.do(func() {
			for _, member := range members {
				member.conduct = func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
					switch request.(type) {
					case call.Marks:
						time.Sleep(12 * time.Second)
					case call.Read:
						reads.Add(1)
					}
					honest(request, emit)
				}
			}
		})
		if w.expect(first(1, reader.Receive(w.within(15*time.Second))), "1"); reads.Load() > 1 {
			w.Errorf("it has read from %d members", reads.Load())
		}
	})
}
