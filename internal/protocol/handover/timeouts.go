package handover

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/health"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/term"
	"github.com/lanternet/lanternet/quorum"
)

// maxDiskRounds keeps the wait for disks from overflowing.
const maxDiskRounds = 1 << 10

// timeouts lengthens the agreement's timeouts for copying, slow disks and overload, and wakes it when one has run out.
// They decide only how soon a leader is given up, and never what is agreed.
type timeouts struct {
	env    *env.Env
	term   *term.Term
	health *health.Detector

	wake     env.Timer
	slack    time.Duration                  // the highest since mail began to wait
	slow     [quorum.MaxSeats]time.Duration // what each member has said of its disk
	fetching *uint32                        // the round in which the member fetches the reports before the proposal
}

func (o *timeouts) stop() { o.env.Stop(&o.wake) }

// wakeAt has the agreement flushed at some time, unless that is zero.
func (o *timeouts) wakeAt(at time.Time, delay time.Duration) {
	o.stop()
	if at.IsZero() {
		return
	}
	wait := at.Sub(o.env.Now)
	if delay > 0 { // the overload may end sooner
		wait = min(wait, time.Second)
	}
	o.env.Set(&o.wake, wait, o.term.Stir)
}

// restartRound gives the leader its time afresh, as much as the member now allows.
func (o *timeouts) restartRound() {
	o.term.Agreement.Allow(o.margin())
	o.term.Agreement.Restart()
	o.term.Stir()
}

// startFetching notes that the member fetches a large closing state in this round, from those who reported it.
func (o *timeouts) startFetching() { o.fetching = new(o.term.Round()) }

// isFetching reports whether that is so in the present round.
func (o *timeouts) isFetching() bool { return o.fetching != nil && *o.fetching == o.term.Round() }

// endFetching is for when the member holds a quorum's reports.
func (o *timeouts) endFetching() {
	if o.isFetching() {
		o.fetching = nil
		o.restartRound()
	}
}

// stopsMail reports whether mail waits for the handover: this key is sealed, or the handover is hurried.
func (o *timeouts) stopsMail() bool { return o.term.Phase == term.Sealed || o.term.Precopy.Hurried }

// margin is how much longer than usual the agreement waits at each step, for copying and for slow disks.
func (o *timeouts) margin() time.Duration {
	if !o.stopsMail() || o.isFetching() {
		return prepareFor + o.diskWait()
	}
	return o.diskWait()
}

// updateDelay returns how much longer again each step waits while the section is overloaded. The leader queues longer
// for its CPU than a follower does, so a timeout based on the follower's own delay would depose a working leader.
//
// No fixed time is enough for every machine, so the delay grows with each round once an honest leader has surely
// failed. Until then each leader may be hostile, so while mail waits a light load lengthens only the first round.
func (o *timeouts) updateDelay(sealedIn uint32, escalated bool) time.Duration {
	slack, round := o.updateSlack(), o.term.Round()
	first := round == sealedIn && !escalated
	honest := max(int(round)+1-o.term.Roster.Witnesses(), 0)
	light := o.stopsMail() && slack <= load.Timeout(load.Busy)-load.Timeout(0)
	switch {
	case first && light:
		return slack
	case first:
		return 3 * slack // if this leader is given up, every further step goes from each member to each
	case light:
		return slack * time.Duration(honest) / 2
	}
	return slack * time.Duration(2+min(int(round-sealedIn), 4)+honest) / 2
}

// updateSlack returns the slack that the delay goes by. Once mail waits, members have little to do and so feel little,
// while each leader in turn starves. So a member then goes by the highest so far, unless its machine is idle.
// The section's word does not count then, since a hostile third and one busy member can give it.
func (o *timeouts) updateSlack() time.Duration {
	slack := o.env.LoadSlack()
	if !o.stopsMail() {
		return slack
	}
	if !o.env.Lagging() {
		slack = 0
	}
	if o.env.Peak() <= load.Calm {
		o.slack = 0
	}
	o.slack = max(o.slack, slack)
	return max(slack, o.slack/load.Calm*min(o.env.Lag(), load.Calm))
}

func (o *timeouts) noteSlowDisk(seat int, by time.Duration) {
	o.slow[seat] = min(by, maxDiskRounds*load.SlowestDisk)
	if o.term.Agreement != nil {
		o.term.Agreement.Allow(o.margin())
	}
}

// diskWait is how much longer a step takes for slow disks. Those are this member's own, or those of so many members
// that every quorum of working members needs one. A member that went by its quick disk alone would refuse each
// proposal before it came. A third or fewer may be liars, so their word has a bound, which grows with each round.
func (o *timeouts) diskWait() time.Duration {
	t := o.term
	bound := load.SlowestDisk * time.Duration(1+min(t.Round(), maxDiskRounds))
	waits, most := o.slow, min(slices.Max(o.slow[:]), bound)
	for seat := range (o.health.SuspectedSeats() | t.Agreement.Behind()).All() {
		waits[seat] = max(waits[seat], most)
	}
	slices.Sort(waits[:])
	return max(o.ownDiskWait(), waits[len(waits)-t.Roster.Witnesses()])
}

// ownDiskWait is what this node's syncs add beyond its load. A sync that queues for a CPU is slow on any disk.
func (o *timeouts) ownDiskWait() time.Duration {
	return max(o.env.Gauge.Disk(o.env.Now)-o.env.LoadSlack(), 0)
}
