package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// scarceCPU is a utilization at which every wait that saves CPU is in force.
const scarceCPU load.Utilization = 50

func (w *network) utilize(busy load.Utilization, nodes ...*node) {
	for _, n := range nodes {
		w.turn(n, core.Utilized{Busy: busy})
	}
}

// keepUtilized gives a node the network's utilization as often as a driver would.
func (w *network) keepUtilized(n *node) {
	if w.busy > 0 && w.now.Sub(n.gauged) >= core.UtilizedEvery {
		n.gauged = w.now
		n.machine.Step(w.now, core.Utilized{Busy: w.busy})
	}
}

func TestBatchesFollowUtilization(t *testing.T) {
	t.Parallel()
	count := func(level load.Utilization, within time.Duration, busy func(w *network) []*node) int {
		w, leader := newLopsidedNetwork(t)
		w.utilize(level, busy(w)...)
		w.post(leader)
		w.run(timeout)
		proposals := record[*peer.Propose](w, leader)
		var calls []call.ID
		for range 60 {
			calls = append(calls, w.post(leader))
			w.run(50 * time.Millisecond)
			if due := len(calls) - int(within/(50*time.Millisecond)); due >= 0 && w.outcome(calls[due]) != nil {
				t.Fatalf("at %d%%, after %v call %d has: %v", level, within, due, w.outcome(calls[due]))
			}
		}
		return rounds(*proposals)
	}
	const prompt = 700 * time.Millisecond
	calm := count(0, prompt, func(*network) []*node { return nil })
	if liar := count(50, prompt, func(w *network) []*node { return w.nodes[1:2] }); liar != calm {
		t.Errorf("one member's word made %d rounds of %d", liar, calm)
	}
	all := func(w *network) []*node { return w.nodes }
	if some, half := count(30, prompt, all), count(50, 750*time.Millisecond, all); max(some, half) > calm*2/3 {
		t.Errorf("machines that are half busy made %d rounds, those at 30%% made %d, and idle ones %d", half, some, calm)
	}
}

// A fellow can feign a delay, so a machine with CPU to spare must not believe one.
func TestADelayOnTheWayIsLagOnlyOnAFullMachine(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		busy   load.Utilization
		from   int
		counts bool
	}{{95, 1, true}, {80, 1, false}, {95, seats, false}} {
		w := newNetwork(t, 1).warm()
		n := w.nodes[0]
		w.utilize(c.busy, n)
		for range 20 {
			w.turn(n, core.Frame{From: w.nodes[c.from].Key, Data: peer.Encode(&peer.Ping{}), Queued: time.Second})
		}
		if lag := w.status(n).Lag; (lag > load.Busy) != c.counts || !c.counts && lag > load.Calm {
			t.Errorf("%+v: the lag is %v", c, lag)
		}
	}
}

func TestAStragglerCostsAListOnlyWithCPUToSpare(t *testing.T) {
	t.Parallel()
	for _, busy := range []load.Utilization{0, 50} {
		w := newNetwork(t, 0).warm()
		leader := w.nodes[0]
		w.utilize(busy, w.nodes...)
		certificate := func() quorum.Certificate {
			id := w.post(leader)
			w.run(timeout / 2)
			for _, event := range w.events[id] {
				if accepted, ok := event.(call.Accepted); ok && w.outcome(id) == nil {
					return accepted.Attestation.Certificate
				}
			}
			t.Fatalf("the call got %v", w.events[id])
			return quorum.Certificate{}
		}
		for range 4 {
			certificate()
		}
		straggler := w.nodes[1]
		if before := certificate(); !before.Joint || !before.Signers.Has(1) {
			t.Fatalf("the usual certificate is %+v", before)
		}
		w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
			return from != straggler || !is[*peer.Vote](m)
		}
		if joint := certificate().Joint; joint != (busy > 0) {
			t.Errorf("at %d%%, its first certificate without the straggler is joint: %v", busy, joint)
		}
		if !certificate().Joint {
			t.Errorf("at %d%%, the straggler cost a second round its joint signature", busy)
		}
	}
}

func TestALeaderOnAMachineThatOthersKeepBusyPassesTheLeadOn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		voters  load.Utilization
		machine core.Utilized
		yields  bool
	}{
		"busier than the voters'": {30, core.Utilized{Busy: 80, Own: 4}, true},
		"as busy as the voters'":  {75, core.Utilized{Busy: 80, Own: 4}, false},
		"busy with the leader":    {30, core.Utilized{Busy: 80, Own: 50}, false},
	} {
		w := newNetwork(t, 1)
		w.run(20 * time.Second)
		leader := w.node(w.status(w.warm().nodes[0]).Leader)
		w.utilize(c.voters, w.nodes...)
		w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
			follower := among(w.nodes[seats+2:], from.Key)
			if is[*peer.Barred](m) || is[*peer.Ping](m) && follower && among(w.nodes[:seats], to) {
				t.Errorf("%s: a %T was sent", name, m)
			}
			return true
		}
		for range 30 {
			id := w.post(w.nodes[seats-1])
			w.turn(leader, c.machine)
			if w.run(timeout / 2); w.outcome(id) != nil {
				t.Fatalf("%s: a call got %v", name, w.outcome(id))
			}
		}
		next := w.status(leader).Leader
		for _, n := range w.nodes[:seats] {
			if got := w.status(n).Leader; got != next || (got != leader.Key) != c.yields {
				t.Errorf("%s: a member follows %v, and %v led", name, got, leader.Key)
			}
		}
	}
}
