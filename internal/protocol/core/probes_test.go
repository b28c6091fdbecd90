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

// These tests are of the rounds that a member runs in its leader's place.

func TestACalmMemberKeepsUpWithItsCallsInItsLeadersPlace(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	w.stall(peer.Blocked)
	for i := range 20 {
		id := w.post(w.nodes[3])
		w.run(timeout)
		if err := w.outcome(id); err != nil {
			t.Fatalf("call %d, after a timeout: %v", i, err)
		}
	}
}

// A source offers a member small mail four times in a timeout, and answers only that member's greetings.
func TestAStandInWhoseVotersHaveQueuesGathersOffersIntoFewRounds(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	source, destination := w.nodes[1], w.nodes[seats:]
	member, answers := destination[2], map[uint64]*peer.Certified{}
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		if greeting, ok := m.(*peer.Greeting); ok && from == member {
			w.send(source.Key, member.Key, answers[greeting.Token])
		}
		return true
	}
	before := w.status(destination[3]).Counters.Recorded
	for token := range uint64(120) {
		s := w.writer(byte(token))
		messages := s.write(1, 1)
		answers[token] = &peer.Certified{Token: token, Messages: messages, Attestation: *w.attest(mail.Outbox, &s)}
		offer := &peer.Parcel{From: source.Contact, Token: token, Stream: s.stream, Number: 1}
		cargo := peer.Cargo{Body: peer.Encode(offer)}
		w.send(source.Key, member.Key, &peer.Packet{Cargo: cargo, To: s.stream.Recipient, Salt: token})
		w.post(w.nodes[0]) // so that the leader is seen to record mail
		w.runStrained(notCalm, timeout/4, destination...)
	}
	if rounds := w.status(member).Counters.Rounds; rounds > 10 {
		t.Errorf("the stand-in ran %d rounds in 30 s", rounds)
	}
	w.runStrained(notCalm, 15*time.Second, destination...)
	if got := int(w.status(destination[3]).Counters.Recorded - before); got != 2*len(answers) {
		t.Errorf("%d of %d messages were recorded", got, 2*len(answers))
	}
}

// The member has missed the voters' new tokens, so they refuse its first proposal.
func TestAProbeThatMustBeMadeAgainWaitsForNoFurtherLeave(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	member := w.nodes[2]
	w.pass = dropping[*peer.Fenced]()
	w.start(w.nodes[3])
	w.run(5 * time.Second)
	w.stall(peer.Blocked)
	id := w.post(member)
	w.runStrained(notCalm, 2*timeout, w.nodes[0], w.nodes[1], w.nodes[3])
	if err := w.outcome(id); err != nil {
		t.Errorf("after two timeouts: %v", err)
	}
}

// behindTwoLiars gives a busy member ten calls and a minute. Its first two leaders tell every call to wait.
func behindTwoLiars(t *testing.T) (w *network, member *node, ids []call.ID) {
	w = restoringNetwork(t, 0, 7)
	w.stall(peer.Full)
	member, stalling := w.nodes[6], w.pass
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		return !among(w.nodes[:2], to) || stalling(from, to, m)
	}
	w.runBusy(member, 2*time.Second)
	ids = w.burst(member, 10, 3)
	w.runBusy(member, time.Minute)
	return w, member, ids
}

func TestABusyMemberLeavesTwoLeadersInARowThatGiveItNoTurn(t *testing.T) {
	t.Parallel()
	w, member, _ := behindTwoLiars(t)
	if among(w.nodes[:2], w.status(member).Leader) {
		t.Error("after a minute it still follows a liar")
	}
}

// The members have asked only the first two candidates to confirm, so they know of no other that works.
func TestOnlyTheNextCandidateLeadsWhenALeaderAndItsDeputyAreLost(t *testing.T) {
	t.Parallel()
	w, leaders := newRealNetwork(t, 0, 1), 0
	w.run(time.Minute)
	for _, n := range w.nodes[2:] {
		w.turn(n, core.Lost{Peer: w.nodes[0].Key}, core.Lost{Peer: w.nodes[1].Key})
		if w.status(n).Leader == n.Key {
			leaders++
		}
	}
	if leaders != 1 {
		t.Errorf("%d members lead", leaders)
	}
}

func TestABusyMemberRunsNoRoundForWhatCrowdsItsLeader(t *testing.T) {
	t.Parallel()
	for _, calls := range []int{1, 50} {
		w := newNetwork(t, 1)
		member := w.nodes[2]
		w.stall(peer.Crowded)
		w.runBusy(member, 2*time.Second)
		ids := w.burst(member, calls, 3)
		w.runBusy(member, 15*time.Second)
		if got := having[call.Accepted](w, ids); got > 0 {
			t.Errorf("it served %d of %d calls itself", got, calls)
		}
	}
}

// Members that signed because of the word would renew it for ever.
func TestMembersStandInAgainSoonAfterTheirSectionWasBusy(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	members := w.nodes[:seats]
	w.runStrained(2*load.Busy, 5*time.Second, members...)
	w.runRelieved(45*time.Second, members...)
	w.stall(peer.Full)
	id := w.post(members[3])
	w.run(timeout)
	if err := w.outcome(id); err != nil {
		t.Errorf("45 s after the load, and a timeout after the call: %v", err)
	}
}
