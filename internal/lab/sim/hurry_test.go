package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// Eight members refuse in every round at once, which starts the others' timeouts as early as can
// be. Each honest vote is then needed, also that of a member whose disk is slow.
func TestEagerRefusalsAndOneSlowMemberDelayNoMessageBeyondItsDeadline(t *testing.T) {
	t.Parallel()
	for _, slow := range []time.Duration{0, 300 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(fmt.Sprint("a sync takes ", slow), func(t *testing.T) {
			t.Parallel()
			w, s := sectionsOf25(1, 5, "*", "*", "*")
			key := w.Sections()[0]
			members := w.ordinary("*", firstLeader(w, key, 0))
			for _, n := range members[:8] {
				newMole(w, n).mute = func(message peer.Message) bool {
					if b, ok := message.(*peer.Ballot); ok {
						b.Message = agreement.Message{Status: agreement.Status{Position: agreement.Position{Round: b.Message.Round, Step: agreement.Precommit}}}
					}
					return false
				}
			}
			members[8].SlowDisk(slow)
			w.Join()
			for end := w.now + 2*Deadline; w.Sections()[0].Generation == key.Generation && w.now < end && !w.failed(); w.Run(time.Second) {
				s.Send(1, 100)
			}
			w.Run(5 * time.Second)
			if slowest := s.Slowest(); w.failed() || s.Pending() > 0 || slowest > Deadline {
				t.Errorf("a message took %v, and %d have no receipt; the checks say %v", slowest, s.Pending(), w.violation)
			}
		})
	}
}
