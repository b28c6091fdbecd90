package roster

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

func TestAbsencesCountOnlyUnderOverAThirdOfTheMembers(t *testing.T) {
	t.Parallel()
	roster := quorum.Roster{{0}, {1}, {2}, {3}, {4}, {5}, {6}}
	const former = 9
	for name, c := range map[string]struct {
		leaders   []byte
		gap       time.Duration
		excessive bool
	}{
		"over a third":             {[]byte{0, 1, 2}, time.Hour, true},
		"a third, again and again": {[]byte{0, 1, 0, 1, 0, 1}, time.Hour, false},
		"one of them has gone":     {[]byte{former, 0, 1}, time.Hour, false},
		"in a burst":               {[]byte{0, 1, 2, 3, 4, 5}, time.Minute, false},
	} {
		var a absences
		now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
		for _, leader := range c.leaders {
			now = now.Add(c.gap)
			a.add(now, quorum.PublicKey{leader}, roster)
		}
		if a.excessive(now, roster, time.Hour) != c.excessive {
			t.Errorf("%s: excessive: %v", name, !c.excessive)
		}
	}
}
