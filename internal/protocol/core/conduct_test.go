package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

// followers counts those of some nodes that follow one.
func (w *network) followers(nodes []*node, leader *node) (count int) {
	for _, n := range nodes {
		if w.status(n).Leader == leader.Key {
			count++
		}
	}
	return count
}

// Only one member has clients. The others see as voters that the receipts are not the leader's.
func TestALeaderThatRelaysNothingIsLeftByMembersThatNoClientCalls(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	leader := w.nodes[0]
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool { return from != leader || parcelIn(m) == nil }
	for i := range 30 {
		w.burst(w.nodes[2], 1, byte(1+i%3))
		w.run(timeout)
	}
	if count := w.followers(w.nodes[1:seats], leader); count > 0 {
		t.Errorf("%d members still follow it", count)
	}
}

// It confirms every packet, and drops it. It serves its own section's calls well.
func TestALeaderThatRecordsNothingIsLeftHereAndNextDoor(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	leader, sources := w.nodes[3*seats], []*node{w.nodes[seats], w.nodes[2*seats]}
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		if to != leader.Key || parcelIn(m) == nil {
			return true
		}
		w.send(leader.Key, from.Key, &peer.Confirm{Leader: leader.Key})
		return false
	}
	for i := range 60 {
		from := 1 + i%2
		id := w.callFrom(i, sources[from-1], w.between(application("sender", byte(from)), application("recipient", 3), i).write(1, 1))[0]
		if w.run(timeout * 3 / 4); i > 50 && w.outcome(id) != nil {
			t.Fatalf("message %d still needs an offer", i)
		}
	}
}

// Its turns wait three seconds, and those of the members just so long that they believe a leader that is late.
func TestALeaderWithNoCPUToSpareGivesWayToAMemberThatHasSome(t *testing.T) {
	t.Parallel()
	for waited, stays := range map[time.Duration]bool{load.Busy / 2: false, 2 * load.Busy: true} {
		w := newNetwork(t, 1).warm()
		leader, members := w.nodes[0], w.nodes[1:seats]
		for range 20 {
			w.post(members[0])
			w.runStrained(3*time.Second, timeout/2, leader)
			w.runStrained(waited, timeout/2, members...)
		}
		if count := w.followers(w.nodes[:seats], leader); stays && count < seats || !stays && count > 0 {
			t.Errorf("with the members' turns waiting %v, %d follow the leader", waited, count)
		}
	}
}

func TestAThirdsWordPassesOverNoLeaderAndOneMoreDoes(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 0, 1)
	leader, member := w.nodes[0], w.nodes[realSeats-1]
	word := &peer.Barred{Leader: leader.Key}
	for _, liar := range slices.Repeat(w.nodes[1:9], 2) {
		w.tell(member, liar.Key, word, &peer.Barred{Leader: liar.Key})
	}
	if w.tell(member, secret("stranger").Public(), word); w.passedOver(w.nodes) > 0 {
		t.Fatal("a third has had a member passed over")
	}
	if w.tell(member, w.nodes[9].Key, word); w.status(member).Leader == leader.Key {
		t.Error("the member follows a leader that over a third have left")
	}
}

// The leader serves the sender that is its accomplice, and relays nothing for the other.
func TestALeaderCannotKeepItsPlaceByRelayingForAnAccomplice(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	leader, victim := w.nodes[0], application("sender", 0)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from != leader || parcelIn(m) == nil || parcelIn(m).Stream.Sender != victim.Public()
	}
	const deadline = int(30 * time.Second / timeout) // in rounds
	var sent [][]call.ID
	for i := range 120 {
		to := byte(1 + i%3)
		sent = append(sent, w.burst(w.nodes[2], 1, to))
		w.callFrom(i, w.nodes[2], w.between(application("accomplice", 0), application("recipient", to), i).write(1, 1))
		w.run(timeout)
		if due := len(sent) - deadline; due >= 0 && having[call.Delivered](w, sent[due]) == 0 {
			t.Fatalf("the other sender's message %d has no receipt after 30 s", due)
		}
	}
	knownbug.Expect(t, "LA2", "still follow", knownbug.If(w.followers(w.nodes[1:seats], leader) > 0, "members still follow it"))
}

// They vote at once in one round of ten, so as to be asked, and otherwise as late as the leader will wait for them.
func TestAThirdThatVotesEverLaterDeposesNoHonestLeader(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 0, 1)
	leader, hostile, late := w.nodes[0], w.nodes[1:9], time.Duration(0)
	w.delays = func(from *node, to quorum.PublicKey) []time.Duration {
		if to == leader.Key && slices.Contains(hostile, from) {
			return []time.Duration{20*time.Millisecond + late}
		}
		return []time.Duration{20 * time.Millisecond}
	}
	for i := range 100 {
		if late = min(time.Duration(i)*15*time.Millisecond, 900*time.Millisecond); i%10 == 0 {
			late = 0
		}
		w.burst(w.nodes[10], 1, 0)
		w.run(timeout)
	}
	if count := w.passedOver(w.nodes); count > 0 {
		t.Errorf("the leader was passed over %d times", count)
	}
}

// Clients call one member of 25, so its word alone must do to start the others looking.
func TestALeaderThatSaysToWaitIsLeftByAllThoughClientsCallOneMember(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 0, 1)
	w.stallLeader(peer.Full)
	for range 15 {
		w.post(w.nodes[5])
		w.run(timeout)
	}
	if count := w.followers(w.nodes, w.nodes[0]); count > 0 {
		t.Errorf("%d members still follow it", count)
	}
}

// The leader does well with the real calls among them, and returns those that follow a gap or are forged.
func TestAThirdsTrialsDeposeNoHonestLeader(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 0, 1)
	hostile, honest := w.nodes[1:4], w.nodes[9:]
	for range 8 {
		forged := w.runs(1, 1, 0)[0]
		forged[0].Signature[0]++
		for i, run := range [][]mail.Message{w.runs(1, 1, 0)[0], w.runs(1, 2, 0)[0][1:], forged} {
			for _, n := range honest {
				w.send(hostile[i].Key, n.Key, &peer.Forward{Messages: run, Purpose: peer.Trial}, &peer.Barred{Leader: w.nodes[0].Key})
			}
		}
		w.run(3 * timeout)
	}
	if count := w.passedOver(honest); count > 0 {
		t.Errorf("the leader was passed over %d times", count)
	}
}
