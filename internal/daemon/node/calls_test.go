package node

import (
	"slices"
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
)

func TestAQuestionWhoseClientHasGoneIsNotServed(t *testing.T) {
	cs := newCalls(newInbox())
	cs.start(t.Context(), call.Prove{}).Tell(call.Hangup{})
	waits := cs.start(t.Context(), call.Prove{})
	sends := cs.start(t.Context(), call.Send{})
	sends.Tell(call.Hangup{})
	var served []call.ID
	for _, in := range slices.DeleteFunc(cs.inbox.take(nil), cs.abandoned) {
		if _, hangsUp := in.(core.Call).Request.(call.Hangup); !hangsUp {
			served = append(served, in.(core.Call).ID)
		}
	}
	if !slices.Equal(served, []call.ID{waits.id, sends.id}) {
		t.Errorf("the calls %v are served", served)
	}
}
