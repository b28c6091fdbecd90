package repair

import (
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/env"
)

const (
	// Following is how many of the first reserves keep up with the mail, so that they can be seated at short notice.
	// To follow needs evidence, which a key's root does not, and most handovers free only one seat.
	Following = 1

	// maxDeferred is how many turns in a row a member lets pass. Each has both sides commit their ledgers.
	maxDeferred = 3

	backgroundEvery = time.Minute
	backgroundFor   = 30 * time.Second
	nudgeEvery      = 5 * time.Second
)

// antiEntropy runs the surveys in the background that make good what faults have left behind.
type antiEntropy struct {
	*view
	surveys *Surveys

	survey     *Survey
	timer      env.Timer
	lastNudge  time.Time
	nudgePause time.Duration
	deferred   int // turns, since the last survey
	room       room
}

// room says whether the node's disk has made it miss mail.
type room uint8

const (
	roomKept room = iota
	roomLacking
	roomRegained // The node has yet to copy what it missed.
)

// noteDisk starts a survey once a disk that was full has room again.
func (a *antiEntropy) noteDisk(full bool) {
	switch {
	case full:
		a.room = roomLacking
	case a.room == roomLacking:
		a.room = roomRegained
		a.start(1)
	case a.room == roomRegained:
		if following := a.atlas.Settled() && a.follows(); !following || a.survey.Complete() {
			a.room = roomKept
		}
	}
}

// rest ends the survey in the background, and schedules the next, with one random member.
func (a *antiEntropy) rest() {
	a.surveys.Stop(a.survey)
	a.survey = nil
	if a.room == roomRegained {
		a.env.Set(&a.timer, beat, func() { a.start(1) })
		return
	}
	a.env.Set(&a.timer, a.env.Jitter(backgroundEvery), func() {
		switch {
		case a.env.Loaded():
			a.rest() // most differences are only on their way, and mail comes first
		case a.atlas.Seated() && a.ledger.Versions.CommitCanWait() && a.deferred < maxDeferred:
			a.deferred++ // mail is reaching the member, so it is unlikely to lack any
			a.rest()
		default:
			a.deferred = 0
			a.start(1)
		}
	})
}

// nudge starts a survey of enough members that one is honest. Under overload
// every node is always a little behind, so nudges that keep coming count for less and less.
func (a *antiEntropy) nudge() {
	since := a.env.Now.Sub(a.lastNudge)
	if since < a.nudgePause || (slices.Contains(a.surveys.running, a.survey) && !a.survey.Complete()) {
		return
	}
	a.nudgePause = min(2*a.nudgePause, backgroundFor)
	if since > 2*a.nudgePause {
		a.nudgePause = nudgeEvery
	}
	a.lastNudge = a.env.Now
	roster := a.atlas.Own().Roster
	need := min(roster.Witnesses(), len(roster)-1)
	if a.env.Loaded() {
		need = min(need, 1) // most differences are only on their way, and to copy them all would hold them up
	}
	a.start(need)
}

func (a *antiEntropy) start(need int) {
	if !a.based() || !a.atlas.Settled() || !a.follows() {
		a.rest()
		return
	}
	if roster := a.atlas.Own().Roster; a.room == roomRegained {
		need = min(roster.Witnesses(), len(roster)-1)
	}
	limit := backgroundFor
	if need == 1 {
		limit = nudgeEvery // one peer may well be dead, and must not keep a nudge waiting
	}
	a.surveys.Stop(a.survey)
	a.survey = a.surveys.start(AntiEntropy, need, false, nil)
	a.env.Set(&a.timer, limit, a.rest)
}

// follows reports whether the node is a member, or near the front of the reserves.
func (a *antiEntropy) follows() bool {
	own := a.atlas.Own()
	place := slices.IndexFunc(own.Nodes(), func(node chain.Node) bool { return node.Key == a.env.Self.Key })
	return place < len(own.Roster)+Following
}
