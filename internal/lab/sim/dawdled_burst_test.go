package sim

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/mail"
)

// One sender posts 2.6 MB at once, which an honest section accepts in 5 s.
func TestABurstIsInTimeBesideADawdlingThird(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes seconds")
	}
	t.Parallel()
	w := New(Setup{
		Seed: 1, Params: Full(), Sections: []Section{{Prefix("*"), 25}}, Anchors: 1, untimed: true,
		Latency: 150 * time.Millisecond, Sync: 40 * time.Millisecond, Options: Options{Ranked: true},
	})
	w.Attack(attack.Dawdle, w.ordinary("*")[:8]...)
	w.Run(10 * time.Second)
	s := w.NewApp(Prefix("*")).Open(w.NewApp(Prefix("*")))
	s.Send(40, mail.MaxPayload)
	if w.Drain(); w.failed() {
		t.Fatal(w.violation)
	}
	slowest := s.Slowest()
	knownbug.Expect(t, "SD6", "a message waited", knownbug.If(slowest > Deadline, "a message waited %v", slowest))
}
