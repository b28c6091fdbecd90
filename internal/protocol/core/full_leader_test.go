package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
)

// Each member of the recipient's section is the full one in its turn, so the leader is too.
func TestAMemberWhoseDiskIsFullSlowsNoFile(t *testing.T) {
	t.Parallel()
	const parts, limit = 20, 5 * time.Second
	for depth := range 2 {
		for full := range seats << depth {
			t.Run(fmt.Sprintf("Depth%dNode%d", depth, full), func(t *testing.T) {
				t.Parallel()
				w := newNetwork(t, depth).warm()
				member, s, began := w.nodes[(full+2)%seats], w.writer(0), w.now
				for part := range parts {
					id := w.call(member, call.Send{Messages: s.write(1, 60_000)})
					if part == 1 {
						w.turn(w.nodes[full], core.Disk{Full: true})
					}
					for ; w.outcome(id) != nil; w.run(50 * time.Millisecond) {
						if w.now.Sub(began) > limit {
							t.Fatalf("after %v, part %d has no receipt: %v", limit, part, w.outcome(id))
						}
					}
				}
			})
		}
	}
}
