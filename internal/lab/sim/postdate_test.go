package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/sim"
	"github.com/lanternet/lanternet/internal/protocol/agreement"
)

// All honest clocks are within the skew: those of section 0 are three minutes behind those of section 1.
// The one hostile member leads section 1's handover. It runs the ordinary code with a clock that it has set ahead.
func TestALeaderCannotPostdateAKeyBeyondAnHonestVerifiersClock(t *testing.T) {
	t.Parallel()
	for name, ahead := range map[string]time.Duration{"the leader is honest": 0, "the leader postdates": 5*time.Minute - 5*time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := sim.New(network(sim.Full(), 25, "0", "1"))
			for _, n := range w.Members(first("0")) {
				n.Skew(-3 * time.Minute)
			}
			streams := both(w, "0", "1")
			chat(w, streams, time.Second, time.Second)
			w.Run(10 * time.Minute)

			old := w.Section(first("1"))
			members := w.Members(first("1"))
			order := agreement.Config{Domain: w.Network.Domain, Key: old.Ref.ID, Generation: old.Generation, Roster: old.Roster}
			leader := members[slices.IndexFunc(members, func(n *sim.Node) bool { return n.Contact.Key == old.Roster[order.Leader(0)] })]
			leader.Skew(ahead)
			slices.DeleteFunc(movable(w, members), func(n *sim.Node) bool { return n == leader })[0].Leave()
			w.Await("the handover", time.Minute, func() bool { return w.Section(first("1")).Ref != old.Ref })
			leader.Skew(0)
			w.Run(2 * time.Second)

			sent := w.Now()
			chat(w, streams, time.Second, time.Second)
			w.Run(time.Second)
			for i := 0; i < 600 && streams[0].Pending()+streams[1].Pending() > 0; i++ {
				if w.Run(time.Second); w.Result().Violation != nil {
					t.Fatalf("the key was born %v after the true time: %v", w.Section(first("1")).Birth.Sub(sent).Round(time.Second), w.Result().Violation)
				}
			}
			if took := w.Now().Sub(sent); took > sim.Deadline {
				t.Errorf("the key was born %v after the true time, and the receipts took %v", w.Section(first("1")).Birth.Sub(sent).Round(time.Second), took)
			}
		})
	}
}
