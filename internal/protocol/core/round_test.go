package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/stream"
	"github.com/lanternet/lanternet/mail"
	"github.com/lanternet/lanternet/quorum"
)

func TestAProposalThatComesAgainGetsTheStoredVote(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	member, s := w.nodes[1], w.writer(0)
	item := peer.Item{Update: stream.Update{Stream: s.stream, Messages: s.write(1, 1)}, Position: s.at}
	m, signatures := &peer.Propose{Key: w.status(member).Ref, Items: []peer.Item{item}, Voters: 1<<seats - 1}, w.countSignatures()
	if votes := only[*peer.Vote](w.tell(member, w.nodes[0].Key, m, m, m)); len(votes) != 3 || *signatures != 1 {
		t.Errorf("three copies got %d votes, for %d signatures", len(votes), *signatures)
	}
}

// rounds counts the different rounds among some proposals.
func rounds(proposals []*peer.Propose) int {
	seen := map[uint64]bool{}
	for _, m := range proposals {
		seen[m.Round] = true
	}
	return len(seen)
}

func TestNoRoundStartsWhileOneIsOverdueAndAllEndOnceAQuorumIsBack(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader := w.nodes[0]
	w.pass = dropping[*peer.Vote]()
	proposals, ids := record[*peer.Propose](w, leader), []call.ID{}
	for range 15 {
		ids = append(ids, w.post(leader))
		w.run(2 * timeout)
	}
	if rounds(*proposals) != 1 || having[call.Waiting](w, ids[1:]) != len(ids)-1 {
		t.Errorf("the leader opened %d rounds, and told %d later clients to wait", rounds(*proposals), having[call.Waiting](w, ids[1:]))
	}
	w.pass = nil
	if w.run(3 * timeout); having[call.Delivered](w, ids) != len(ids) {
		t.Errorf("with the quorum back, %d calls were served", having[call.Delivered](w, ids))
	}
}

func TestABatchWaitsLongerWhileTheVotersAreLoaded(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader := w.nodes[0]
	for _, n := range w.nodes[1:seats] {
		n.waited = 30 * time.Millisecond
	}
	w.warm()
	for range 3 {
		w.post(leader)
		w.run(timeout)
	}
	proposals := record[*peer.Propose](w, leader)
	for range 10 {
		w.post(leader)
		w.run(10 * time.Millisecond)
	}
	if w.run(timeout); rounds(*proposals) != 1 {
		t.Errorf("ten calls in a tenth of a second took %d rounds", rounds(*proposals))
	}
}

const nearDelay, farDelay = 5 * time.Millisecond, 50 * time.Millisecond

// newLopsidedNetwork has one member in each section that is far from all the rest. It returns the first section's leader too.
func newLopsidedNetwork(t *testing.T) (*network, *node) {
	w := newNetwork(t, 1)
	w.delays = func(from *node, to quorum.PublicKey) []time.Duration {
		if slices.ContainsFunc([]*node{w.nodes[seats-1], w.nodes[2*seats-1]}, func(n *node) bool { return n == from || n.Key == to }) {
			return []time.Duration{farDelay}
		}
		return []time.Duration{nearDelay}
	}
	for _, n := range w.nodes {
		w.start(n) // so that it measures the others again
	}
	w.run(20 * time.Second)
	return w, w.node(w.status(w.warm().nodes[0]).Leader)
}

func TestALongRunWaitsForNoBatch(t *testing.T) {
	t.Parallel()
	w, leader := newLopsidedNetwork(t)
	proposals, s := record[*peer.Propose](w, leader), w.writer(0)
	if w.call(leader, call.Send{Messages: s.write(32, 1)}); len(*proposals) == 0 {
		t.Error("it has not been proposed")
	}
}

// A message is prompt within three round trips to the far member.
func TestABatchWaitsForAsLongAsItsReceiptWouldStillBePrompt(t *testing.T) {
	t.Parallel()
	w, leader := newLopsidedNetwork(t)
	proposals, first := record[*peer.Propose](w, leader), w.post(leader)
	for range 10 {
		w.run(10 * time.Millisecond)
		w.post(leader)
	}
	// Besides the budget, the certificate and the receipt must cross.
	if w.run(3*2*farDelay - 100*time.Millisecond + 2*nearDelay); rounds(*proposals) != 1 || w.outcome(first) != nil {
		t.Errorf("the calls took %d rounds, and the first got: %v", rounds(*proposals), w.outcome(first))
	}
}

// Two of the four members are far, so every quorum needs one of them.
func TestProposalsForANearMemberShareAFrameAndHoldUpNoRound(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 0)
	leader, near, frames := w.nodes[0], w.nodes[1], 0
	w.delays = func(from *node, to quorum.PublicKey) []time.Duration {
		if !among(w.nodes[:2], from.Key) || !among(w.nodes[:2], to) {
			return []time.Duration{farDelay}
		}
		return []time.Duration{nearDelay}
	}
	w.warm()
	send := func(nonce byte) call.ID {
		s := w.writer(nonce)
		return w.call(leader, call.Send{Messages: s.write(32, 1)}) // which waits for no batch
	}
	send(0)
	w.run(timeout / 2)
	var last time.Time
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		if is[*peer.Propose](m) && to == near.Key && !w.now.Equal(last) {
			frames, last = frames+1, w.now
		}
		return true
	}
	first := send(1)
	w.run(20 * time.Millisecond)
	second := send(2)
	w.run(2*farDelay - 21*time.Millisecond)
	proposed := frames
	if w.run(time.Millisecond); proposed != 1 || !has[call.Accepted](w, first) {
		t.Errorf("two proposals took %d frames, and the first was accepted in a round trip: %v", proposed, has[call.Accepted](w, first))
	}
	if w.run(20 * time.Millisecond); !has[call.Accepted](w, second) {
		t.Error("the second took longer")
	}
}

func TestWhileSixRoundsAreOpenAStreamsMessagesGatherIntoOneClaim(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, s := w.nodes[0], w.writer(0)
	proposals := record[*peer.Propose](w, leader)
	for range 20 {
		w.call(leader, call.Send{Messages: s.write(1, 1)})
	}
	w.run(0)
	if last := (*proposals)[len(*proposals)-1]; rounds(*proposals) != 7 || len(last.Items) != 1 {
		t.Errorf("20 calls took %d rounds, the last of %d claims", rounds(*proposals), len(last.Items))
	}
}

func TestWhileSixRoundsAreOpenAnInboxsParcelsGatherIntoOneClaim(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, source, s := w.nodes[seats], w.nodes[0].Key, w.writer(0)
	proposals := record[*peer.Propose](w, leader)
	for i := range uint64(20) {
		w.tell(leader, source, certified(source, i, peer.Parcel{Messages: s.write(1, 1)}, *w.attest(mail.Outbox, &s))...)
	}
	w.run(0)
	if last := (*proposals)[len(*proposals)-1]; rounds(*proposals) != 7 || len(last.Items) != 1 {
		t.Errorf("20 parcels took %d rounds, the last of %d claims", rounds(*proposals), len(last.Items))
	}
}
