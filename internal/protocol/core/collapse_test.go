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

// Each test here is of one way in which a late answer on full machines made more work, and so made the next answer later still.

// busyTimeout is how long a busy member waits for anything.
var busyTimeout = load.Timeout(2 * load.Busy)

// runStrained is runBusy for several nodes, whose frames each wait so long.
func (w *network) runStrained(wait, d time.Duration, nodes ...*node) {
	for end := w.now.Add(d); w.now.Before(end); w.run(min(end.Sub(w.now), timeout/2)) {
		for _, n := range nodes {
			n.waited = wait
			for range 20 {
				w.send(n.Key, n.Key, &peer.Pong{})
			}
		}
	}
}

// runRelieved lets some nodes' frames wait no longer.
func (w *network) runRelieved(d time.Duration, nodes ...*node) {
	w.runStrained(time.Microsecond, d, nodes...)
}

// The leader holds all the calls, until the member leaves it. The deputy has no room either, and would become late if it were given them all at once.
func TestABusyMemberMovesItsBacklogToAnotherLeaderALittleAtATime(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, member := w.nodes[0], w.nodes[2]
	w.stall(peer.Full)
	w.runBusy(member, 2*time.Second)
	ids := w.burst(member, 200, 3)
	w.run(0)
	moved := record[*peer.Forward](w, member)
	for start := w.now; w.status(member).Leader == leader.Key; w.runBusy(member, timeout) {
		if w.now.Sub(start) > 30*time.Second {
			t.Fatal("the member has not left its leader")
		}
	}
	if w.runBusy(member, 2*busyTimeout); len(*moved) == 0 || len(*moved) > 30 {
		t.Errorf("it gave the deputy %d of %d calls within two timeouts", len(*moved), len(ids))
	}
	w.pass = nil
	if w.runRelieved(30*time.Second, member); having[call.Delivered](w, ids) != len(ids) {
		t.Errorf("%d of %d calls were served within 30 s of the end of the load", having[call.Delivered](w, ids), len(ids))
	}
}

// The leader has one of the member's calls accepted while another waits. In the second case so has a fellow member, a little later.
func TestAnotherMembersCertificateDoesNotEraseWhatALeaderHasServed(t *testing.T) {
	t.Parallel()
	for _, another := range []bool{false, true} {
		w := newNetwork(t, 1)
		leader, member, other := w.nodes[0], w.nodes[2], w.nodes[3]
		w.pass = dropping[*peer.Forward]()
		lost := w.post(member)
		w.pass = nil
		w.post(member)
		if w.run(0); another {
			request := call.Send{Messages: w.between(application("sender", 0), application("recipient", 3), 1000).write(1, 1)}
			forward := record[*peer.Forward](w, member)
			pass := w.pass
			w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
				return pass(from, to, m) && !is[*peer.Forward](m)
			}
			id := w.call(member, request)
			w.pass = nil
			w.send(member.Key, other.Key, (*forward)[0])
			if w.run(0); !has[call.Accepted](w, id) {
				t.Fatal("the other member did not serve the call")
			}
		}
		if w.run(2 * timeout); w.outcome(lost) != nil || w.status(member).Leader != leader.Key {
			t.Errorf("with another's certificate %v: the leader lost its place, or the call got: %v", another, w.outcome(lost))
		}
	}
}

// A client that is kept waiting has calls open at over a third of the members. Their early turns are due after 20.4 s, and their others 3 s later.
func TestBusyMembersDoNotAllOfferEveryMessageWhoseReceiptIsOnlyLate(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	members, offers := w.nodes[1:seats], 0
	w.runStrained(2*load.Busy, 2*time.Second, members...)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if isOffer(m) && among(members, from.Key) {
			offers++
		}
		return parcelIn(m) == nil
	}
	var ids []call.ID
	for i := range 20 {
		request := call.Send{Messages: w.between(application("sender", 0), application("recipient", 3), 1000+i).write(1, 1)}
		for _, member := range members {
			ids = append(ids, w.call(member, request))
		}
	}
	if w.runStrained(2*load.Busy, 23*time.Second, members...); offers > 2*len(members) || having[call.Accepted](w, ids) != len(ids) {
		t.Errorf("%d members made %d offers before their turns began, and %d calls were accepted", len(members), offers, having[call.Accepted](w, ids))
	}
}

// This guards the limit on those offers. The leader has everything accepted, and carries nothing.
func TestALeaderThatSitsOnAcceptedMailDelaysNoneBeyondItsDeadlineAtBusyMembers(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	leader, member, members := w.nodes[0], w.nodes[2], w.nodes[1:seats]
	w.runStrained(2*load.Busy, 2*time.Second, members...)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool { return from != leader || parcelIn(m) == nil }
	ids := w.burst(member, 40, 3)
	if w.runStrained(2*load.Busy, 30*time.Second, members...); having[call.Delivered](w, ids) != len(ids) {
		t.Errorf("%d of %d calls were served", having[call.Delivered](w, ids), len(ids))
	}
}

func TestABusyMemberOffersOnlyAFewOutboxesInItsTurn(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	coordinator, member := w.nodes[0], w.nodes[2]
	w.runStrained(2*load.Busy, 2*time.Second, w.nodes[1:seats]...)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return parcelIn(m) == nil }
	w.burst(coordinator, 40, 3)
	for w.status(member).Counters.Takeovers == 0 && w.status(member).OldestHeld < time.Minute {
		w.runStrained(2*load.Busy, timeout, w.nodes[1:seats]...)
	}
	if got := w.status(member).Counters.Takeovers; got == 0 || got > 12 {
		t.Errorf("it offered %d of the 40 outboxes that their coordinator was offering too", got)
	}
}

func TestABusyCoordinatorOffersEverMoreRarely(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	coordinator := w.nodes[0]
	w.runBusy(coordinator, 2*time.Second)
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return parcelIn(m) == nil }
	id := w.post(coordinator)
	if w.runBusy(coordinator, 20*busyTimeout); w.status(coordinator).Counters.Retries > 8 {
		t.Errorf("it made %d offers in 20 timeouts", w.status(coordinator).Counters.Retries)
	}
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return parcelIn(m) == nil || !among(w.nodes[1:seats], from.Key)
	}
	if w.runRelieved(25*time.Second, coordinator); w.outcome(id) != nil {
		t.Errorf("after the load had ended: %v", w.outcome(id))
	}
}

// The source's own frames wait only a little, as a follower's do on a full machine. All the answers to its questions are late.
func TestAMemberOfAFullMachineDoesNotAskEverMoreWidelyForMembersThatItKnows(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	source, narrow, wide := w.nodes[0], 0, 0
	w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return parcelIn(m) == nil }
	w.post(source)
	w.run(3 * timeout) // it finds the members
	w.runStrained(load.Busy/2, 2*time.Second, source)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if packet, ok := m.(*peer.Packet); ok && from == source && parcelIn(m) == nil && len(packet.Body) > 0 && packet.Hops == 1 {
			if narrow++; packet.Attempt > 0 {
				narrow, wide = narrow-1, wide+1
			}
		}
		return parcelIn(m) == nil
	}
	w.delays = func(from *node, to quorum.PublicKey) []time.Duration {
		if to == source.Key && !among(w.nodes[:seats], from.Key) {
			return []time.Duration{8 * time.Second}
		}
		return []time.Duration{0}
	}
	if w.runStrained(load.Busy/2, 2*time.Minute, source); wide > seats {
		t.Errorf("in two minutes it sent %d copies of wide questions, and %d of narrow ones", wide, narrow)
	}
}

// Half of the section is cut off. Whatever each member admits meanwhile is let go at the same moment when it is back.
func TestMembersDoNotEachFillAWindowWhileTheirSectionHasNoQuorum(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	member, away := w.nodes[1], w.nodes[2:seats]
	w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool {
		return !among(away, from.Key) && !among(away, to)
	}
	w.burst(w.nodes[0], 100, 3) // so that the leader's window is full
	before := w.status(member).Held
	w.run(0)
	before = max(before, w.status(member).Held)
	var ids []call.ID
	for range 60 {
		ids = append(ids, w.post(member))
		w.run(timeout / 2)
	}
	if took := w.status(member).Held - before; took > 12 {
		t.Errorf("the member admitted %d of its %d calls by itself", took, len(ids))
	}
	w.pass = nil
	if w.run(10 * time.Second); having[call.Delivered](w, ids) != len(ids) {
		t.Errorf("%d of %d calls were served within 10 s of the healing", having[call.Delivered](w, ids), len(ids))
	}
}

// The leader gets to each of the member's frames 8 s late, and runs rounds all the while.
func TestABusyMemberStaysWithALeaderThatIsAtWorkButFarBehind(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	leader, member := w.nodes[0], w.nodes[2]
	w.runBusy(member, 2*time.Second)
	w.delays = func(from *node, to quorum.PublicKey) []time.Duration {
		if from == member && to == leader.Key {
			return []time.Duration{8 * time.Second}
		}
		return []time.Duration{0}
	}
	left := 0
	for range 40 {
		w.post(leader)
		w.post(member)
		if w.runBusy(member, timeout); w.status(member).Leader != leader.Key {
			left++
		}
	}
	if left > 0 {
		t.Errorf("it followed another member for %d s of 40", left)
	}
}

// No member's answer arrives, so the handover's leader goes on asking.
func TestAHandoversLeaderAsksLessOftenOnFullMachines(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	members, asked := w.nodes[:seats], 0
	w.runStrained(load.Busy/2, 4*time.Second, members...)
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Prepare](m) && to == members[seats-1].Key {
			asked++
		}
		return !is[*peer.Ready](m)
	}
	w.turn(members[seats-1], core.Leave{})
	if w.runStrained(load.Busy/2, 20*time.Second, members...); asked == 0 || asked > 20 {
		t.Errorf("a member was asked %d times in 20 s", asked)
	}
}

// Followers wait only a little for their CPU. Yet each step of the agreement comes 1.5 s late, as a leader's does there.
func TestAHandoverEndsThoughItsLeadersAreFarBehindOnFullMachines(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0).warm()
	members, before := w.nodes[:seats], w.status(w.nodes[0]).Ref
	w.runStrained(load.Busy*3/4, 4*time.Second, members...)
	w.delays = func(*node, quorum.PublicKey) []time.Duration { return []time.Duration{1500 * time.Millisecond} }
	w.turn(members[seats-1], core.Leave{})
	start := w.now
	for w.status(members[0]).Ref == before && w.now.Sub(start) < 5*time.Minute {
		w.runStrained(load.Busy*3/4, time.Second, members...)
	}
	if took := w.now.Sub(start); took > 30*time.Second {
		t.Errorf("the handover took %v", took)
	}
}
