package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/internal/genesis"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/kv"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/internal/protocol/ticket"
	"github.com/lanternet/lanternet/quorum"
)

func keysOf(nodes []*node) (keys []quorum.PublicKey) {
	for _, n := range nodes {
		keys = append(keys, n.Key)
	}
	return keys
}

// mustWaitFor checks that some members have not caught up, and that each names just some others as the reason.
func (w *network) mustWaitFor(waiting, awaited []*node) {
	w.Helper()
	for _, n := range waiting {
		if status := w.status(n); status.Stage != call.CatchingUp || !slices.Equal(status.Awaited, keysOf(awaited)) {
			w.Fatalf("%s is %s, and waits for %d members", n.Endpoint, status.Stage, len(status.Awaited))
		}
	}
}

// Twenty restarts beside five dead members look just like twelve old disks beside five holders that are cut off.
func TestASectionThatRestartsWholeWaitsForAllButFourOrForItsOperators(t *testing.T) {
	t.Parallel()
	for _, down := range []int{4, 5, 8} {
		t.Run(fmt.Sprint(down, " are down"), func(t *testing.T) {
			t.Parallel()
			w := restoringNetwork(t, 0, 25)
			up, dead := w.nodes[:25-down], w.nodes[25-down:]
			for _, n := range w.nodes {
				n.machine = nil
			}
			for _, n := range up {
				w.start(n)
			}
			if down > 4 {
				w.run(30 * time.Minute)
				w.mustWaitFor(up, dead)
				// Over a third are enough to vouch for the rest.
				for _, n := range up[1:10] {
					w.startWith(n, core.Config{Without: w.without(dead...)})
				}
			}
			if w.run(10 * time.Second); w.sendOnce(0) != nil {
				t.Errorf("the section does not go on, and its first member is %s", w.status(up[0]).Stage)
			}
		})
	}
}

// The operators named two members that then came back. A key later, those may again be the only honest holders of something.
func TestOperatorsWordIsPassedOnOnlyUnderItsKey(t *testing.T) {
	t.Parallel()
	r := restoringSeven(t, 1)
	for _, n := range r.absent[:3] {
		r.startWith(n, core.Config{Without: r.without(r.holders...)})
		r.run(time.Second)
	}
	for first := r.status(r.holders[0]).Ref; r.status(r.holders[0]).Ref == first; {
		r.run(time.Minute)
	}
	r.cut = r.holders
	r.comeBack(false)
	r.run(15 * time.Second)
	r.mustWaitFor(r.forgetful, r.holders)
}

// The members that never stopped have not sealed, and cannot know that the rest have. The restarted
// confirm mail to readers, which is no harm, but a receipt under this key might be in no closing state.
func TestMembersThatAreUnsureOfTheirDisksSignNoReceipt(t *testing.T) {
	t.Parallel()
	r := newRestoring(t)
	r.cut = r.holders
	r.comeBack(false)
	r.run(15 * time.Second)
	r.mustWaitFor(r.forgetful, r.holders)
	s := r.writer(0)
	id := r.call(r.nodes[0], call.Send{Messages: s.write(1, 1)})
	if r.run(time.Minute); r.outcome(id) == nil {
		t.Fatal("members that have not caught up have signed a receipt")
	}
	r.cut = nil
	if r.run(30 * time.Second); r.outcome(id) != nil {
		t.Errorf("once all are heard: %v", r.outcome(id))
	}
}

// A quorum may have signed for mail that none of the others holds.
func TestAQuorumOfEmptyDisksWaitsForItsOperators(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 0, 25)
	wiped := w.nodes[8:]
	for _, n := range wiped {
		n.store = kv.NewMemory()
		w.startWith(n, core.Config{Place: &n.Address})
	}
	w.run(5 * time.Minute)
	w.mustWaitFor(wiped, wiped)
	w.startWith(wiped[0], core.Config{Without: w.without(wiped...)})
	if w.run(time.Minute); w.sendOnce(0) != nil {
		t.Errorf("the section does not go on, and its last member is %s", w.status(w.nodes[24]).Stage)
	}
}

// The first key has long expired, and the founders have no tickets with which they could join again.
func TestAWipedMemberGoesBackToItsSeat(t *testing.T) {
	t.Parallel()
	for name, keepsAddress := range map[string]bool{"its store is deleted": true, "only its key is kept": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newAlteredNetwork(t, 2, func(config *genesis.Config) { config.Links, config.Limits = 20, ticket.DefaultLimits() })
			if keepsAddress {
				// So that nothing but the address can lead it back.
				w.pass = func(_ *node, _ quorum.PublicKey, m peer.Message) bool {
					hello, ok := m.(*peer.Hello)
					return !ok || !hello.Answer
				}
			}
			for _, n := range w.nodes[1:] {
				config := core.Config{}
				if effects := w.turn(n); !effects.Listed || effects.Place != n.Address {
					t.Fatalf("%s does not ask for its address to be kept", n.Endpoint)
				} else if keepsAddress {
					config.Place = &effects.Place
				}
				n.store = kv.NewMemory()
				w.startWith(n, config)
				for wait := 0; wait < 40 && w.status(n).Stage != call.Member; wait++ {
					w.run(time.Second)
				}
				if status := w.status(n); status.Stage != call.Member || status.Node.Address != n.Address {
					t.Fatalf("%s is %s in %v", n.Endpoint, status.Stage, status.Node.Address.Prefix(2))
				}
			}
		})
	}
}

// Their old section cannot evict them, so it calls them back from where they have been admitted meanwhile.
func TestWipedMembersThatWereAdmittedElsewhereComeBack(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 1, 25)
	tried := w.nodes[25:]
	wiped, rest := tried[:9], tried[9:]
	w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool {
		return !slices.Contains(rest, from) || !slices.Contains(keysOf(wiped), to)
	}
	for _, n := range wiped {
		n.store = kv.NewMemory()
		w.startUnder(n, address.Prefix{}.Child(0))
	}
	if w.run(2 * time.Minute); !w.status(wiped[0]).Stage.Ready() || w.status(wiped[0]).Node.Address == wiped[0].Address {
		t.Fatal("they have not been admitted elsewhere")
	}
	for _, n := range wiped {
		w.start(n) // which must not make them forget that their places are new
	}
	w.pass = nil
	if w.run(2 * time.Minute); w.sendOnce(0) != nil {
		t.Errorf("the section does not go on, and its first member is %s", w.status(wiped[0]).Stage)
	}
}

// All nodes are up, and a minority of each section is wiped. The section that has seated a stray needs its word, as it needs that of any member.
func TestAStrayThatIsCalledBackDoesNotStopTheSectionThatSeatedIt(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 1, 7)
	hosts, wiped, rest := w.nodes[:7], w.nodes[7:10], w.nodes[10:]
	w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool {
		return !slices.Contains(rest, from) || !slices.Contains(keysOf(wiped), to)
	}
	for _, n := range wiped {
		n.store = kv.NewMemory()
		w.startUnder(n, address.Prefix{}.Child(0))
	}
	if w.run(2 * time.Minute); len(w.status(hosts[0]).Key.Roster) != 8 {
		t.Fatal("none of them has been seated elsewhere")
	}
	w.pass = nil
	w.run(11 * time.Second)
	for _, n := range hosts[1:3] {
		n.store = kv.NewMemory()
		w.startWith(n, core.Config{Place: &n.Address})
	}
	if w.run(3 * time.Minute); w.sendOnce(0) != nil {
		t.Errorf("mail gets no receipt, and a wiped member waits for %d others", len(w.status(hosts[1]).Awaited))
	}
}

// The file with its address is then that of the place to which it had strayed.
func TestAStrayThatIsWipedAgainIsStillCalledBack(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 1, 7)
	wiped, rest := w.nodes[11:], w.nodes[7:11] // the first key lists none of the wiped, which would lead them back
	w.pass = func(from *node, to quorum.PublicKey, _ peer.Message) bool {
		return !slices.Contains(rest, from) || !slices.Contains(keysOf(wiped), to)
	}
	for _, n := range wiped {
		n.store = kv.NewMemory()
		w.startUnder(n, address.Prefix{}.Child(0))
	}
	w.run(2 * time.Minute)
	for _, n := range wiped {
		place := w.turn(n).Place
		if place == n.Address {
			t.Fatal("it has not strayed")
		}
		n.store = kv.NewMemory()
		w.startWith(n, core.Config{Place: &place})
	}
	w.run(30 * time.Second)
	w.pass = nil
	if w.run(3 * time.Minute); w.sendOnce(0) != nil {
		t.Errorf("the section does not go on, and its first member is in %v", w.status(wiped[0]).Ref.Prefix)
	}
}

// Each section seats a stray of the other's before it has evicted its own, and then two more of each are wiped.
func TestSectionsThatHaveSwappedStraysGoOn(t *testing.T) {
	t.Parallel()
	w := restoringNetwork(t, 1, 7)
	strays := []*node{w.nodes[7], w.nodes[1]}
	w.pass = func(_ *node, to quorum.PublicKey, m peer.Message) bool {
		hello, ok := m.(*peer.Hello)
		return !ok || !hello.Answer || !slices.Contains(keysOf(strays), to)
	}
	for side, n := range strays {
		n.store = kv.NewMemory()
		w.startUnder(n, address.Prefix{}.Child(side))
	}
	if w.run(20 * time.Second); len(w.status(w.nodes[0]).Key.Roster) != 8 || len(w.status(w.nodes[13]).Key.Roster) != 8 {
		t.Fatal("they do not each have two seats")
	}
	w.pass = nil
	for _, n := range slices.Concat(w.nodes[2:4], w.nodes[8:10]) {
		n.store = kv.NewMemory()
		w.startWith(n, core.Config{Place: &n.Address})
	}
	w.run(6 * time.Minute)
	w.must("mail", w.sendOnce(0))
}
