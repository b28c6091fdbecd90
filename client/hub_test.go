package client_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/client"
	"github.com/lanternet/lanternet/internal/call"
)

func TestSendersGatherAtAHubOnlyWhenItPays(t *testing.T) {
	const ms = time.Millisecond
	lingers := func(reach time.Duration) call.Pace { return call.Pace{Lingers: true, Reach: reach} }
	for name, c := range map[string]struct {
		near, far call.Pace
		dead      bool // the two far ones
		want      int
	}{
		"a central member":            {near: lingers(220 * ms), far: lingers(150 * ms), want: 2},
		"none is central":             {near: lingers(150 * ms), far: lingers(150 * ms)},
		"hardly central":              {near: lingers(220 * ms), far: lingers(200 * ms)},
		"the nearest does not linger": {near: call.Pace{Reach: 220 * ms}, far: lingers(ms)},
		"the hubs fail":               {near: lingers(220 * ms), far: lingers(ms), dead: true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				members := w.members(alice())
				w.do(func() {
					for _, n := range members {
						n.roundTrip, n.pace = 150*ms, c.far
					}
					members[0].roundTrip, members[0].pace, members[1].pace = 10*ms, c.near, lingers(0)
				})
				sender := w.connected(client.Config{Secret: alice()})
				w.delivered(w.send(sender, "looks around"), time.Minute)
				w.do(func() { members[2].frozen, members[3].frozen = c.dead, c.dead })
				w.delivered(w.send(sender, "finds out"), time.Minute)
				before := w.sendsTo(members[c.want])
				w.delivered(w.send(sender, "knows"), time.Minute)
				if w.sendsTo(members[c.want]) != before+1 {
					w.Errorf("the message did not go through seat %d", c.want)
				}
			})
		})
	}
}
