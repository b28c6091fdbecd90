package roster

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

// absences are the handovers that have gone without a member's Ready, since the last that had it.
//
// A member may answer every roll call and sign nothing else. One leader's word cannot show that, since
// it may have left the Ready out. But among over a third of the members there is an honest one, which asked and waited.
type absences struct {
	missed  bool // there has been one, whether or not it counts
	since   time.Time
	leaders []quorum.PublicKey
}

// add notes a handover that lacked the Ready, and whose proposal was certainly this leader's own.
// Leaders who have lost their seats are forgotten, or in time the hostile alone could be enough.
func (a *absences) add(now time.Time, leader quorum.PublicKey, roster quorum.Roster) {
	if a.since.IsZero() {
		a.since = now
	}
	stale := func(old quorum.PublicKey) bool { return old == leader || !roster.Has(old) }
	a.leaders = append(slices.DeleteFunc(a.leaders, stale), leader)
}

// excessive reports whether they are reason to evict the member. They must also have lasted
// for some time, since a short overload can bring many handovers, and make an honest member late for all.
func (a *absences) excessive(now time.Time, roster quorum.Roster, limit time.Duration) bool {
	return len(a.leaders) >= roster.Witnesses() && now.Sub(a.since) >= limit
}
