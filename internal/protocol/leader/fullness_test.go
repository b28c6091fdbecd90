package leader_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
)

func TestRoomDecidesTheLeadOnlyWhileAQuorumHasSome(t *testing.T) {
	w := newWorld(t).settled()
	best := w.leaderOf(0)
	for full := range len(w.members) - 1 {
		w.members[(best+full)%len(w.members)].SetFullness(peer.SignsNone)
		w.run(time.Second)
		if leads := w.leaderOf(0) == best; leads == w.members[0].QuorumHasRoom() {
			t.Errorf("with %d full, whether the best placed leads is %v", full+1, leads)
		}
	}
}
