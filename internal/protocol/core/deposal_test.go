package core_test

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/load"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

func (w *network) leaders(nodes []*node) int {
	leaders := map[quorum.PublicKey]bool{}
	for _, n := range nodes {
		leaders[w.status(n).Leader] = true
	}
	return len(leaders)
}

// The machines are full, and 16 hosts keep 3,000 calls open, evenly over the members.
func TestACrowdOnSixteenHostsHoldsUpNoOtherHost(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 0, 1).warm()
	w.runLoaded(w.nodes, 2*load.Busy, 10*time.Second)
	for range 7 {
		for _, n := range w.nodes {
			for from := range 16 {
				w.callFrom(from, n, w.runs(1, 1, 0)...)
			}
		}
		w.runLoaded(w.nodes, 2*load.Busy, time.Second)
	}
	for i := range 6 {
		took := w.untilAccepted(w.nodes, w.callFrom(100+i, w.nodes[3+3*i], w.runs(1, 1, 0)...)[0])
		if t.Logf("%v, with %d bars so far", took, w.passedOver(w.nodes)); took > 20*time.Second {
			t.Errorf("another host's call took %v", took)
		}
	}
	if bars := w.passedOver(w.nodes); bars > 0 {
		t.Errorf("honest leaders were passed over %d times", bars)
	}
}

// The destination's leader ignores all that comes from whoever leads the source, and serves the other members' offers at once.
func TestADestinationsLeaderCannotDriveOutTheSources(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 1, 1).warm()
	source, hostile := w.nodes[:realSeats], w.nodes[realSeats]
	var member *node
	w.pass = func(from *node, to quorum.PublicKey, m peer.Message) bool {
		parcel := parcelIn(m)
		if parcel == nil || to != hostile.Key || parcel.From.Key == member.Key {
			return true
		}
		w.send(hostile.Key, from.Key, &peer.Confirm{Leader: hostile.Key})
		return false
	}
	start := w.now
	for _, member = range source[1:8] {
		for i := 0; i < 8 && w.status(member).Leader != member.Key; i++ {
			w.post(member)
			w.run(3 * time.Second)
		}
	}
	t.Log(w.now.Sub(start), w.passedOver(source), w.leaders(source))
	w.pass = nil
	if w.run(10 * time.Minute); w.passedOver(source) > 0 {
		t.Errorf("%d honest leaders were passed over, and ten minutes later there are %d leaders", w.passedOver(source), w.leaders(source))
	}
}

// As TestOneClientCannotDriveOutAnHonestLeader, but twice.
func TestTwoBurstsInAMinuteDriveOutNoHonestLeader(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2).warm()
	w.delays = func(*node, quorum.PublicKey) []time.Duration { return []time.Duration{50 * time.Millisecond} }
	w.down(1)
	w.down(3)
	for _, dark := range []byte{1, 3} {
		w.callFrom(1, w.nodes[0], w.runs(1, 100, dark)...)
		for _, n := range w.nodes[1:seats] {
			w.callFrom(1, n, w.runs(1, 1, 0)...)
		}
		w.run(45 * time.Second)
	}
	if count := w.passedOver(w.nodes[:seats]); count > 0 {
		t.Errorf("%d members have passed over their leader", count)
	}
}

// One host gives two runs to each member of a full section.
func TestOneClientsLongRunsHoldUpNoOtherHostOnFullMachines(t *testing.T) {
	t.Parallel()
	w := newRealNetwork(t, 0, 1).warm()
	w.runLoaded(w.nodes, 2*load.Busy, 10*time.Second)
	for _, n := range w.nodes[1:] {
		w.callFrom(1, n, w.runs(2, 50, 0)...)
	}
	w.runLoaded(w.nodes, 2*load.Busy, time.Second)
	if took := w.untilAccepted(w.nodes, w.callFrom(2, w.nodes[20], w.runs(1, 1, 0)...)[0]); took > 20*time.Second {
		t.Errorf("another host's call took %v", took)
	}
	w.runLoaded(w.nodes, 2*load.Busy, 25*time.Second)
	if count := w.passedOver(w.nodes); count > 0 {
		t.Errorf("honest leaders were passed over %d times", count)
	}
}

// The leader takes the member's oldest call in each 5 s. The member's lag is 10 ms.
func TestALeaderThatDawdlesIsOverruledByAMemberThatIsNotQuiteCalm(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1)
	leader, member := w.nodes[0], w.nodes[2]
	w.stallLeader(peer.Full)
	forwards := record[*peer.Forward](w, member)
	w.runLoaded([]*node{member}, 2*load.Calm, 10*time.Second)
	var ids []call.ID
	for i, stalling := 0, w.pass; i < 36; i++ {
		ids = append(ids, w.callFrom(i, member, w.runs(5, 1, 3)...)...)
		w.runLoaded([]*node{member}, 2*load.Calm, 5*time.Second)
		w.pass = nil
		w.tell(leader, member.Key, (*forwards)[i])
		w.pass = stalling
	}
	if having[call.Delivered](w, ids) < len(ids) {
		t.Errorf("%d of %d calls have been served", having[call.Delivered](w, ids), len(ids))
	}
	if w.status(member).Leader == leader.Key {
		t.Error("the member still follows its leader")
	}
}
