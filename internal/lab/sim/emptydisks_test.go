package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/protocol/call"
)

// Mail has its receipts while 8 of 25 are cut off. Then some of the 17 that hold it come back with empty disks, while
// the other holders are paused. Nobody is hostile, and those who lose their disks are a minority.
func TestMembersWithEmptyDisksDoNotCatchUpFromEachOther(t *testing.T) {
	t.Parallel()
	script := func(wiped int, away time.Duration) func(*testing.T) {
		return func(t *testing.T) {
			w := New(Setup{Seed: 1, Params: Full(), Sections: []Section{{Prefix("*"), 25}}, Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, untimed: true})
			s := w.NewApp(Prefix("*")).Open(w.NewApp(Prefix("*")))
			s.Send(1, 100)
			w.Run(15 * time.Second)
			holders := w.ordinary("*")[:17]
			cut := w.Partition(slices.DeleteFunc(w.Nodes(), func(n *Node) bool { return slices.Contains(holders, n) })...)
			s.Send(49, 100)
			w.Await("the receipts", 25*time.Second, func() bool { return s.Pending() == 0 })
			w.Run(4 * time.Second) // for the outboxes to be released
			pause, kill := w.Pause(holders[wiped:]...), w.Kill(holders[:wiped]...)
			for _, n := range holders[:wiped] {
				n.Wipe()
				n.forgot = -1 // or the checks would take it for hostile, and end the run
			}
			w.Run(time.Second)
			cut.Heal()
			kill.Heal()
			w.Run(time.Minute)
			t.Logf("the nodes are %v", w.stages())
			if away == 0 {
				if _, err := s.to.drainOnce(); err == nil && s.Unread() > 0 || w.failed() {
					t.Errorf("with %d messages unread, a drain ends with %v; the checks say %v", s.Unread(), err, w.violation)
				}
				return
			}
			w.Run(away)
			pause.Heal()
			w.Run(5 * time.Minute)
			last := w.post.letters[len(w.post.letters)-1]
			if holding := slices.DeleteFunc(w.Nodes(), func(n *Node) bool { return !n.holds(last) }); !w.holdings.recorded(last) || w.failed() {
				t.Errorf("%d inboxes have message %d; the nodes are %v; the checks say %v", len(holding), last.Number(), w.stages(), w.violation)
			}
		}
	}
	attempt(t, "control, a drain after eight", script(8, 0))
	attempt(t, "a drain after nine", script(9, 0))
	attempt(t, "control, the others return after eight", script(8, 2*time.Hour))
	attempt(t, "the others return after nine", script(9, 2*time.Hour))
}

// A minority of 25 come back at once with their keys and endpoints, but with empty disks. The others hold all the mail.
func TestMembersWithEmptyDisksReturnToASectionThatNeedsThem(t *testing.T) {
	t.Parallel()
	script := func(wiped int, aim address.Prefix) func(*testing.T) {
		return func(t *testing.T) {
			w, s := sectionsOf25(1, 5, "000", "111", "000", "001", "010", "011", "100", "101", "110", "111")
			members := w.ordinary("111")[:wiped]
			kill := w.Kill(members...)
			for _, n := range members {
				n.Wipe()
				n.aim, n.forgot = aim, -1
			}
			kill.Heal()
			w.Run(5 * time.Minute)
			if serving := w.ledger.count(w.Section(s.to.Address).Key, func(n *Node) bool {
				status, _ := n.Status()
				return status.Stage == call.Member && status.Ref.Prefix.Contains(s.to.Address)
			}); serving < w.Section(s.to.Address).Roster.Quorum() {
				t.Errorf("only %d members serve; the checks say %v", serving, w.violation)
			}
		}
	}
	attempt(t, "control, twelve that know their section", script(12, Prefix("111")))
	attempt(t, "twelve", script(12, address.Prefix{}))
}

// A node with an empty disk learns how the network stands from a section that its key picks, and half of these pick the dead one.
func TestNewcomersGetPastASectionThatHasStopped(t *testing.T) {
	t.Parallel()
	w := New(Setup{Seed: 1, Params: Small(), Sections: []Section{{Prefix("0"), 5}, {Prefix("1"), 5}}, Anchors: 1, Links: 20, Latency: 50 * time.Millisecond, untimed: true})
	alive, dead := Prefix("0"), Prefix("1")
	if slices.ContainsFunc(w.Members(dead.First()), (*Node).Anchor) {
		alive, dead = dead, alive
	}
	w.Pause(w.Members(dead.First())...)
	var newcomers []*Node
	for range 8 {
		newcomers = append(newcomers, w.JoinUnder(alive))
	}
	if !w.runUntil(time.Hour/2, func() bool {
		return !slices.ContainsFunc(newcomers, func(n *Node) bool { return inStage(n, call.Seeking) })
	}) {
		t.Errorf("some are still seeking a live key; the nodes are %v; the checks say %v", w.stages(), w.violation)
	}
}
