package sim

import (
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
)

// A node asks, and is given a backup before the answer is sent. The check must go by the disk that it had as it asked.
func TestTheCheckOfNewLinksGoesByTheDiskThatAsked(t *testing.T) {
	t.Parallel()
	for name, wiped := range map[string]struct{ before, after bool }{
		"an empty disk": {before: true}, "a disk with the link": {}, "a disk that was then wiped": {after: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := New(Setup{Seed: 1, Params: Small(), Sections: []Section{{Prefix("*"), 5}}, Anchors: 1, Latency: time.Millisecond})
			parent, nodes := w.Sections()[0], w.ordinary("*")
			w.Join()
			awaitGeneration(w, parent.Generation+1, time.Minute)
			w.Run(time.Second)
			asker := nodes[0]
			asker.Backup()
			w.Kill(asker)
			if wiped.before {
				asker.Wipe()
			}
			asked := question{asker, w.now}
			w.Run(time.Second)
			if wiped.after {
				asker.Wipe()
			}
			asker.RollBack()
			w.onlyNew.checkLacked(nodes[1], asked, []quorum.Hash{parent.Ref.ID}, &peer.Tell{})
			w.Run(time.Second)
			if blamed := w.failed(); blamed == wiped.before {
				t.Errorf("the check says %v", w.violation)
			}
		})
	}
}
