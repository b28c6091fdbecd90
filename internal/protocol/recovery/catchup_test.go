package recovery

import (
	"testing"

	"github.com/lanternet/lanternet/quorum"
)

func TestHowManyMembersARestartedOneMustHear(t *testing.T) {
	t.Parallel()
	first := func(count int) quorum.Seats { return 1<<count - 1 }
	for name, c := range map[string]struct {
		unsure, rolledBack int // this member included
		fresh              bool
		mostUnheard        int // of 25, or -1 if to hear all is not enough
	}{
		"a fresh disk needs one of any quorum":   {fresh: true, mostUnheard: 16},
		"a lone restart needs 17 others":         {unsure: 1, mostUnheard: 7},
		"a power cut needs 20 others":            {unsure: 21, mostUnheard: 4},
		"a majority of empty disks counts whole": {unsure: 16, rolledBack: 16, mostUnheard: 0},
		"a quorum of empty disks is too many":    {unsure: 17, rolledBack: 17, mostUnheard: -1},
	} {
		for unheard := range 18 {
			d := doubtful{unheard: first(unheard), unsure: first(c.unsure), rolledBack: first(c.rolledBack)}
			if waits := d.hideQuorum(make(quorum.Roster, 25), c.fresh); waits != (unheard > c.mostUnheard) {
				t.Errorf("%s: with %d unheard, it waits: %v", name, unheard, waits)
			}
		}
	}
}
