package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/lab/attack"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// fullSection makes a network of one full section, which holds some mail, and a queue of reserves in its second half.
func fullSection(reserves int) (w *World, queue []*Node) {
	params := Small()
	w = New(Setup{Seed: 1, Params: params, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Sections: []Section{{Nodes: 1}}})
	for range params.MaxSeats - 1 {
		w.JoinUnder(Prefix("0"))
	}
	w.Rest()
	w.NewApp(address.Prefix{}).Open(w.NewApp(address.Prefix{})).Send(1, 100)
	for range reserves {
		queue = append(queue, w.JoinUnder(Prefix("1")))
	}
	w.Rest()
	return w, queue
}

// awaitSplit gives the second half enough honest reserves for a section of its own.
func awaitSplit(t *testing.T, w *World) {
	t.Helper()
	for range w.Network.Params.SplitSeats {
		w.JoinUnder(Prefix("1"))
	}
	if !w.runUntil(3*time.Minute, func() bool { return len(w.Sections()) > 1 }) {
		t.Fatalf("the section has not split: %v", w.Result().Violation)
	}
}

func TestSilentReservesDoNotKeepASectionFromSplitting(t *testing.T) {
	t.Parallel()
	w, queue := fullSection(3)
	w.Attack(attack.Silent, queue...)
	awaitSplit(t, w)
}

func TestSilentReservesDoNotKeepSeatsEmpty(t *testing.T) {
	t.Parallel()
	w, queue := fullSection(3)
	w.Attack(attack.Silent, queue...)
	honest := w.JoinUnder(Prefix("0"))
	w.Rest()
	for _, n := range w.ordinary("*")[:3] {
		n.Leave()
	}
	if !w.runUntil(3*time.Minute, func() bool { return slices.Contains(w.Members(address.Address{}), honest) }) {
		t.Fatalf("the honest reserve has no seat: %v", w.Result().Violation)
	}
}

// Such reserves cannot be evicted, so the members' word must do to seat them.
func TestReservesThatAnswerAllButLeadersDoNotKeepASectionFromSplitting(t *testing.T) {
	t.Parallel()
	w, queue := fullSection(2)
	for _, n := range queue {
		newMole(w, n).swallow = func(_ quorum.PublicKey, m peer.Message) bool {
			_, preview := m.(*peer.Preview)
			prepare, ok := m.(*peer.Prepare)
			return preview || ok && prepare.Snapshot.Base != quorum.Hash{} // a roll call describes no changes
		}
	}
	awaitSplit(t, w)
}

// The copies of these honest reserves make no headway, as if the state were very large.
func TestAReserveThatIsCatchingUpKeepsItsPlaceAsLongAsAMemberWould(t *testing.T) {
	t.Parallel()
	w, _ := fullSection(0)
	var slow []*Node
	for range 3 {
		n := w.JoinUnder(Prefix("1"))
		newMole(w, n).swallow = func(_ quorum.PublicKey, m peer.Message) bool {
			_, fetched := m.(*peer.Fetched)
			return fetched
		}
		slow = append(slow, n)
	}
	w.Run(time.Minute)
	for range w.Network.Params.SplitSeats {
		w.JoinUnder(Prefix("1"))
	}
	evicted := func() bool {
		status, _ := w.nodes[0].Status()
		_, listed := status.Census.Find(slow[0].Contact.Key)
		return !listed
	}
	if w.runUntil(9*time.Minute, evicted) {
		t.Fatal("it had no time to catch up")
	}
	if !w.runUntil(6*time.Minute, evicted) {
		t.Fatalf("it holds up the others for good: %v", w.Result().Violation)
	}
}

// The link that seats two attackers beside three honest members is on its way when all attackers crash, at the end of a run.
func TestADismissalLeavesEverySectionAQuorum(t *testing.T) {
	t.Parallel()
	w := New(Setup{Seed: 1, Params: Small(), Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Sections: []Section{{Nodes: 4}}})
	w.enemy.besieged = true
	member, reserve := w.ordinary("*")[0], w.Join()
	w.Await("the admission", time.Minute, func() bool { return len(w.ledger.links) == 1 })
	sealed := false
	newMole(w, member).swallow = func(_ quorum.PublicKey, m peer.Message) bool {
		request, ok := m.(*peer.Close)
		sealed = sealed || ok && request.Key == w.Section(address.Address{}).Ref
		return false
	}
	reserve.hostile, reserve.besieging, member.besieging = true, true, true
	for !sealed && w.step(time.Minute) {
	}
	w.enemy.dismiss()
	if result := w.Finish(); !result.Passed() || result.Faults["attacker gives up"] != 1 {
		t.Errorf("%v, after %v", result.Violation, result.Faults)
	}
}

// The section is at its floor, so the leaver needs the silent reserve evicted, and then a merge. Each member that
// finds the reserve unready wants that merge, and must go on reporting the reserve until a quorum does (seed 125).
func TestASilentReserveDoesNotKeepALeaverFromGoing(t *testing.T) {
	t.Parallel()
	params := Small()
	params.Renewal, params.Lifetime, params.Grace, params.Skew = 30*time.Second, 2*time.Minute, 15*time.Second, 4*time.Second
	for seed := range uint64(12) {
		sections := []Section{{Prefix("0"), params.MinSeats}, {Prefix("1"), 5}}
		w := New(Setup{Seed: seed, Params: params, Anchors: 1, Latency: 150 * time.Millisecond, Sections: sections})
		w.Attack(attack.Silent, w.JoinUnder(Prefix("0")))
		w.Run(time.Duration(5+seed) * time.Second)
		leaver := w.ordinary("0")[0]
		leaver.Leave()
		if !w.runUntil(3*time.Minute, func() bool { return !slices.Contains(w.Members(Prefix("0").First()), leaver) }) {
			t.Errorf("seed %d: the leaver is still seated: %v", seed, w.Result().Violation)
		}
	}
}
