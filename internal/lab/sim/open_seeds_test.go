package sim_test

import (
	"testing"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/lab/sim"
)

// violationOf runs a seed as the campaign draws it, and returns the check that failed, if any.
func violationOf(seed uint64) error {
	violation := sim.Random(seed, sim.Draw{}).Violation
	return knownbug.If(violation != nil, "%v", violation)
}

// After a merge, a member holds a flood in its box, in the retained log and among the kept bodies.
func TestAMergeLeavesNoThirdCopyOfMail(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "HG120", "on disk beyond what honest mail", violationOf(702188))
}

// The twin of an anchor gets the other members' connections, and the original falls behind.
func TestTheSeedInWhichAnAnchorFellBehindItsTwin(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "HG121", "anchor .* is still at key", violationOf(702195))
}
