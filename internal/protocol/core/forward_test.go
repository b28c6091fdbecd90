package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestAMemberPassesItsCallsToItsLeader(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	id := w.post(member)
	if w.run(0); !has[call.Accepted](w, id) || w.outcome(id) != nil {
		t.Errorf("the call got %v", w.events[id])
	}
	if w.run(time.Minute); w.status(member).Counters.Rounds > 0 {
		t.Error("the member ran a round")
	}
}

func TestAMemberServesACallThatItsLeaderIgnoresAndThenPassesItOver(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, member := w.nodes[0], w.nodes[2]
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		return to != leader.Key || !is[*peer.Forward](m)
	}
	first := w.post(member)
	if w.run(timeout - time.Millisecond); has[call.Accepted](w, first) {
		t.Error("the member did not wait for its leader")
	}
	if w.run(time.Millisecond); w.outcome(first) != nil {
		t.Fatalf("after a timeout: %v", w.outcome(first))
	}
	second := w.post(member)
	if w.run(0); w.outcome(second) != nil || w.status(member).Leader != w.nodes[1].Key {
		t.Errorf("the next call did not go to the deputy: %v", w.outcome(second))
	}
}

func TestALeaderThatServesAMembersOtherCallsIsNotPassedOver(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	w.pass = dropping[*peer.Forward]()
	lost := w.post(member)
	w.pass = nil
	w.post(member)
	if w.run(2 * timeout); w.outcome(lost) != nil || w.status(member).Leader != w.nodes[0].Key {
		t.Errorf("one lost frame cost the leader its place, or its call: %v", w.outcome(lost))
	}
}

func TestALeaderThatCrashesCostsNoTimeout(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(peer.Message) bool{"before its round": is[*peer.Forward], "after it": is[*peer.Packet]} {
		w := newNetwork(t, 1)
		leader, member := w.nodes[0], w.nodes[2]
		w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool { return !lose(m) }
		id := w.post(member)
		w.run(0)
		leader.machine, w.pass = nil, nil
		w.turn(member, core.Lost{Peer: leader.Key})
		if w.run(timeout / 2); w.outcome(id) != nil {
			t.Errorf("%s: %v", name, w.outcome(id))
		}
	}
}

func TestAMemberCarriesWhatItsLeaderAcceptsAndNeverRelays(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, member := w.nodes[0], w.nodes[3]
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return from != leader || !is[*peer.Packet](m) && (to != member.Key || !is[*peer.Propose](m))
	}
	id := w.post(member)
	if w.run(2 * timeout); w.outcome(id) != nil {
		t.Errorf("after two timeouts: %v", w.outcome(id))
	}
}

func TestAMemberTakesNoCertificateOnItsLeadersWord(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, member, s := w.nodes[0], w.nodes[2], w.writer(0)
	w.pass = dropping[*peer.Forward]()
	id := w.call(member, call.Send{Messages: s.write(1, 1)})
	alone := func(box mail.Box) mail.Attestation {
		a := w.attest(box, &s)
		a.Certificate = w.certify(w.genesis.Secrets(w.genesis.Section(s.stream.Owner(box)).Key)[:1], a.Digest(w.Network))
		return *a
	}
	if w.tell(member, leader.Key, &peer.Accepted{Attestation: alone(mail.Outbox)}, &peer.Delivered{Receipt: alone(mail.Inbox)}); len(w.events[id]) > 0 {
		t.Errorf("the client is told %T", w.events[id][0])
	}
}

// stall has every leader answer forwarded calls with a reason to wait, and do nothing more.
func (w *network) stall(why peer.Delay) {
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		forward, ok := m.(*peer.Forward)
		if ok {
			last := forward.Messages[len(forward.Messages)-1]
			w.send(to, from.Key, &peer.Deferred{Stream: last.Stream, Number: last.Number(), Delay: why})
		}
		return !ok
	}
}

func TestACalmMemberOverrulesALeaderThatSaysToWait(t *testing.T) {
	t.Parallel()
	for why, within := range map[peer.Delay]time.Duration{peer.Slow: timeout, peer.Full: timeout, peer.Blocked: timeout, peer.Crowded: 0, peer.Returned: 0} {
		w := newNetwork(t, 1)
		w.stall(why)
		ids := w.burst(w.nodes[2], 10, 3)
		if w.run(within); having[call.Delivered](w, ids) != len(ids) {
			t.Errorf("told to wait for reason %d, the member had %d calls served in %v", why, having[call.Delivered](w, ids), within)
		}
	}
}

// stallLeader is stall for the first leader alone.
func (w *network) stallLeader(why peer.Delay) {
	w.stall(why)
	stalling := w.pass
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return to != w.nodes[0].Key || stalling(from, to, m)
	}
}

func TestABusyMemberBelievesLeadersButForOneCallIn16Seconds(t *testing.T) {
	t.Parallel()
	for _, why := range []peer.Delay{peer.Full, peer.Blocked} {
		w := newNetwork(t, 1)
		member := w.nodes[2]
		w.stall(why)
		w.runBusy(member, 2*time.Second)
		ids := w.burst(member, 10, 3)
		for i, step := range []time.Duration{15900 * time.Millisecond, 5 * time.Second, 10 * time.Second} {
			want := min(i, 1)
			if w.runBusy(member, step); having[call.Accepted](w, ids) != want {
				t.Fatalf("it has served %d calls, want %d", having[call.Accepted](w, ids), want)
			}
		}
		for _, id := range ids {
			if slices.Contains(w.events[id], call.Event(call.Waiting{Full: true})) != (why == peer.Full) {
				t.Fatalf("for reason %d a client was told %v", why, w.events[id])
			}
		}
	}
}

func TestBusyMembersLeaveALeaderThatGivesThemNoTurn(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]func(*network){
		"it says that it is full": func(w *network) { w.stallLeader(peer.Full) },
		"it blames a destination": func(w *network) { w.stallLeader(peer.Blocked) },
		"it only confirms": func(w *network) {
			w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
				return to != w.nodes[0].Key || !is[*peer.Forward](m)
			}
		},
	} {
		w := newRealNetwork(t, 0, 1)
		member := w.nodes[9]
		stall(w)
		w.runBusy(member, 2*time.Second)
		ids := w.burst(member, 10, 3)
		if w.runBusy(member, 15*time.Second); having[call.Accepted](w, ids) > 0 {
			t.Errorf("%s: the member raced its leader", name)
		}
		if w.runBusy(member, 14*time.Second); having[call.Delivered](w, ids) != len(ids) || w.status(member).Counters.Rounds != 1 {
			t.Errorf("%s: %d calls were served, and the member ran %d rounds", name, having[call.Delivered](w, ids), w.status(member).Counters.Rounds)
		}
	}
}

// The leader takes one of the member's calls in each 10 s, in their order.
func TestABusyMemberWaitsForALeaderThatGivesItItsTurns(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, member := w.nodes[0], w.nodes[2]
	w.stall(peer.Full)
	forwards := record[*peer.Forward](w, member)
	w.runBusy(member, 2*time.Second)
	ids, stalling := w.burst(member, 6, 3), w.pass
	for i := range ids {
		w.runBusy(member, 10*time.Second)
		w.pass = nil
		w.tell(leader, member.Key, (*forwards)[i])
		w.run(0)
		w.pass = stalling
	}
	if w.runBusy(member, 5*time.Second); having[call.Delivered](w, ids) != len(ids) || w.status(member).Counters.Rounds > 0 {
		t.Errorf("%d calls were served, and the member ran %d rounds", having[call.Delivered](w, ids), w.status(member).Counters.Rounds)
	}
}

func TestABusyMemberKeepsItsBacklogFromALeaderThatIsFull(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	w.stallLeader(peer.Full)
	w.runBusy(member, 2*time.Second)
	var ids []call.ID
	for range 100 {
		ids = append(ids, w.post(member))
		w.run(0)
	}
	if forwarded := w.status(member).Counters.Forwarded; forwarded != 2 || having[call.Waiting](w, ids) != len(ids) {
		t.Errorf("it forwarded %d calls, and told %d to wait", forwarded, having[call.Waiting](w, ids))
	}
	// The credit grows again with the next leader, so the backlog takes few rounds.
	w.nodes[0].machine = nil
	w.turn(member, core.Lost{Peer: w.nodes[0].Key})
	if w.runBusy(member, 10*time.Second); having[call.Delivered](w, ids) != len(ids) || w.status(w.nodes[1]).Counters.Rounds > 12 {
		t.Errorf("%d calls were served, in %d rounds", having[call.Delivered](w, ids), w.status(w.nodes[1]).Counters.Rounds)
	}
}

func TestMailBehindAnOpenBreakerUsesNoCreditAndWaitsAtItsMember(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	w.stall(peer.Blocked)
	w.runBusy(member, 2*time.Second)
	blocked := w.burst(member, 3, 3)
	w.run(0)
	w.pass = nil
	blocked = append(blocked, w.burst(member, 100, 3)...)
	other := w.burst(member, 1, 0)
	if w.runBusy(member, 5*time.Second); having[call.Delivered](w, other) != 1 || w.status(member).Counters.Forwarded != 4 {
		t.Errorf("the other call got %v, and %d were forwarded", w.events[other[0]], w.status(member).Counters.Forwarded)
	}
	for _, id := range blocked {
		if !slices.Equal(w.events[id], []call.Event{call.Waiting{}}) {
			t.Fatalf("a client was told %v", w.events[id])
		}
	}
}

func TestABusyMemberGivesItsCallsToTheDeputyOfALeaderThatIsSilent(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	w.runBusy(member, 2*time.Second)
	w.nodes[0].machine = nil
	ids := w.burst(member, 10, 3)
	if w.runBusy(member, 19*time.Second); having[call.Delivered](w, ids) != len(ids) || w.status(member).Counters.Rounds > 0 {
		t.Errorf("%d calls were served, and the member ran %d rounds", having[call.Delivered](w, ids), w.status(member).Counters.Rounds)
	}
}

func TestABusyMemberKeepsTheCallsThatItsLeaderHasNoRoomFor(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	w.stall(peer.Crowded)
	w.runBusy(member, 2*time.Second)
	ids := w.burst(member, 50, 3)
	w.runBusy(member, 15*time.Second)
	if got := w.status(member); got.Held > 0 || got.Counters.Forwarded > 60 {
		t.Errorf("it took %d calls itself, and forwarded %d", got.Held, got.Counters.Forwarded)
	}
	w.pass = nil
	if w.runRelieved(30*time.Second, member); having[call.Delivered](w, ids) != len(ids) {
		t.Errorf("%d calls were served once there was room", having[call.Delivered](w, ids))
	}
}

// Eight of 25 say that their machines are overloaded, answer forwarded calls in the leader's stead, and name one of
// their own as the leader. In the second case they withhold their votes as well.
func TestAThirdCannotDriveOutAnHonestLeader(t *testing.T) {
	t.Parallel()
	for _, vote := range []bool{true, false} {
		w := newRealNetwork(t, 0, 1)
		leader, hostile, honest := w.nodes[0], w.nodes[1:9], w.nodes[9:]
		w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
			switch m := m.(type) {
			case *peer.Vote:
				if slices.Contains(hostile, from) {
					m.Waited = time.Hour
					return vote
				}
			case *peer.Forward:
				for _, liar := range hostile {
					w.send(liar.Key, from.Key, &peer.Confirm{Leader: hostile[0].Key}, &peer.Deferred{Stream: m.Messages[0].Stream, Number: 1, Delay: peer.Returned})
				}
			}
			return true
		}
		for _, n := range honest {
			id := w.post(n)
			if w.run(2 * timeout); w.outcome(id) != nil {
				t.Fatalf("with their votes %v: %v", vote, w.outcome(id))
			}
		}
		for _, n := range honest {
			if status := w.status(n); status.Leader != leader.Key || status.Counters.Rounds > 0 {
				t.Fatalf("with their votes %v, a member has left the leader, or run %d rounds", vote, status.Counters.Rounds)
			}
		}
	}
}

func TestALeaderTakesFromMembersOnlyAndOnlySoMany(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, s := w.nodes[0], w.writer(0)
	forward := &peer.Forward{Messages: s.write(1, 1)}
	if w.tell(leader, secret("stranger").Public(), forward); w.status(leader).Held > 0 {
		t.Error("it took a stranger's")
	}
	if returned := only[*peer.Deferred](w.tell(leader, w.nodes[1].Key, slices.Repeat([]peer.Message{forward}, 300)...)); len(returned) != 300-256 {
		t.Errorf("it returned %d of 300 copies", len(returned))
	}
}

func TestALeaderTakesNoneOfAForwardedRunWithAForgeryInIt(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, s := w.nodes[0], w.writer(0)
	run := s.write(10, 1)
	run[5].Signature[0]++
	if w.tell(leader, w.nodes[1].Key, &peer.Forward{Messages: run}); w.status(leader).Held > 0 {
		t.Errorf("it holds %d messages", w.status(leader).Held)
	}
}

func TestABusyMemberTellsItsClientAtOnceThatItWillBeSlow(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	w.runBusy(w.nodes[2], 2*time.Second)
	if id := w.post(w.nodes[2]); !has[call.Waiting](w, id) {
		t.Error("the client has been told nothing")
	}
}

func TestACallMayOvertakeOneThatGoesThroughAnotherMember(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, s := w.nodes[0], w.writer(0)
	first := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
	id := w.call(leader, call.Send{Messages: s.write(1, 1)})
	w.tell(leader, w.nodes[1].Key, &peer.Propose{Key: w.status(leader).Ref, Items: []peer.Item{first}})
	if w.run(timeout / 2); w.outcome(id) != nil {
		t.Errorf("the call got: %v", w.outcome(id))
	}
}

func TestAResendGetsTheStoredCertificate(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	s := w.writer(0)
	w.down(1)
	request := call.Send{Messages: s.write(1, 1)}
	w.call(w.nodes[0], request)
	if w.run(0); !has[call.Accepted](w, w.call(w.nodes[0], request)) {
		t.Error("it is not accepted at once")
	}
}

func TestACallGoesToTheDeputyWithinATimeoutOfALeadersPowerCut(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	w.run(5 * time.Second)
	w.nodes[0].machine = nil
	ids := w.burst(member, 1, 3)
	if w.run(950 * time.Millisecond); having[call.Accepted](w, ids) != len(ids) || w.status(member).Counters.Rounds > 0 {
		t.Errorf("%d calls were accepted, and the member ran %d rounds", having[call.Accepted](w, ids), w.status(member).Counters.Rounds)
	}
}
