package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

func TestExplainFollowsAMessageToTheLeader(t *testing.T) {
	inWorld(t, func(w *world) {
		members, roster := w.members(alice()), w.chain.At("00").Roster
		c := w.connected(client.Config{Secret: alice()})
		waiting := answering[call.Send](call.Waiting{})
		w.do(func() {
			members[0].conduct = func(request call.Request, emit func(call.Event), honest func(call.Request, func(call.Event))) {
				if _, ok := request.(call.Explain); ok {
					emit(call.Explanation{Step: call.Forwarded, Text: "ask the leader", Leader: roster[3]})
					return
				}
				waiting(request, emit, honest)
			}
			members[3].conduct = answering[call.Explain](call.Explanation{Step: call.Queued, Text: "\x1b[2J", Leader: roster[0]})
		})
		s := w.send(c, "hello")
		time.Sleep(time.Second)
		want := []client.Explanation{{Member: roster[0], Step: "forwarded", Text: "ask the leader"}, {Member: roster[3], Step: "queued", Text: "\uFFFD[2J"}}
		if got, err := s.Explain(w.Context()); err != nil || !slices.Equal(got, want) {
			w.Errorf("got %q, %v", got, err)
		}
	})
}
