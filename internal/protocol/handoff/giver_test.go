package handoff

import (
	"testing"

	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/quorum"
)

func TestMailIsHandedOffOnlyWhenAQuorumHasLeftTheSameInboxes(t *testing.T) {
	t.Parallel()
	none, one := []stream.Slot{}, make([]stream.Slot, 1)
	for name, c := range map[string]struct {
		left  [][]stream.Slot // by the first members of seven
		taken bool
		kept  int
	}{
		"a quorum has taken all":      {[][]stream.Slot{none, none, none, none, none}, true, 0},
		"one too few has":             {[][]stream.Slot{none, none, none, none}, false, 0},
		"one of the quorum has not":   {[][]stream.Slot{one, none, none, none, none}, false, 0},
		"a third cannot hold it up":   {[][]stream.Slot{one, one, none, none, none, none, none}, true, 0},
		"a third cannot have it drop": {[][]stream.Slot{none, none, one, one, one, one, one}, true, 1},
	} {
		a := &answers{takers: 1<<len(c.left) - 1}
		copy(a.left[:], c.left)
		if left, taken := a.agreed(make(quorum.Roster, 7)); taken != c.taken || len(left) != c.kept {
			t.Errorf("%s: taken is %v, and it keeps %d inboxes", name, taken, len(left))
		}
	}
}
