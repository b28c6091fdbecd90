package core_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
)

// callFrom gives a node one call for each run, in one turn, from a remote host.
func (w *network) callFrom(from int, n *node, runs ...[]mail.Message) (ids []call.ID) {
	var calls []core.Input
	for _, run := range runs {
		w.calls++
		ids, calls = append(ids, w.calls), append(calls, core.Call{ID: w.calls, Host: host(from), Request: call.Send{Messages: run}})
	}
	w.turn(n, calls...)
	return ids
}

// runs returns the first messages of so many new streams to an address that starts with two given bits.
func (w *network) runs(count, length int, bits byte) (runs [][]mail.Message) {
	sender, recipient := application("sender", 0), application("recipient", bits)
	for range count {
		w.calls++
		runs = append(runs, w.between(sender, recipient, int(w.calls)).write(length, 1))
	}
	return runs
}

// runLoaded is runBusy for several nodes, and at any lag.
func (w *network) runLoaded(nodes []*node, waited, d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); w.run(min(end.Sub(w.now), timeout/2)) {
		for _, n := range nodes {
			n.waited = waited
			for range 5 {
				w.send(n.Key, n.Key, &peer.Pong{})
			}
		}
	}
}

// untilAccepted returns how long a call takes to be accepted on full machines, up to five minutes.
func (w *network) untilAccepted(nodes []*node, id call.ID) (took time.Duration) {
	for ; !has[call.Accepted](w, id) && took < 5*time.Minute; took += time.Second {
		w.runLoaded(nodes, 2*load.Busy, time.Second)
	}
	return took
}

func (w *network) passedOver(nodes []*node) (count uint64) {
	for _, n := range nodes {
		count += w.status(n).Counters.LeadersPassedOver
	}
	return count
}

// A client fills its stream's share of the leader with copies of the second message. So the leader returns the first, and the member serves both.
func TestALeaderIsNotBlamedForWhatGoesWithACallThatItHasReturned(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	run := w.runs(1, 2, 3)[0]
	ids := w.callFrom(1, w.nodes[2], append(slices.Repeat([][]mail.Message{run[1:]}, 256), run[:1])...)
	if w.run(5 * time.Second); having[call.Delivered](w, ids) != len(ids) || w.passedOver(w.nodes) > 0 {
		t.Errorf("%d calls were served, and %d leaders passed over", having[call.Delivered](w, ids), w.passedOver(w.nodes))
	}
}

// The member has passed on all of one host's burst before it hears that the leader is full.
func TestABurstAtTheLeaderKeepsNoOtherHostWaitingAtItsMember(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	w.runLoaded(w.nodes, 2*load.Busy, 5*time.Second)
	w.callFrom(1, w.nodes[2], w.runs(60, 50, 0)...)
	w.runLoaded(w.nodes, 2*load.Busy, time.Second)
	if took := w.untilAccepted(w.nodes, w.callFrom(2, w.nodes[2], w.runs(1, 1, 0)...)[0]); took > 20*time.Second {
		t.Errorf("the other host's call took %v", took)
	}
}

// Likewise, but the burst is for a section that is down, and that comes back.
func TestABurstBehindTheBreakerKeepsNoOtherHostWaitingAtItsMember(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	source := w.nodes[:seats]
	w.down(1)
	w.callFrom(1, w.nodes[0], w.runs(1, 100, 3)...)
	w.run(2 * timeout)
	w.runLoaded(source, 2*load.Busy, 5*time.Second)
	w.callFrom(1, w.nodes[2], w.runs(60, 50, 3)...)
	w.runLoaded(source, 2*load.Busy, time.Second)
	id := w.callFrom(2, w.nodes[2], w.runs(1, 1, 3)...)[0]
	for _, n := range w.nodes[seats:] {
		w.start(n)
	}
	if took := w.untilAccepted(source, id); took > 20*time.Second {
		t.Errorf("the other host's call took %v", took)
	}
}

// FuzzCredit has clients call and hang up while the load comes and goes, leaders lie and restart, and a destination goes
// down or merges. Once all that has stopped every call must end, and a burst must again be passed on at once.
func FuzzCredit(f *testing.F) {
	for seed := range uint64(6) {
		f.Add(seed)
	}
	f.Add(uint64(157))
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 2))
		w := newNetwork(t, 1+int(seed%2))
		source, far := w.nodes[:seats], len(w.nodes)/seats-1
		open, waited := map[call.ID]*node{}, time.Duration(0)
		var ids []call.ID
		var writers []*writer
		for i := range 40 {
			writers = append(writers, w.between(application("sender", 0), application("recipient", byte(i%4)), i))
		}
		leaving := false
		for range 80 {
			member := source[random.IntN(seats)]
			switch choice := random.IntN(24); {
			case choice == 0:
				w.start(member)
				for id, n := range open {
					if n == member {
						delete(open, id)
					}
				}
			case choice == 1:
				w.turn(member, core.Lost{Peer: w.status(member).Leader})
			case choice < 5:
				w.stall(peer.Delay(random.IntN(int(peer.Returned))))
			case choice == 5:
				w.pass = dropping[*peer.Forward]()
			case choice == 6:
				w.pass = nil
			case choice == 7 && !leaving:
				w.down(far)
			case choice == 8:
				w.revive()
			case choice == 9 && seed%4 >= 2 && !leaving: // the far section merges with its sibling
				leaving = true
				w.revive()
				w.turn(w.nodes[len(w.nodes)-1], core.Leave{})
				w.turn(w.nodes[len(w.nodes)-2], core.Leave{})
			case choice < 12:
				waited = []time.Duration{0, 2 * load.Calm, 2 * load.Busy}[random.IntN(3)]
			case choice < 15 && len(ids) > 0:
				if id := ids[len(ids)-1-random.IntN(min(len(ids), 10))]; open[id] != nil {
					w.turn(open[id], core.Call{ID: id, Request: call.Hangup{}})
					delete(open, id)
				}
			default:
				for range 1 + random.IntN(8) {
					run := writers[random.IntN(len(writers))].write(1+random.IntN(2)*random.IntN(20), 1)
					for _, id := range w.callFrom(random.IntN(3), member, slices.Repeat([][]mail.Message{run}, 1+random.IntN(2))...) {
						ids, open[id] = append(ids, id), member
					}
				}
			}
			w.runLoaded(source, waited, time.Duration(1+random.IntN(3)*random.IntN(1000))*time.Millisecond)
		}
		w.pass = nil
		w.revive()
		w.runLoaded(source, 0, time.Minute)
		for _, id := range ids {
			if open[id] != nil && !has[call.Delivered](w, id) && !has[call.Refused](w, id) {
				t.Fatalf("call %d to %s has not ended: %v", id, open[id].Endpoint, w.events[id])
			}
		}
		for _, member := range source {
			for bits := range byte(4) {
				ids := w.burst(member, 2, bits)
				if w.run(0); having[call.Accepted](w, ids) != len(ids) || having[call.Waiting](w, ids) > 0 {
					t.Errorf("afterwards %s kept mail for %d waiting: %v", member.Endpoint, bits, w.events[ids[1]])
				}
				w.run(2 * timeout)
			}
		}
	})
}

// revive starts the nodes that are down.
func (w *network) revive() {
	for _, n := range w.nodes {
		if n.machine == nil {
			w.start(n)
		}
	}
}

// On a full machine a turn takes in many things at once. Here one host ends a call and makes another in each.
func TestANewCallTakesNoCreditAheadOfOneThatIsHeld(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	w.stallLeader(peer.Full)
	w.runBusy(member, 2*time.Second)
	var open []call.ID
	for range 2 {
		open = append(open, w.callFrom(1, member, w.runs(1, 1, 3)...)...)
		w.run(0)
	}
	forwards, run := record[*peer.Forward](w, member), w.runs(1, 1, 3)[0]
	w.callFrom(2, member, run)
	for i := range 20 {
		next := core.Call{ID: call.ID(1000 + i), Host: host(1), Request: call.Send{Messages: w.runs(1, 1, 3)[0]}}
		w.turn(member, core.Call{ID: open[i], Request: call.Hangup{}}, next)
		open = append(open, next.ID)
		w.run(0)
	}
	if ahead := slices.IndexFunc(*forwards, func(f *peer.Forward) bool { return f.Messages[0].Stream == run[0].Stream }); ahead != 0 {
		t.Errorf("the call that was held has place %d among %d", ahead, len(*forwards))
	}
}

// A clock may be too coarse to measure the waits of an idle machine.
func TestTheLagFallsAfterAPauseThoughNoFrameWaitsAtAll(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	n, other := w.nodes[0], w.nodes[1]
	hear := func(waited time.Duration) {
		n.waited = waited
		w.send(other.Key, n.Key, &peer.Pong{})
		w.run(0)
		n.waited = 0
		w.run(100 * time.Millisecond)
	}
	hear(10 * time.Second)
	hear(10 * time.Second)
	if got := w.status(n).Lag; got < load.Busy {
		t.Fatalf("after the pause the lag is only %v", got)
	}
	for range 100 {
		hear(0)
	}
	if got := w.status(n).Lag; got > load.Calm {
		t.Errorf("10 s after the pause the lag is %v", got)
	}
}
