package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/knownbug"
	"github.com/lanternet/lanternet/internal/protocol/atlas"
	"github.com/lanternet/lanternet/internal/protocol/clientcore"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// linkCounter counts the links that a node is sent although it has had them for some time. No crossing explains over a second.
type linkCounter struct {
	core.Machine
	node *Node
	age  time.Duration
	old  *int
}

func (c *linkCounter) Step(now time.Time, in core.Input) {
	if frame, ok := in.(core.Frame); ok {
		n, w := c.node, c.node.w
		messages, _ := peer.Decode(frame.Data)
		for _, m := range messages {
			for _, parent := range w.ledger.parents(w.onlyNew.linksFor(n, m)) {
				if _, held := n.disk.Get(shelved(linkShelf, parent)); held && w.now-n.learned.when(parent) > c.age {
					*c.old++
				}
			}
		}
	}
	c.Machine.Step(now, in)
}

func countOldLinks(w *World, age time.Duration) *int {
	old := new(int)
	for _, n := range w.Nodes() {
		n.machine = &linkCounter{n.machine, n, age, old}
	}
	return old
}

// Nine of the sibling are paused just as the asker yields, so the merge waits for them.
func TestAYieldIsNotSentAgainToThoseWhoHaveIt(t *testing.T) {
	t.Parallel()
	w, s := sectionsOf25(1, 5, "1", "1", "0", "1")
	for _, n := range w.ordinary("0")[:6] {
		n.Leave()
	}
	w.catch(t, "the yield", func() bool { return w.yielded("0") })
	pause := w.Pause(w.ordinary("1")[:9]...)
	w.Run(5 * time.Second)
	old := countOldLinks(w, time.Second)
	if w.Run(2 * time.Minute); *old > 0 {
		t.Errorf("in two minutes the sibling's members were sent %d links that they had", *old)
	}
	pause.Heal()
	mustRecover(t, w, s)
}

// A section has caught up with a distant one for a client's sake. Then mail comes from there, one message at a time.
func TestMailBringsNoLinksToASectionThatHasFetchedThem(t *testing.T) {
	t.Parallel()
	w := shortLived(1, 1, 1, "00", "01", "10", "11")
	s := w.NewApp(Prefix("00")).Open(w.NewApp(Prefix("11")))
	s.Send(1, 100)
	w.Run(5 * time.Second)
	key := w.Section(s.from.Address)
	awaitGeneration(w, key.Generation+2, 5*time.Minute)
	w.Run(5 * time.Second)
	key = w.Section(s.from.Address)
	for _, n := range w.Members(s.to.Address) {
		n.input(core.Frame{From: w.Members(s.from.Address)[0].Contact.Key, Data: peer.Encode(&peer.Ask{Address: s.from.Address, Known: w.archived(n).Known(key.Prefix), Forward: true})})
	}
	w.Await("the catching up", 10*time.Second, func() bool {
		return !slices.ContainsFunc(w.Members(s.to.Address), func(n *Node) bool { return w.archived(n).Head(s.from.Address).Ref != key.Ref })
	})
	w.Run(5 * time.Second)
	old := countOldLinks(w, time.Second)
	s.Send(1, 100)
	if w.Run(5 * time.Second); *old > 0 || s.Pending() > 0 || w.failed() {
		t.Errorf("nodes were sent %d links that they had; %d messages lack a receipt; the checks say %v", *old, s.Pending(), w.violation)
	}
}

func TestNoLinkComesTwiceInAMerge(t *testing.T) {
	t.Parallel()
	w := shortLived(1, 1, 1, "0", "1")
	old := countOldLinks(w, 0)
	_, far := w.anchor()
	for _, n := range w.ordinary(far.String())[:3] {
		n.Leave()
	}
	w.Await("the merge", time.Minute, func() bool { return len(w.Sections()) == 1 })
	if w.failed() {
		t.Fatal(w.violation)
	}
	var err error
	if *old > 0 {
		err = fmt.Errorf("nodes were sent %d links that they had", *old)
	}
	knownbug.Expect(t, "K43", "links that they had", err)
}

// A client holds a link that it could not prove, and then gets a base and the link after that. It asks for the chain
// that the base has skipped, to look for a fork. The answer does not end at the base.
func TestAClientThatComparesBranchesGetsNoLinkTwice(t *testing.T) {
	t.Parallel()
	w := aged(1, false)
	recipient := w.NewApp(Prefix("11"))
	idle, busy := w.NewApp(Prefix("00")).Open(recipient), w.NewApp(Prefix("00")).Open(recipient)
	send := func(s *Stream) {
		s.Send(1, 100)
		w.Drain()
		w.Run(5 * time.Second)
	}
	send(idle)
	held := w.Section(recipient.Address)
	for _, handovers := range []int{atlas.MaxPushed + 2, 1} { // the table lists the last key but one
		for range handovers {
			before := w.Section(recipient.Address).Ref
			w.JoinUnder(Prefix("110"))
			w.Await("a handover", time.Minute, func() bool { return w.Section(recipient.Address).Ref != before })
		}
		send(busy)
	}
	link, _ := w.archived(w.Members(recipient.Address)[0]).Successor(held.Ref.ID)
	verdict := idle.from.machine.Verifier().Offer(w.Now(), &chain.Proof{Links: []chain.Link{*link}})
	if !clientcore.IsMissing(verdict) {
		t.Fatalf("the verdict on a link without a trail is %v", verdict)
	}
	var got int
	idle.told = func(result clientcore.Result) {
		if delivered, ok := result.(clientcore.Delivered); ok {
			got = delivered.Cost.Links
		}
	}
	send(idle)
	if w.failed() {
		t.Fatal(w.violation)
	}
	lacked := int(w.Section(recipient.Address).Generation-held.Generation) - 1
	knownbug.Expect(t, "K43", "it got", knownbug.If(got > lacked, "it got %d links, and lacked %d", got, lacked))
}
