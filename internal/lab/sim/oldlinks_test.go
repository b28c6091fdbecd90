package sim

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/core"
	"github.com/lanternet/lanternet/internal/peer"
)

// linkCounter counts the links that a node is sent although it has had them for over a second, which no crossing explains.
type linkCounter struct {
	core.Machine
	node *Node
	old  *int
}

func (c *linkCounter) Step(now time.Time, in core.Input) {
	if frame, ok := in.(core.Frame); ok {
		n, w := c.node, c.node.w
		messages, _ := peer.Decode(frame.Data)
		for _, m := range messages {
			for _, parent := range w.ledger.parents(w.linksFor(n, m)) {
				if _, held := n.disk.Get(shelved(linkShelf, parent)); held && w.now-n.learned.when(parent) > time.Second {
					*c.old++
				}
			}
		}
	}
	c.Machine.Step(now, in)
}

func (w *World) countOldLinks() *int {
	old := new(int)
	for _, n := range w.Nodes() {
		n.machine = &linkCounter{n.machine, n, old}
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
	old := w.countOldLinks()
	if w.Run(2 * time.Minute); *old > 0 {
		t.Errorf("in two minutes the sibling's members were sent %d links that they had", *old)
	}
	pause.Heal()
	mustRecover(t, w, s)
}
