package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// Six of seven prevote for a successor, but do not decide. Three of them then lose their disks, and vote only once the seventh has sealed too.
func TestAMemberThatMissedTheSealDoesNotStopAHandoverForGood(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 1, 7)
	members, away := w.nodes[7:13], w.nodes[13]
	w.run(10 * time.Second)
	first := w.status(away).Ref
	var backups []*kv.Memory
	for _, n := range members[:3] {
		backups = append(backups, n.store.Clone())
	}
	away.machine = nil
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
		ballot, ok := m.(*peer.Ballot)
		return !ok || ballot.Message.Precommit == nil
	}
	w.turn(members[5], core.Leave{})
	if w.run(10 * time.Second); w.status(members[3]).Ref != first {
		t.Fatal("they have decided")
	}
	for i, n := range members {
		if i < len(backups) {
			n.store = backups[i]
		}
		w.start(n)
	}
	w.run(10 * time.Second)
	w.pass = nil
	w.start(away)
	if w.run(2 * time.Minute); w.status(members[3]).Ref == first {
		t.Errorf("with all seven up, it is still %s", w.status(members[3]).Stage)
	}
}
