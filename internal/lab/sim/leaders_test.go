package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/agreement"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// Eight members whose turns to lead follow each other let no round succeed. The first has some others
// seal the key, and from then on mail waits, also if most honest members do not know that it does.
// A leader that shows its proposal to a few keeps the rest from ending the round with a quorum of refusals.
func TestEightBadLeadersInARowDelayNoMessageBeyondItsDeadline(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ closes, proposals int }{{25, 0}, {9, 0}, {25, 9}} {
		t.Run(fmt.Sprintf("%d seal and %d see proposals", c.closes, c.proposals), func(t *testing.T) {
			t.Parallel()
			w, s := sectionsOf25(1, 5, "*", "*", "*")
			key, sent := w.Sections()[0], 0
			config := agreement.Config{Generation: key.Generation, Roster: key.Roster}
			for round := range uint32(8) {
				shown := 0
				newMole(w, w.byKey[key.Roster[config.Leader(round)]]).mute = func(message peer.Message) bool {
					switch m := message.(type) {
					case *peer.Close:
						sent++
						return c.proposals == 0 && (round > 0 || sent > c.closes)
					case *peer.Prepare:
						return c.proposals == 0 && round > 0
					case *peer.Ballot:
						if len(m.Message.Value) > 0 {
							shown++
							return shown > c.proposals
						}
						return m.Message.Step > agreement.Waiting
					case *peer.Vote:
						return sent > 0
					}
					return false
				}
			}
			w.Join()
			w.Await("the request to seal", time.Minute, func() bool { return sent > 0 })
			w.Run(200 * time.Millisecond)
			s.Send(1, 100)
			w.runUntil(2*Deadline, func() bool { return s.Pending() == 0 })
			if t.Log("the message took", s.Slowest()); w.failed() || s.Pending() > 0 {
				t.Errorf("the message has no receipt; the checks say %v", w.violation)
			}
		})
	}
}
