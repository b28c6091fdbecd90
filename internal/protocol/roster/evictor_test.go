package roster

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

func TestNoEvictionWaitsWhileARestartWould(t *testing.T) {
	for seats := 1; seats <= quorum.MaxSeats; seats++ {
		roster := make(quorum.Roster, seats)
		if wait := EvictionWindow(roster, roster.Spare()+1, time.Minute); wait != 0 {
			t.Errorf("a section of %d waits %v with %d members lost", seats, wait, roster.Spare()+1)
		}
	}
}

// The simulator takes its patience from EvictionWindow, and so would not notice if that grew.
func TestNoEvictionWaitsOverEightMinutes(t *testing.T) {
	for seats := 1; seats <= 30; seats++ {
		if wait := EvictionWindow(make(quorum.Roster, seats), 0, 30*time.Second); wait > 8*time.Minute {
			t.Errorf("a section of %d waits %v", seats, wait)
		}
	}
}
