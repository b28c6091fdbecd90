package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// After a split, every member of one half can be a former reserve. They ask each other for the census, and answer
// without it before the nodes that made it can.
func TestANewMemberTakesItsCensusThoughAnAnswerWithoutItComesFirst(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	newcomer, overtaken := w.add(address.Address{}), 0
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		tell, ok := m.(*peer.Tell)
		if !ok || to != newcomer.Key || tell.Census == nil {
			return true
		}
		if _, listed := tell.Census.Find(to); listed {
			bare := *tell
			bare.Census = nil
			w.send(from.Key, to, &bare)
			overtaken++
		}
		return true
	}
	w.startUnder(newcomer, address.Address{}.Prefix(1))
	w.run(time.Minute)
	if stage := w.status(newcomer).Stage; stage != call.Member || overtaken == 0 {
		t.Errorf("it is %s, after %d answers with the census", stage, overtaken)
	}
}
