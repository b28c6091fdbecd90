package registrant

import (
	"time"

	"github.com/lanternet/lanternet/internal/protocol/env"
	"github.com/lanternet/lanternet/internal/protocol/term"
)

// A section asks the anchors once in each turn. Turns start at firstTurn, and double with each lap up to lastTurn.
const (
	firstTurn = 400 * time.Millisecond
	lastTurn  = 2 * time.Second
)

// turns spaces out one member's requests. One member's success is enough, and every section asks the same few anchors.
type turns struct {
	env  *env.Env
	term *term.Term

	timer env.Timer
	turn  time.Duration
}

// start has ask run in each of the member's turns, for as long as it reports that there was need.
func (t *turns) start(ask func() (needed bool)) {
	if t.timer.Running() {
		return
	}
	seats := len(t.term.Roster)
	rank := seats // A reserve comes last.
	if seat := t.term.Roster.Seat(t.env.Self.Key); seat >= 0 {
		rank = (seat + int(t.term.Ref.ID[0])) % seats
	}
	t.turn = firstTurn
	t.after(time.Duration(rank)*firstTurn, ask)
}

func (t *turns) after(wait time.Duration, ask func() bool) {
	t.env.Set(&t.timer, wait, func() {
		if needed := ask(); needed {
			lap := t.turn * time.Duration(len(t.term.Roster))
			t.turn = min(2*t.turn, lastTurn)
			t.after(t.env.Jitter(lap+t.env.LoadSlack()), ask)
		}
	})
}

// lapped reports whether the member has had a turn, and is still asking.
func (t *turns) lapped() bool { return t.timer.Running() && t.turn > firstTurn }

func (t *turns) stop() { t.env.Stop(&t.timer) }
