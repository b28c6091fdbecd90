package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternet/lanternet/internal/protocol/call"
	"github.com/lanternet/lanternet/internal/protocol/core"
	"github.com/lanternet/lanternet/internal/protocol/peer"
	"github.com/lanternet/lanternet/quorum"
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

func TestALeaderWhoseDiskIsFullSlowsNoFile(t *testing.T) {
	t.Parallel()
	const parts, limit = 20, 15 * time.Second
	took := func(disk core.Disk) time.Duration {
		w := newNetwork(t, 0).warm()
		member, s, began := w.nodes[2], w.writer(0), w.now
		w.turn(w.node(w.status(member).Leader), disk)
		for part := range parts {
			id := w.call(member, call.Send{Messages: s.write(1, 60_000)})
			for sent := w.now; w.outcome(id) != nil; w.run(50 * time.Millisecond) {
				if w.now.Sub(sent) > 30*time.Second {
					t.Fatalf("part %d has no receipt: %v", part, w.outcome(id))
				}
			}
		}
		return w.now.Sub(began)
	}
	if with := took(core.Disk{}); with > limit {
		t.Fatalf("with room, too, it takes %v", with)
	}
	if without := took(core.Disk{Full: true}); without > limit {
		t.Errorf("%d parts took %v", parts, without)
	}
}

// The operator of one honest member has given it more disk. No quorum would sign for what that member took.
func TestOneLargeDiskGathersNoMail(t *testing.T) {
	t.Parallel()
	w, _ := fullSection(t, 80*time.Second)
	w.startWithDisk(w.nodes[seats], 1<<40)
	w.pass = func(from *node, _ quorum.PublicKey, m peer.Message) bool {
		return from != w.nodes[seats+2] || !is[*peer.Report](m)
	}
	w.must("after 20 minutes", w.plant(w.nodes[seats+1]))
}

// The members' word that they have room again is lost.
func TestMailMovesSoonAfterAQuorumHasRoomAgain(t *testing.T) {
	t.Parallel()
	w := newNetwork(t, 1).warm()
	setDisks := func(disk core.Disk) {
		for _, n := range w.nodes[seats:] {
			w.turn(n, disk)
		}
		w.run(time.Millisecond)
	}
	setDisks(core.Disk{Full: true, Spent: true})
	s := w.writer(0)
	id := w.call(w.nodes[0], call.Send{Messages: s.write(1, 1)})
	w.run(10 * time.Second)
	w.pass = dropping[*peer.Pong]()
	setDisks(core.Disk{})
	w.pass = nil
	w.run(10 * time.Second)
	w.must("the message", w.outcome(id))
}
