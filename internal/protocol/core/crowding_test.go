package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// One client sends to a section that is down, and hangs up each time. The leader keeps what its member has forwarded.
func TestCallsThatWereHungUpLeaveRoomAtTheLeader(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	w.down(1)
	member, attacker, far := w.nodes[1], application("attacker", 0), application("far", 3)
	w.call(w.nodes[0], call.Send{Messages: w.between(attacker, far, 0).write(200, 1)})
	w.run(2 * time.Second) // the breaker opens
	for i, shape := range [][3]int{{7, 30, mail.MaxPayload}, {31, 1, mail.MaxPayload}, {60, 1, 0}} {
		for range shape[0] {
			w.calls++
			send := call.Send{Messages: w.between(attacker, far, 1+i).write(shape[1], shape[2])}
			w.turn(member, core.Call{ID: w.calls, Host: host(1), Request: send}, core.Call{ID: w.calls, Request: call.Hangup{}})
			w.run(0)
		}
	}
	w.run(time.Minute)
	member.waited = 3 * load.Calm
	for range 100 {
		w.send(member.Key, member.Key, &peer.Pong{})
	}
	w.run(0)
	id := w.call(member, call.Send{Messages: w.between(application("alice", 0), application("bob", 1), 0).write(1, 1)})
	if w.run(5 * time.Second); w.outcome(id) != nil {
		t.Errorf("a minute later, mail for a healthy section got: %v", w.outcome(id))
	}
}

// A client sends one long run to a section that is down, and a moment later another calls a follower.
func TestOneClientCannotDriveOutAnHonestLeader(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	w.delays = func(*node, quorum.PublicKey) []time.Duration { return []time.Duration{50 * time.Millisecond} }
	w.down(1)
	attacker := application("attacker", 0)
	w.call(w.nodes[0], call.Send{Messages: w.between(attacker, application("far", 3), 0).write(100, 1)})
	for i, n := range w.nodes[1:seats] {
		w.call(n, call.Send{Messages: w.between(attacker, application("near", 1), i).write(1, 1)})
	}
	w.run(5 * time.Second)
	for _, n := range w.nodes[1:seats] {
		if status := w.status(n); status.Counters.LeadersPassedOver > 0 {
			t.Errorf("%s has passed over its leader", n.Endpoint)
		}
	}
}
