package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
)

// The restarted sign no mail until the next key, and the liars use up each wait of the handover.
func TestMailIsInTimeThoughAllRestartInAHandoverBesideAHostileThird(t *testing.T) {
	t.Parallel()
	var late error
	for _, seed := range []uint64{7, 32, 35, 31, 26} {
		w := New(Setup{Seed: seed, Params: Full(), Anchors: 1, Latency: 150 * time.Millisecond, Sync: 5 * time.Millisecond, Sections: []Section{{Prefix(""), 25}}})
		s := w.NewApp(Prefix("")).Open(w.NewApp(Prefix("")))
		members := w.ordinary("")
		w.Attack(attack.LieInSync, members[:8]...)
		w.Attack(attack.ClaimBusy, members[:8]...)
		s.Send(5, 100)
		w.Run(20 * time.Second)
		w.Join()
		s.Send(5, 100)
		w.Run(1500 * time.Millisecond)
		w.Kill(members[8:]...).Heal()
		s.Send(1, 100)
		if w.Await("the receipts", 2*Deadline, func() bool { return s.Pending() == 0 }); w.failed() {
			late = fmt.Errorf("seed %d: %w", seed, w.violation)
			break
		}
	}
	knownbug.Expect(t, "SD1", "P4 at", late)
}
