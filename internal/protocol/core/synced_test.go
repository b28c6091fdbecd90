package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
)

// watchedSends is a machine whose frames a test looks at.
type watchedSends struct {
	core.Machine
	see func(core.Send)
}

func (m watchedSends) Flush(now time.Time) core.Effects {
	effects := m.Machine.Flush(now)
	for _, send := range effects.Sends {
		m.see(send)
	}
	return effects
}

func TestNoSignatureOrLeaveToGoIsSentBeforeTheSync(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 2)
	leaver, seen, early := w.nodes[len(w.nodes)-1], map[string]bool{}, map[string]bool{}
	first := w.status(leaver).Ref
	for _, n := range w.nodes {
		n.machine = watchedSends{n.machine, func(send core.Send) {
			messages, _ := peer.Decode(send.Data)
			for _, m := range messages {
				switch m := m.(type) {
				case *peer.VouchVote, *peer.VouchShare, *peer.AnchorVote:
				case *peer.Hello:
					if send.To.Key != leaver.Key || !m.Serving || m.Head.Prefix != first.Prefix || m.Head == first {
						continue
					}
				default:
					continue
				}
				kind := fmt.Sprintf("%T", m)
				if seen[kind] = true; !send.Durable {
					early[kind] = true
				}
			}
		}}
	}
	w.turn(leaver, core.Leave{})
	w.run(time.Minute)
	w.tell(w.nodes[len(w.nodes)-2], leaver.Key, &peer.Hello{Head: first, Answer: true})
	w.call(w.nodes[0], call.Send{Messages: w.from(application("far", 0), application("erin", 3), "").write(1, 1)})
	w.call(w.nodes[3*seats], call.Prove{Address: leaver.Address, Checkpoint: true})
	if w.run(time.Minute); len(seen) != 4 || len(early) > 0 {
		t.Errorf("of %v, these did not wait for the disk: %v", seen, early)
	}
}
