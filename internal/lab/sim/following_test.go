package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/membership"
	"github.com/lanternet/lanternet/internal/protocol/repair"
)

// reservesWithMail returns a full section that has recorded some mail since its key was born, and its eight reserves.
func reservesWithMail(t *testing.T) (*World, []*Node) {
	t.Helper()
	w := New(Setup{Seed: 1, Params: Full(), Sections: []Section{{Prefix("*"), 38}}, Anchors: 1, Latency: pauseRoundTrip / 2, Uniform: true})
	status, _ := w.Nodes()[0].Status()
	var reserves []*Node
	for _, node := range status.Census.Reserves {
		reserves = append(reserves, w.byKey[node.Key])
	}
	w.Run(10 * time.Second)
	w.NewApp(Prefix("*")).Open(w.NewApp(Prefix("*"))).Send(20, 100)
	w.Drain()
	return w, reserves
}

func holdsMail(n *Node) bool {
	status, _ := n.Status()
	return status.Counters.Recorded > 0
}

func TestOnlyTheFirstReservesFollowTheMail(t *testing.T) {
	t.Parallel()
	w, reserves := reservesWithMail(t)
	w.Run(5 * time.Minute)
	for place, n := range reserves {
		if holdsMail(n) != (place < repair.Following) {
			t.Errorf("reserve %d holds mail: %v", place, holdsMail(n))
		}
	}
}

// Those that get seats must have the mail before the pause.
// The next in line have it from the next key's root, which needs no evidence, and the rest copy none.
func TestOnlyTheReservesThatWillBeSeatedCopyTheSnapshot(t *testing.T) {
	t.Parallel()
	const leavers = 4
	w, reserves := reservesWithMail(t)
	old := w.Sections()[0].Ref
	for _, n := range w.followers()[:leavers] {
		n.Leave()
	}
	var before []*Node
	for w.Sections()[0].Ref == old && w.now < time.Hour {
		before = slices.DeleteFunc(slices.Clone(reserves), func(n *Node) bool { return !holdsMail(n) })
		w.Run(pauseRoundTrip / 2)
	}
	if !slices.Equal(before, reserves[:leavers]) {
		t.Errorf("before the link, %v of %v held the mail", before, reserves)
	}
	w.Run(5 * time.Second)
	after := slices.DeleteFunc(slices.Clone(reserves), func(n *Node) bool { return !holdsMail(n) })
	if !slices.Equal(after, reserves[:leavers+membership.NearReserves]) || w.failed() {
		t.Errorf("afterwards %v of %v hold it, and the checks say %v", after, reserves, w.violation)
	}
}

func TestDistantReservesCopyTheMailBeforeTheyAreSeated(t *testing.T) {
	t.Parallel()
	w, reserves := reservesWithMail(t)
	w.followers()[0].Leave()
	w.Run(30 * time.Second)
	old := w.Sections()[0].Ref
	for _, n := range w.followers()[:7] {
		n.Leave()
	}
	last, held := reserves[len(reserves)-1], false
	if holdsMail(last) {
		t.Fatal("the last reserve was not distant")
	}
	for w.Sections()[0].Ref == old && w.now < time.Hour {
		held = holdsMail(last)
		w.Run(pauseRoundTrip / 2)
	}
	if seated := w.Sections()[0].Roster.Has(last.Contact.Key); !seated || !held || w.failed() {
		t.Errorf("the last reserve is seated: %v, and held the mail: %v; the checks say %v", seated, held, w.violation)
	}
}
