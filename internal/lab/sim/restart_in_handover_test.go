package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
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

// A sealed key signs no mail, so the section must make its next one. Its only neighbour has no quorum meanwhile.
func TestMailIsInTimeThoughPowerFailsInAHandoverBesideAStoppedNeighbour(t *testing.T) {
	t.Parallel()
	sections := []Section{{Prefix("0"), 7}, {Prefix("1"), 7}}
	w := New(Setup{Seed: 1, Params: Small(), Anchors: 1, Latency: 50 * time.Millisecond, Sync: time.Millisecond, Sections: sections})
	s := w.NewApp(Prefix("0")).Open(w.NewApp(Prefix("0")))
	s.Send(5, 100)
	w.Run(10 * time.Second)
	w.Pause(w.ordinary("1")[:3]...)
	members := w.Members(Prefix("0").First())
	w.ordinary("0")[0].Leave()
	sealed := func() int {
		return len(slices.DeleteFunc(slices.Clone(members), func(n *Node) bool {
			status, _ := n.Status()
			return status.Stage != call.Sealed
		}))
	}
	for end := w.now + time.Minute; sealed() < 5; w.Run(time.Millisecond) {
		if w.now > end || w.failed() {
			t.Fatalf("no quorum has sealed the key: %v", w.violation)
		}
	}
	w.PowerOff(members...).For(250 * time.Millisecond)
	s.Send(1, 100)
	w.Await("the receipt", 2*Deadline, func() bool { return s.Pending() == 0 })
	knownbug.Expect(t, "HG74", `^P4 .* sections 0/\S+ to 0`, knownbug.If(w.failed(), "%v", w.violation))
}
