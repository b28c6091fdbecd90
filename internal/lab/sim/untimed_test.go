package sim

import (
	"strings"
	"testing"
)

// Seed 211 may end at a late message (journal/bugs/HG74.md). Without that deadline its other checks must hold, until the
// stopped section's key expires.
func TestTheSeedInWhichPowerFailsBesideAStoppedNeighbourIsOnlyLate(t *testing.T) {
	t.Parallel()
	v := Random(211, Draw{Options: Options{noDeadline: true}}).Violation
	if v != nil && !strings.HasSuffix(v.Error(), "has expired, though nothing was wrong") {
		t.Error(v)
	}
}
