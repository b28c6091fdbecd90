package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// Each test here demands what another did before it was loosened. journal/test-runs.md lists the pairs.

func TestOnlyTwoSmallPacketsAskAfterASlowParcel(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	s := w.writer(0)
	seen := w.watch(func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from.Address[0] == 0 || !is[*peer.Vote](m)
	})
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 10)})
	w.run(2500 * time.Millisecond)
	slow := *seen
	seen = w.watch(func(*node, quorum.PublicKey, peer.Message) bool { return true })
	if w.run(2 * time.Second); w.outcome(id) != nil {
		t.Fatal(w.outcome(id))
	}
	knownbug.Expect(t, "K45", "small packets", knownbug.If(slow.offers > 2 || seen.offers > 0, "%d small packets, and then %d", slow.offers, seen.offers))
}

func TestABusyMemberNeitherRacesNorBlamesALeaderThatIsLate(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	w.pass = dropping[*peer.Forward]()
	w.runBusy(member, 2*time.Second)
	id := w.post(member)
	w.runBusy(member, 19*time.Second)
	knownbug.Expect(t, "K45", "raced", knownbug.If(has[call.Accepted](w, id), "the member raced its leader"))
	if w.runBusy(member, 15*time.Second); w.outcome(id) != nil {
		t.Fatal(w.outcome(id))
	}
	knownbug.Expect(t, "K45", "passed", knownbug.If(w.status(member).Leader != w.nodes[0].Key, "the member has passed its leader over"))
}

func TestBusyMembersTakeTurnsAtOverrulingTheirLeader(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 0, 1)
	members := w.nodes[1:]
	w.stall(peer.Full)
	w.runLoaded(members, 2*load.Busy, 2*time.Second)
	var ids []call.ID
	for _, member := range members {
		ids = append(ids, w.post(member))
	}
	w.runLoaded(members, 2*load.Busy, 40*time.Second)
	served := having[call.Accepted](w, ids)
	if served < 2 {
		t.Errorf("only %d calls were served", served)
	}
	knownbug.Expect(t, "K45", "calls were served", knownbug.If(served > 5, "%d calls were served in 40 s", served))
}

func TestABusyMemberBelievesItsLeaderButForOneCallIn20Seconds(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	w.stall(peer.Full)
	w.runBusy(member, 2*time.Second)
	ids := w.burst(member, 10, 3)
	var served [3]int
	for i, step := range []time.Duration{19 * time.Second, 20 * time.Second, 20 * time.Second} {
		w.runBusy(member, step)
		served[i] = having[call.Accepted](w, ids)
	}
	if served[1] < 1 || served[2] < 2 {
		t.Errorf("it had served only %v calls after 19, 39 and 59 s", served)
	}
	knownbug.Expect(t, "K45", "it had served", knownbug.If(served != [3]int{0, 1, 2}, "it had served %v calls after 19, 39 and 59 s", served))
}

func TestACalmMemberLeavesALeaderThatGoesOnSayingToWait(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	member := w.nodes[2]
	w.stallLeader(peer.Full)
	for range 14 {
		id := w.post(member)
		if w.run(timeout); w.outcome(id) != nil {
			t.Fatal(w.outcome(id))
		}
	}
	if w.status(member).Leader == w.nodes[0].Key {
		t.Error("the member still follows its leader")
	}
}
