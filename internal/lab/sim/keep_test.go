package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
)

// All of one half of a split are reserves, who are cut off just as the key is sealed. So only the
// other half has the state with which they must start, and it must keep that however far it moves on.
func TestOneHalfOfASplitKeepsTheStateOfTheOtherWhileThatIsCutOff(t *testing.T) {
	t.Parallel()
	for _, handovers := range []int{12, 25} {
		t.Run(fmt.Sprint(handovers, " handovers"), func(t *testing.T) {
			t.Parallel()
			params := Small()
			params.Renewal = 2 * time.Minute // as often as under heavy churn
			w := New(Setup{Seed: 1, Params: params, Sections: []Section{{Prefix("0"), 7}}, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond})
			s, member := w.NewApp(Prefix("0")).Open(w.NewApp(Prefix("1"))), w.Nodes()[0]
			var half []*Node
			join := func() { half = append(half, w.JoinUnder(Prefix("1"))) }
			for range w.Network.Params.SplitSeats {
				join()
			}
			listed := func() bool {
				status, _ := member.Status()
				return !slices.ContainsFunc(half, func(n *Node) bool { _, ok := status.Census.Find(n.Contact.Key); return !ok })
			}
			for status := (call.Status{}); (status.Stage != call.Sealed || !listed()) && !w.failed(); status, _ = member.Status() {
				s.Send(1, 100)
				w.Run(20 * time.Millisecond)
			}
			cut := w.Partition(half...)
			w.Await("the split", time.Minute, func() bool { return len(w.Sections()) == 2 })
			w.Run(time.Duration(handovers) * params.Renewal)
			cut.Heal()
			w.Run(time.Minute)
			mustRecover(t, w, s)
		})
	}
}
