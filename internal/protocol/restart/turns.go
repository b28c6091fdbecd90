// Package restart has the members of a section take turns at planned restarts.
//
// A restarted member catches up before it signs. While only a few members are silent, all others can do so at once.
// With more, the silent and the restarted together must stay within a third of the roster. Otherwise the restarted wait
// for the silent, and nobody is left to evict them. So a member then waits for its turn.
// It also waits if it would take the quorum from members that are staying, who could then evict nobody.
//
// Turns cost only time. A liar can make a member wait, and the driver limits that.
package restart

import (
	"maps"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

const (
	// LongestWait is when a driver stops without a turn. It lets a whole section restart one member at a time.
	LongestWait = 5 * time.Minute

	askEvery = time.Second
	// A member is silent if it has said nothing for answerWithin, and has not announced a stop within restartWithin.
	// Without that exception, members that are all shut down together would wait for each other.
	answerWithin  = 2 * askEvery
	restartWithin = 5 * time.Second

	// leastQuorum is that of the smallest section. If fewer members stay, no eviction can keep the section running.
	leastQuorum = 2*chain.LeastMembers/3 + 1
)

// Turns is one node's part.
type Turns struct {
	env   *env.Env
	atlas *atlas.Atlas

	state  peer.StopState // never Recovering, which the node finds out from its membership
	queued time.Time
	logged bool
	words  map[quorum.PublicKey]word
	timer  env.Timer
}

// word is the last that a member has said.
type word struct {
	state peer.StopState
	at    time.Time
}

// New returns the part.
func New(e *env.Env, a *atlas.Atlas) *Turns {
	return &Turns{env: e, atlas: a, words: map[quorum.PublicKey]word{}}
}

// MayStop reports whether the node's turn has come.
func (t *Turns) MayStop() bool { return t.state == peer.Going }

// Queue asks for a turn. A node that has no seat, or is not sure of its disk, is no loss to its section.
func (t *Turns) Queue(sure bool) {
	switch {
	case t.state != peer.Staying:
	case !sure || !t.atlas.Seated():
		t.goNow()
	default:
		t.state, t.queued = peer.Queued, t.env.Now
		t.ask()
	}
}

func (t *Turns) ask() {
	t.env.Set(&t.timer, askEvery, t.ask)
	if waited := t.env.Now.Sub(t.queued); waited > answerWithin && !t.logged {
		t.logged = true
		t.env.Log.Warn("many members are down, so this node waits for its turn to stop; SIGINT stops it at once")
	}
	t.env.SendAll(t.atlas.Own().Members, &peer.Stopping{State: peer.Queued, Answer: true})
	t.weigh()
}

func (t *Turns) goNow() {
	t.state = peer.Going
	t.env.Stop(&t.timer)
	if own := t.atlas.Own(); own.Roster.Has(t.env.Self.Key) {
		t.env.SendAll(own.Members, &peer.Stopping{State: peer.Going})
	}
}

// Stopping takes a member's word, and answers it if asked to.
func (t *Turns) Stopping(from quorum.PublicKey, m *peer.Stopping, sure bool) {
	roster := t.atlas.Own().Roster
	if !roster.Has(from) {
		return
	}
	if _, known := t.words[from]; !known {
		maps.DeleteFunc(t.words, func(member quorum.PublicKey, _ word) bool { return !roster.Has(member) })
	}
	t.words[from] = word{m.State, t.env.Now}
	if m.Answer {
		answer := &peer.Stopping{State: t.state}
		if t.state == peer.Staying && !sure {
			answer.State = peer.Recovering
		}
		t.env.Send(chain.Contact{Key: from}, answer)
	}
	if t.state == peer.Queued {
		t.weigh()
	}
}

// weigh takes the node's turn if that has come.
func (t *Turns) weigh() {
	roster := t.atlas.Own().Roster
	others, waited := t.count(roster), t.env.Now.Sub(t.queued)
	third := len(roster) - roster.Quorum()
	if others.staying > 0 && waited < answerWithin {
		others.staying += others.silent // This is no stop of the whole section, and their answers may be on their way.
	}
	needed := others.silent+others.ahead >= third && others.staying >= leastStaying(roster)
	switch {
	case others.silent <= roster.Spare() && !needed:
		t.goNow()
	case others.staying == 0 && others.silent-others.stopped <= roster.Spare(): // The whole section is shut down.
		t.goNow()
	case waited < answerWithin: // Answers may be on their way.
	case others.silent-others.interrupted > third: // The section has stopped already, or this node is cut off.
		t.goNow()
	case waited < 2*t.env.Net.Params.Silence:
		// The silent get time to be evicted. That takes a quorum whose members have each stayed up for the silence.
	case others.silent+others.ahead < third:
		t.goNow()
	}
}

// leastStaying is how many members must stay for the section to be worth a wait. The smallest section can evict nobody,
// but it goes on when a member returns, if the waiting node makes up its quorum meanwhile.
func leastStaying(roster quorum.Roster) int {
	if len(roster) == chain.LeastMembers {
		return leastQuorum - 1
	}
	return leastQuorum
}

// tally counts the other members by their last words.
type tally struct {
	silent  int
	ahead   int // are restarting, or have an earlier turn
	staying int

	// These are among the silent, and spoke within the last two silences.
	stopped     int // announced their stop
	interrupted int // answered since the node queued, and may only have a short outage
}

func (t *Turns) count(roster quorum.Roster) (others tally) {
	own := roster.Seat(t.env.Self.Key)
	for seat, member := range roster {
		last := t.words[member]
		switch age := t.env.Now.Sub(last.at); {
		case seat == own:
		case last.state == peer.Going && age < restartWithin:
			others.ahead++
		case age >= 2*t.env.Net.Params.Silence:
			others.silent++
		case age > answerWithin:
			others.silent++
			if last.state == peer.Going {
				others.stopped++
			} else if !last.at.Before(t.queued) {
				others.interrupted++
			}
		case last.state == peer.Recovering, last.state == peer.Queued && seat < own:
			others.ahead++
		case last.state == peer.Staying:
			others.staying++
		}
	}
	return others
}
