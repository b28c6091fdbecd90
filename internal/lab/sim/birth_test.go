package sim

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/successor"
	"github.com/lanternet/lanternet/internal/wire"
)

// The destination's clocks are two minutes ahead of the source's, which is within the skew. One member there,
// as a key's first leader, dates the successor almost five minutes ahead of its fellows' clocks.
func TestALeaderCannotDateAKeyBeyondWhatOtherSectionsAccept(t *testing.T) {
	t.Parallel()
	script := func(ahead time.Duration) func(*testing.T) {
		return func(t *testing.T) {
			sections := []Section{{Prefix("0"), 25}, {Prefix("1"), 25}}
			w := New(Setup{Seed: 1, Params: Full(), Sections: sections, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, untimed: true})
			s := w.NewApp(Prefix("1")).Open(w.NewApp(Prefix("0")))
			for _, n := range w.Members(s.to.Address) {
				n.Skew(2 * time.Minute)
			}
			s.Send(1, 100)
			w.Run(15 * time.Second)
			first := w.Section(s.to.Address)
			z := newMole(w, firstLeader(w, first, 0))
			config := agreement.Config{Domain: w.Network.Domain, Key: first.Ref.ID, Generation: first.Generation, Roster: first.Roster, Secret: z.node.secret}
			z.mute = func(m peer.Message) bool {
				var p successor.Proposal
				if b, ok := m.(*peer.Ballot); ok && ahead > 0 && b.Message.Round == 0 && wire.Decode(b.Message.Value, &p) == nil {
					p.Birth = p.Birth.Add(ahead)
					b.Message.Value = wire.Encode(&p)
					b.Message.Prevote = config.Vote(agreement.Position{Step: agreement.Prevote}, config.Hash(b.Message.Value))
				}
				return false
			}
			w.ordinary("0", z.node)[0].Leave()
			awaitGeneration(w, first.Generation+1, time.Minute)
			z.node.Crash()
			w.Run(time.Second)
			s.Send(1, 100)
			began := w.now
			w.runUntil(10*time.Minute, func() bool { return s.Pending() == 0 })
			if took := w.now - began; took > Deadline || w.failed() {
				t.Errorf("the receipt took %v; the checks say %v", took, w.violation)
			}
		}
	}
	attempt(t, "control", script(0))
	attempt(t, "five minutes ahead", script(5*time.Minute-time.Second))
}
