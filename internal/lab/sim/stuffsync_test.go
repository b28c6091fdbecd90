package sim

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// Each stuffer offers over 33,000 messages. An account holds 30,000, and the last outbox may go over.
// What a member takes over and passes on is charged to another account, so the honest members' proposals are
// dropped. All that a member holds has then come by syncs, and none of it is delivered before it is counted.
func TestSyncsInTheBackgroundShareOneAllowance(t *testing.T) {
	t.Parallel()
	sections := []Section{{Prefix("0"), 7}, {Prefix("1"), 7}}
	w := New(Setup{Seed: 1, Params: Small(), Sections: sections, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond})
	members := w.ordinary("0")
	w.Run(3 * time.Second) // until the syncs that members start with are over
	w.Attack(attack.StuffSync, members[:2]...)
	for _, n := range members[2:] {
		n.machine = &mole{Machine: n.machine, swallow: func(from quorum.PublicKey, m peer.Message) bool {
			_, proposal := m.(*peer.Propose)
			return proposal && !w.byKey[from].hostile
		}}
	}
	most := 0
	for range 15 * 100 {
		w.Run(10 * time.Millisecond)
		for _, n := range members[2:] {
			status, _ := n.Status()
			most = max(most, status.Held)
		}
	}
	if w.failed() || most < 30_000 || most > 30_000+mail.Window {
		t.Errorf("a member came to hold %d messages, and the checks say %v", most, w.violation)
	}
}
