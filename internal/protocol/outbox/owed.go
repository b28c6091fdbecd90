package outbox

import (
	"maps"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

// A loaded member demotes a leader that gives it no turn for leaderTimeout, and then serves the send itself. Long runs
// can keep a small window shut for longer than that. So each member is owed one admission in every owedEvery, even
// beyond the window. That costs less than a round of the member's own.
const owedEvery = leaderTimeout / 2

// admitOwed admits a forwarded send that has queued for owedEvery, once its member has had no admission for as long.
func (ad *admission) admitOwed(s *send) {
	if s.state != queued {
		return
	}
	_, serving := ad.Atlas.Serving()
	owed := ad.Leaders.Leads() && ad.Env.Now.Sub(ad.admittedAt[s.via]) >= owedEvery
	if !owed || !serving || ad.limits.blocked(s.delivery, true) {
		ad.OnTheSecond(&s.timer, func() { ad.admitOwed(s) })
		return
	}
	ad.limits.queue.remove(s.delivery)
	ad.take(s.delivery)
}

func (ad *admission) shed() {
	maps.DeleteFunc(ad.admittedAt, func(_ quorum.PublicKey, at time.Time) bool { return ad.Env.Now.Sub(at) >= owedEvery })
}
