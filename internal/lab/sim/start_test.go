package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/address"
	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
)

// aged makes four sections of five, each with a history of so many links.
func aged(links int, stale bool) *World {
	setup := Setup{Seed: 1, Params: Small(), Anchors: 1, Latency: 50 * time.Millisecond, Sync: 2 * time.Millisecond, Links: links, Stale: stale}
	for _, prefix := range []string{"00", "01", "10", "11"} {
		setup.Sections = append(setup.Sections, Section{Prefix(prefix), 5})
	}
	w := New(setup)
	w.Run(3 * time.Second)
	return w
}

// anchor returns the first anchor, and the section farthest from its own.
func (w *World) anchor() (*Node, address.Prefix) {
	n := w.nodes[slices.IndexFunc(w.nodes, (*Node).Anchor)]
	status, _ := n.Status()
	return n, status.Ref.Prefix.Parent().Sibling().Child(1 - chain.Side(status.Ref.Prefix))
}

// archived restores what a node has accepted from its disk.
func (w *World) archived(n *Node) *chain.Verifier {
	return must(chain.NewVerifier(w.Network, n.disk))
}

// rooted reports whether a node holds the whole ancestry of its newest key under a prefix.
func (w *World) rooted(n *Node, section address.Prefix) bool {
	v := w.archived(n)
	_, near := v.Bases(v.Head(section.First()).Ref, chain.Known{Heads: []chain.Ref{w.Network.Genesis().Ref(w.Network)}}, 1<<20, nil)
	return near
}

func mustPass(w *World, t *testing.T) {
	t.Helper()
	if result := w.Finish(); !result.Passed() {
		t.Fatal(result.Violation)
	}
}

func TestANewClientWalksNoChain(t *testing.T) {
	t.Parallel()
	for _, stale := range []bool{false, true} {
		t.Run(fmt.Sprint("its section is stale: ", stale), func(t *testing.T) {
			w := aged(600, stale)
			sender := w.NewApp(Prefix("00"))
			s := sender.Open(w.NewApp(Prefix("11")))
			var distant clientcore.Cost // which it prunes as soon as it has walked them
			s.told = func(result clientcore.Result) {
				if delivered, ok := result.(clientcore.Delivered); ok {
					distant = delivered.Cost
				}
			}
			s.Send(1, 100)
			w.Await("the receipt", Deadline, func() bool { return s.Pending() == 0 })
			if walked := len(sender.learned.at) + distant.Links; walked > atlas.MaxPushed {
				t.Errorf("the client took %d links", walked)
			}
			mustPass(w, t)
		})
	}
}

func TestANewcomerIsSeatedBeforeItHasTheAncestry(t *testing.T) {
	t.Parallel()
	w := aged(4000, false)
	_, far := w.anchor()
	n := w.JoinUnder(far)
	w.Await("a seat", time.Minute, func() bool {
		status, _ := n.Status()
		return status.Stage == call.Member
	})
	if status, _ := n.Status(); status.Counters.Links > chain.PageLinks || w.rooted(n, far) {
		t.Errorf("it walked %d links, or waited for the ancestry", status.Counters.Links)
	}
	w.Run(30 * time.Second)
	if !w.rooted(n, far) {
		t.Error("it has not copied the ancestry")
	}
	mustPass(w, t)
}

// Only a section keeps its own ancestry, so it would be lost if all who have it could leave at once.
func TestLeaversStayUntilTheAncestryHasBeenCopied(t *testing.T) {
	t.Parallel()
	w := aged(9000, false)
	_, far := w.anchor()
	old := w.Members(far.First())
	var fresh []*Node
	for range w.Network.Params.MinSeats {
		fresh = append(fresh, w.JoinUnder(far))
	}
	w.Await("the newcomers", time.Minute, func() bool {
		return !slices.ContainsFunc(fresh, func(n *Node) bool {
			status, _ := n.Status()
			return status.Stage != call.Member && status.Stage != call.Reserve
		})
	})
	for _, n := range old {
		n.Leave()
	}
	w.Await("their replacement", time.Minute, func() bool { return len(w.ordinary(far.String(), fresh...)) == 0 })
	if w.rooted(fresh[0], far) {
		t.Fatal("the ancestry was copied too soon for this test")
	}
	w.Await("the leavers to go", 2*time.Minute, func() bool { return !slices.ContainsFunc(old, (*Node).Up) })
	w.Run(time.Minute)
	for _, n := range fresh {
		if !w.rooted(n, far) {
			t.Errorf("%v lacks the ancestry", n)
		}
	}
	mustPass(w, t)
}

// No mail passes and nobody asks for a checkpoint, so the anchor has no other reason to look.
func TestAnAnchorKeepsEverySectionsKeyLive(t *testing.T) {
	t.Parallel()
	w := aged(1, false)
	anchor, far := w.anchor()
	w.Run(3 * w.Network.Params.Renewal)
	if age := w.Now().Sub(w.archived(anchor).Head(far.First()).Birth); age > w.Network.Params.Renewal+2*w.Network.Params.Grace {
		t.Errorf("its key of section %v is %v old", far, age)
	}
	mustPass(w, t)
}

func TestAClientWhoseClockWasFarAheadStartsAgain(t *testing.T) {
	t.Parallel()
	w := aged(600, false)
	sender := w.NewApp(Prefix("00"))
	s := sender.Open(w.NewApp(Prefix("11")))
	for range 2 { // first as a new client, and then with the live keys
		sender.machine.Verifier().Clock(w.Now().Add(1000 * time.Hour))
		s.Send(1, 100)
		w.Await("the receipt", 5*time.Second, func() bool { return s.Pending() == 0 })
		w.Run(30 * time.Second)
	}
	mustPass(w, t)
}

// The jump leaves the client's own key live, and not the older key of the recipient's section.
func TestAClientWhoseClockWasNearlyALifetimeAheadTakesReceipts(t *testing.T) {
	t.Parallel()
	w := aged(4, false)
	sender := w.NewApp(Prefix("00"))
	s := sender.Open(w.NewApp(Prefix("11")))
	w.JoinUnder(Prefix("00"))
	w.Run(2 * time.Minute)
	s.Send(1, 100)
	w.Await("the first", 5*time.Second, func() bool { return s.Pending() == 0 })
	v := sender.machine.Verifier()
	ahead := v.Clock(v.Head(Prefix("11").First()).Expiry(w.Network))
	if !v.Head(Prefix("00").First()).Live(w.Network, ahead) {
		t.Fatal("its own key has expired too, so the test would prove nothing")
	}
	s.Send(1, 100)
	w.Await("the receipt", 5*time.Second, func() bool { return s.Pending() == 0 })
	mustPass(w, t)
}
